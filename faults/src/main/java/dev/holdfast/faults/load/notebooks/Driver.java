package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.history.Outcome;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** One of the real clients. A driver passes on what its client says, and retries nothing itself. */
interface Driver extends AutoCloseable {
  /**
   * What the client said.
   *
   * @param body a success's body, a refusal's problem, an unknown outcome's key, or else the reason
   */
  record Result(Outcome outcome, int status, JsonNode body) {}

  String name();

  /** Sends a request, or goes through all the pages of a listing. */
  Result send(Request request);

  /** Watches a feed until the result is run. */
  Runnable watch(String path, Consumer<String> listener);

  @Override
  void close();
}
