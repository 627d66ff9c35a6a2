package dev.holdfast.faults.check;

import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import java.util.ArrayList;
import java.util.List;

/** All that the record says of one show, sorted by kind. Each list is in the order recorded. */
record Dossier(
    String show,
    List<Asked> requests,
    List<Payment> payments,
    List<Push> pushes,
    List<Hangup> hangups,
    List<Sighting> sightings) {

  Dossier(String show) {
    this(
        show,
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  List<Asked> requests(Asked.Route route) {
    return requests.stream().filter(asked -> asked.route() == route).toList();
  }
}
