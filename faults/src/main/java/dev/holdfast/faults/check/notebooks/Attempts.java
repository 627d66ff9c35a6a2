package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** All the times that one request for a change was handed to a client, always under one key. */
record Attempts(List<Invocation> all) {
  /** The status with which the application reports a write that it has kept. */
  static final int COMPLAINT = 408;

  static String tokenOf(Invocation change) {
    return Json.text(Json.parse(change.request()), "token");
  }

  /** Returns whether the object's answer says that it made the change. */
  static boolean isConfirmation(Invocation attempt) {
    return attempt.outcome() == Outcome.SUCCEEDED
        || (attempt.outcome() == Outcome.REFUSED && attempt.status() == COMPLAINT);
  }

  Invocation first() {
    return all.stream().min(Comparator.comparingLong(Invocation::start)).orElseThrow();
  }

  Operation operation() {
    return all.getFirst().operation();
  }

  JsonNode request() {
    return Json.parse(all.getFirst().request());
  }
}
