package dev.holdfast.runtime.serving.reply;

import dev.holdfast.api.Headers;
import dev.holdfast.api.PendingReply;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import java.util.Optional;

/**
 * The response that stands for a pending reply, between nodes and under its request's key. It is a
 * 503 with a header, so a node that knows nothing of pending replies tells its client to try again.
 */
public final class Interim {
  /** What a client gets if its node has no room to keep it waiting. */
  static final Response TRY_AGAIN =
      Problems.of(
          503, "pending", "The request has run, and has no answer yet. Repeat it with its key.");

  private static final String ID = "holdfast-pending";
  private static final String MILLIS_LEFT = "holdfast-millis-left";

  private Interim() {}

  /** Returns the response for a handler's pending reply. */
  public static Response of(PendingReply reply) {
    return new Response(TRY_AGAIN.status(), TRY_AGAIN.body(), Headers.NONE.with(ID, reply.id()));
  }

  /** Returns whether a response is one that {@link #of} made. */
  public static boolean is(Response response) {
    return response.status() == TRY_AGAIN.status() && response.headers().first(ID).isPresent();
  }

  static String idOf(Response interim) {
    return interim.headers().first(ID).orElseThrow();
  }

  /** Returns the answer to an {@link Await} whose reply is still pending. */
  static Response dueIn(long millis) {
    return new Response(
        TRY_AGAIN.status(), new byte[0], Headers.NONE.with(MILLIS_LEFT, Long.toString(millis)));
  }

  /** Returns what was given to {@link #dueIn}, if the response came from there. */
  static Optional<Long> millisLeftIn(Response response) {
    return response.headers().first(MILLIS_LEFT).map(Long::valueOf);
  }
}
