package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Payment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Follows the question and the call that each write sends. Both must arrive even if the notebook is
 * then deleted, and their answers must be handled exactly once unless it is.
 */
final class AnswerCheck {
  private final Case notebook;
  private final Dossier dossier;
  private final Map<String, String> tokensByCallKey;

  /** The serial number that each open question must be given, in the order of asking. */
  private final SequencedMap<String, Long> openQuestions = new LinkedHashMap<>();

  private final Set<String> openCalls = new LinkedHashSet<>();
  private final Set<String> printed = new HashSet<>();
  private State present = State.UNMADE;
  private long asked;

  /** Takes the keys of all notebooks' calls so far, and adds to them. */
  AnswerCheck(Case notebook, Map<String, String> tokensByCallKey) {
    this.notebook = notebook;
    this.tokensByCallKey = tokensByCallKey;
    dossier = notebook.dossier;
  }

  void run() {
    var keysByToken = new HashMap<String, String>();
    for (Payment call : dossier.calls()) {
      dossier.findings().reading(call, () -> checkCall(call, keysByToken));
    }
    dossier.entries().forEach(this::follow);
    openQuestions.keySet().forEach(it -> report(Promise.QUESTIONS, "got no answer", it));
    openCalls.forEach(it -> report(Promise.CALLS, "never had its call's answer handled", it));
  }

  private void checkCall(Payment call, Map<String, String> keysByToken) {
    Note note = Note.of(Json.parse(call.request()).required("note"));
    Optional<State> state = notebook.ledger.after(note.token());
    if (state.isEmpty()) {
      dossier.report(Promise.NO_LOST_EFFECT, "a write that is lost made this call", call);
    } else if (!state.get().written().equals(Optional.of(note))) {
      dossier.report(
          Promise.VALUES, "this call should carry " + Json.write(state.get().written()), call);
    }
    if (!keysByToken.computeIfAbsent(note.token(), _ -> call.key()).equals(call.key())
        || !tokensByCallKey.computeIfAbsent(call.key(), _ -> note.token()).equals(note.token())) {
      dossier.report(Promise.CALLS, "this call has two keys, or shares its key", call);
    }
    if (call.status() == 200) {
      printed.add(note.token());
    }
  }

  private void follow(Entry entry) {
    String token = entry.token();
    switch (entry.kind()) {
      case WRITE -> {
        openQuestions.put(token, ++asked);
        openCalls.add(token);
        if (!printed.contains(token)) {
          report(Promise.CALLS, "made a call that the printer never accepted", token);
        }
      }
      case DELETE -> {
        present = notebook.ledger.after(token).orElse(present);
        openQuestions.clear();
        openCalls.clear();
      }
      case COUNTED -> {
        boolean next =
            !openQuestions.isEmpty() && openQuestions.firstEntry().getKey().equals(token);
        Long serial = openQuestions.remove(token);
        checkAnswer(entry, serial != null, Promise.QUESTIONS);
        if (serial != null && !next) {
          report(Promise.QUESTIONS, "was answered before an earlier question", token);
        } else if (serial != null && serial != entry.serial()) {
          String what = "was question %d, but was counted as %d".formatted(serial, entry.serial());
          report(Promise.QUESTIONS, what, token);
        }
      }
      case PRINTED -> checkAnswer(entry, openCalls.remove(token), Promise.CALLS);
      case HIDE, SHOW, SEAL -> {}
    }
  }

  private void checkAnswer(Entry answer, boolean wasOpen, Promise promise) {
    String token = answer.token();
    if (notebook.isFromEarlierLife(token, present)) {
      report(Promise.DELETED_MEANS_GONE, "was answered after its notebook's deletion", token);
    } else if (!wasOpen) {
      dossier.report(promise, token + " was answered twice, or was never written", answer.page());
    } else {
      List<Note> written = notebook.ledger.after(token).flatMap(State::written).stream().toList();
      if (!written.containsAll(answer.notes())) {
        report(Promise.VALUES, "came back as " + Json.write(answer.notes()), token);
      }
    }
  }

  private void report(Promise promise, String what, String token) {
    Attempts write = dossier.changes().get(token);
    Event evidence = write != null ? write.first() : dossier.entries().getLast().page();
    dossier.report(promise, "the write " + token + " " + what, evidence);
  }
}
