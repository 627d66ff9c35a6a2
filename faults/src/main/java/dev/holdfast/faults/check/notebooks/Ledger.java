package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.check.Search;
import dev.holdfast.faults.history.Event.Invocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Every state that one notebook has been in. The archive gives only the order of the changes, and
 * which jar made each. What each change did is worked out from its request.
 */
final class Ledger {
  private final Dossier dossier;
  private final List<State> states = new ArrayList<>(List.of(State.UNMADE));
  private final Map<String, State> statesByToken = new HashMap<>();

  /** For each state, the time by which all the changes that lead to it had been asked for. */
  private final List<Long> possibleFrom = new ArrayList<>(List.of(Long.MIN_VALUE));

  Ledger(Dossier dossier) {
    this.dossier = dossier;
    for (Entry entry : dossier.entries()) {
      switch (entry.kind()) {
        case WRITE, HIDE, SHOW, DELETE -> replay(entry);
        case COUNTED, PRINTED, SEAL -> {}
      }
    }
  }

  State at(int position) {
    return states.get(position);
  }

  /** Returns the states from one position to another, both included. */
  List<State> between(int first, int last) {
    return states.subList(first, Math.max(first, last) + 1);
  }

  /** Returns the state that a change led to, if the change was saved. */
  Optional<State> after(String token) {
    return Optional.ofNullable(statesByToken.get(token));
  }

  /** Returns the last position that the notebook can have reached by a time. */
  int reachableBy(long time) {
    return Search.count(possibleFrom.size(), i -> possibleFrom.get(i) <= time) - 1;
  }

  private void replay(Entry entry) {
    Attempts attempts = dossier.changes().get(entry.token());
    if (attempts == null) {
      dossier.report(
          Promise.NO_LOST_EFFECT, "nobody asked for the change " + entry.token(), entry.page());
      return;
    }
    Invocation first = attempts.first();
    if (statesByToken.containsKey(entry.token())) {
      dossier.report(Promise.AT_MOST_ONCE, "this took effect twice", first);
    }
    State next = apply(states.getLast(), entry, attempts);
    if (entry.kind() == Entry.Kind.WRITE
        && !entry.notes().equals(next.written().stream().toList())) {
      dossier.report(Promise.VALUES, "the archive has this as " + Json.write(entry.notes()), first);
    }
    states.add(next);
    statesByToken.putIfAbsent(entry.token(), next);
    possibleFrom.add(Math.max(possibleFrom.getLast(), first.start()));
  }

  private State apply(State state, Entry entry, Attempts attempts) {
    JsonNode request = attempts.request();
    boolean allowed =
        entry.kind() == Entry.Kind.WRITE
            ? state.hasRoomFor(Json.text(request, "title"))
                && !Json.text(request, "ending").equals("THROW")
            : state.exists();
    if (!allowed) {
      dossier.report(
          Promise.ONE_ORDER,
          "this took effect after %s, where it had to fail".formatted(state.cover().token()),
          attempts.first());
    }
    return switch (attempts.operation()) {
      case WRITE ->
          state.write(
              Note.of(request, state.revisionOf(Json.text(request, "title")) + 1), signerOf(entry));
      case SET_VISIBILITY ->
          state.cover(entry.token(), request.required("hidden").booleanValue(), signerOf(entry));
      default -> state.delete(entry.token());
    };
  }

  /** The second jar leaves its new component empty in the busy notebooks. */
  private OptionalLong signerOf(Entry entry) {
    boolean isBusy = Stream.of("lasting", "changing").anyMatch(dossier.notebook()::startsWith);
    return entry.jar() == 2 && isBusy ? OptionalLong.empty() : OptionalLong.of(entry.jar());
  }
}
