package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Findings;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event.Invocation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Compares a whole listing with the states that each notebook can have been in meanwhile. */
final class ListingCheck {
  private final Set<String> known;
  private final List<Case> notebooks;
  private final Findings findings;

  /** Takes the ids that any request has named, and those notebooks that can be judged. */
  ListingCheck(Set<String> known, List<Case> notebooks, Findings findings) {
    this.known = known;
    this.notebooks = notebooks;
    this.findings = findings;
  }

  void check(Invocation listing) {
    var listed = new HashSet<String>();
    for (JsonNode each : Json.parse(listing.response())) {
      String id = each.stringValue();
      if (!listed.add(id)) {
        findings.add(Promise.LISTINGS, id + " is listed twice", listing);
      } else if (!known.contains(id)) {
        findings.add(Promise.LISTINGS, id + " is listed, but nobody has ever named it", listing);
      }
    }
    for (Case notebook : notebooks) {
      Dossier dossier = notebook.dossier;
      List<State> states = notebook.statesDuring(listing.start(), listing.end());
      if (!listed.contains(dossier.notebook())) {
        if (states.stream().allMatch(State::exists)) {
          dossier.report(Promise.LISTINGS, "it existed throughout, but is not listed", listing);
        }
      } else if (states.stream().noneMatch(State::exists)) {
        if (states.getFirst().life() == 0) {
          dossier.report(Promise.LISTINGS, "it is listed, but had never been made", listing);
        } else {
          dossier.report(Promise.DELETED_MEANS_GONE, "it is listed after its deletion", listing);
        }
      }
    }
  }
}
