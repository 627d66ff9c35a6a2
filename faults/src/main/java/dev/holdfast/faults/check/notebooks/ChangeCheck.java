package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Compares what the clients said of each change with whether, and where, it took effect. */
final class ChangeCheck {
  private final Case notebook;
  private final Dossier dossier;

  ChangeCheck(Case notebook) {
    this.notebook = notebook;
    dossier = notebook.dossier;
  }

  void run() {
    dossier
        .changes()
        .forEach((token, attempts) -> {
          Optional<State> saved = notebook.ledger.after(token);
          for (Invocation attempt : attempts.all()) {
            dossier
                .findings()
                .reading(
                    attempt,
                    () ->
                        saved.ifPresentOrElse(
                            state -> checkSaved(attempt, state),
                            () -> checkUnsaved(attempt, attempts)));
          }
          // A change must come after all that had been seen when it was first asked for.
          Invocation first = attempts.first();
          saved.ifPresent(
              state -> notebook.requireFresh(state.position() - 1, first.start(), first));
          checkSameAnswer(attempts);
        });
  }

  private void checkSaved(Invocation attempt, State state) {
    if (attempt.outcome() == Outcome.SUCCEEDED && attempt.operation() != Operation.DELETE) {
      notebook.requireChange(Json.parse(attempt.response()), state, Promise.VALUES, attempt);
    } else if (attempt.outcome() == Outcome.REFUSED && !Attempts.isConfirmation(attempt)) {
      dossier.report(Promise.OUTCOMES, "this was refused, and yet it took effect", attempt);
    } else if (attempt.outcome() == Outcome.NOT_RUN || attempt.outcome() == Outcome.THREW) {
      dossier.report(Promise.OUTCOMES, "this was said not to have run, but took effect", attempt);
    }
  }

  private void checkUnsaved(Invocation attempt, Attempts attempts) {
    if (Attempts.isConfirmation(attempt)) {
      dossier.report(Promise.SAVED, "this was confirmed, but is not in the archive", attempt);
    } else if (attempt.status() == 404) {
      requireReason(attempt, attempts, state -> !state.exists());
    } else if (attempt.status() == 409) {
      String title = Json.text(attempts.request(), "title");
      requireReason(attempt, attempts, state -> !state.hasRoomFor(title));
    }
  }

  /** A repeat may get the refusal of its key's first attempt, however old that is. */
  private void requireReason(Invocation refusal, Attempts attempts, Predicate<State> reason) {
    if (notebook.statesDuring(attempts.first().start(), refusal.end()).stream().noneMatch(reason)) {
      dossier.report(Promise.FRESH, "no state that it can have met explains this refusal", refusal);
    }
  }

  private void checkSameAnswer(Attempts attempts) {
    List<Invocation> answered =
        attempts.all().stream().filter(it -> it.outcome().isDefinite()).toList();
    for (Invocation later : answered) {
      Invocation first = answered.getFirst();
      if (later.status() != first.status() || !later.response().equals(first.response())) {
        dossier.report(Promise.AT_MOST_ONCE, "one key got two answers", later, first);
      }
    }
  }
}
