package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.history.Operation;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a client is asked to send.
 *
 * @param after the number of entries to skip in an archive
 * @param key an idempotency key, or empty to have the client make one up
 */
record Request(
    Operation operation,
    String notebook,
    @Nullable Map<String, Object> body,
    long after,
    String key,
    Duration patience) {
  /**
   * Shorter than most takeovers, so that calls end as {@code NotRun} and {@code OutcomeUnknown}.
   */
  static final Duration IMPATIENT = Duration.ofMillis(800);

  static final Duration PATIENT = Duration.ofSeconds(15);

  static Request read(Operation operation, String notebook) {
    return new Request(operation, notebook, null, 0, "", PATIENT);
  }

  static Request readArchive(String notebook, long after) {
    return new Request(Operation.READ_ARCHIVE, notebook, null, after, "", PATIENT);
  }

  static Request change(Operation operation, String notebook, Map<String, Object> body) {
    // Either client may repeat what the other sent, so both must write the fields in one order.
    return new Request(operation, notebook, new TreeMap<>(body), 0, "", PATIENT);
  }

  Request withKey(String newKey) {
    return new Request(operation, notebook, body, after, newKey, patience);
  }

  Request withPatience(Duration time) {
    return new Request(operation, notebook, body, after, key, time);
  }

  String path() {
    return operation.path().replace("{id}", notebook) + (after == 0 ? "" : "?after=" + after);
  }
}
