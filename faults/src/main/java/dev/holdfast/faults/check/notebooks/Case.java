package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Frontier;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** One notebook, ready to be judged: what was seen, what is true, and what all checks look up. */
final class Case {
  final Dossier dossier;
  final Ledger ledger;

  private final Frontier frontier;

  Case(Dossier dossier) {
    this.dossier = dossier;
    ledger = new Ledger(dossier);
    var sightings = new ArrayList<Sighting>();
    dossier
        .changes()
        .forEach((token, attempts) ->
            attempts.all().stream()
                .filter(Attempts::isConfirmation)
                .forEach(it -> sight(token, it.end(), it).ifPresent(sightings::add)));
    for (Invocation read : dossier.reads()) {
      sightAll(read.response(), read.end(), read, sightings);
    }
    for (Update update : dossier.updates()) {
      sightAll(update.message(), update.end(), update, sightings);
    }
    for (Payment call : dossier.calls()) {
      sightAll(call.request(), call.start(), call, sightings);
    }
    frontier = new Frontier(sightings);
  }

  /** Returns the last position that anyone had seen before a time. */
  int seenBy(long time) {
    return frontier.before(time).map(Sighting::version).orElse(0);
  }

  /**
   * Returns the states from which an answer may come, if it was asked for and given at these times.
   */
  List<State> statesDuring(long start, long end) {
    return ledger.between(seenBy(start), ledger.reachableBy(end));
  }

  /** Returns the state that a cover names, and reports it as lost if the ledger has none. */
  Optional<State> stateOf(JsonNode cover, Event witness) {
    String token = Json.text(cover, "token");
    Optional<State> state = ledger.after(token);
    if (state.isEmpty()) {
      dossier.report(Promise.NO_LOST_EFFECT, "this shows " + token + ", which is lost", witness);
    }
    return state;
  }

  /** Reports it if someone had seen a later state before the given time. */
  void requireFresh(int position, long began, Event event) {
    frontier
        .before(began)
        .filter(seen -> seen.version() > position)
        .ifPresent(seen -> {
          boolean deleted = ledger.at(seen.version()).life() > ledger.at(position).life();
          dossier.report(
              deleted ? Promise.DELETED_MEANS_GONE : Promise.FRESH,
              "this came from the state after %d changes, but began after change %d was seen"
                  .formatted(position, seen.version()),
              event,
              seen.event());
        });
  }

  /** Reports it unless a whole page shows exactly this state, and returns whether it does. */
  boolean requirePage(JsonNode page, State state, Promise promise, Event witness) {
    List<Note> shown = page.required("notes").valueStream().map(Note::of).toList();
    if (shown.stream().anyMatch(note -> isFromEarlierLife(note.token(), state))) {
      dossier.report(Promise.DELETED_MEANS_GONE, "this shows a note that was deleted", witness);
      return false;
    }
    Set<Note> notes = Set.copyOf(state.notes().values());
    if (!Cover.of(page.required("cover")).equals(state.cover())
        || shown.size() != notes.size()
        || !Set.copyOf(shown).equals(notes)) {
      dossier.report(
          promise, "this should show " + Json.write(List.of(state.cover(), notes)), witness);
      return false;
    }
    return true;
  }

  /** Reports it unless a change, from a reply or a feed, is the one that led to this state. */
  void requireChange(JsonNode change, State state, Promise promise, Event witness) {
    Optional<Note> note = change.optional("note").filter(it -> !it.isNull()).map(Note::of);
    if (!Cover.of(change.required("cover")).equals(state.cover())
        || !note.equals(state.written())) {
      dossier.report(
          promise,
          "this should show " + Json.write(List.of(state.cover(), state.written())),
          witness);
    }
  }

  boolean isFromEarlierLife(String token, State present) {
    return ledger.after(token).filter(then -> then.life() < present.life()).isPresent();
  }

  private void sightAll(String json, long time, Event event, List<Sighting> sightings) {
    Json.parse(json)
        .findValuesAsString("token")
        .forEach(token -> sight(token, time, event).ifPresent(sightings::add));
  }

  private Optional<Sighting> sight(String token, long time, Event event) {
    return ledger.after(token).map(state -> new Sighting(time, state.position(), event));
  }
}
