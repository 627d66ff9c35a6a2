package dev.holdfast.runtime.port;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes single attempts at calls to outside services. The runtime does the retrying, and keeps to
 * each destination's concurrency and rate; the transport keeps to its time-out.
 */
public interface CallTransport {
  /** An answer is handled in a turn, and what that turn keeps of it must fit in a log entry. */
  int ANSWER_BYTES_MAX = 1 << 20;

  /** A response's body may grow to this size before its {@link Room} is asked. */
  int UNCHARGED_BYTES = 512;

  /**
   * Returns the <em>calls' thread</em>, on which every other method is called. It runs tasks one at
   * a time, in the order of posting and never inline. Any thread may post. If a task throws, the
   * node must stop.
   */
  Executor thread();

  /**
   * Starts an attempt, without blocking.
   *
   * @param done must be called exactly once, on the calls' thread, and not from within this call
   */
  void send(Attempt attempt, Consumer<Outcome> done);

  /** Called after a burst of new attempts. They may wait for it. */
  default void flush() {}

  /**
   * Returns how many attempts its connections can carry at once, as far as it has found out. Any
   * more would wait in the transport, which knows nothing of their priorities.
   */
  default int capacity(Destination destination) {
    return Integer.MAX_VALUE;
  }

  /** Returns whether its service listens, but allows this node not even one connection. */
  default boolean isShutOut(Destination destination) {
    return false;
  }

  /** Says that calls wait for want of {@link #capacity}, which may have risen unnoticed. */
  default void askForMore(Destination destination) {}

  /** Has attempts that wait for a connection end as {@link Failure#RECALLED}, the newest first. */
  default void recall(Destination destination) {}

  /** Returns for how long a response may have been on this machine without being reported. */
  default long unreadNanos(Destination destination) {
    return 0;
  }

  /**
   * Returns how long before the sockets were last read a service may have written a response that
   * was still on its way then. It is well under a second, since time-outs are late by as much.
   */
  default long transitNanos(Destination destination) {
    return 0;
  }

  /** Returns an empty file, if this node has any. Any thread may ask. */
  default Optional<AnswerFile> newAnswerFile() {
    return Optional.empty();
  }

  /** The method and headers that a call's author chose. */
  record Head(String method, Headers headers) {}

  /**
   * A request for {@code path} under the destination's URL.
   *
   * @param head is null for a {@code POST} of JSON, whose answer's headers nobody reads
   * @param isWanted must be asked, on any thread, just before a request that has waited is written.
   *     If it says no, the attempt ends as {@link Failure#WITHDRAWN}.
   */
  record Attempt(
      Destination destination,
      String path,
      String idempotencyKey,
      byte[] body,
      @Nullable Trace trace,
      Room room,
      @Nullable Head head,
      Leave isWanted) {
    /** A {@code POST} of JSON that is never withdrawn. */
    public Attempt(
        Destination destination,
        String path,
        String idempotencyKey,
        byte[] body,
        @Nullable Trace trace,
        Room room) {
      this(destination, path, idempotencyKey, body, trace, room, null, () -> true);
    }

    /** Returns the HTTP method. */
    public String method() {
      return head == null ? "POST" : head.method;
    }
  }

  /** A6: decides whether a request may leave now. Any thread may ask. */
  interface Leave extends BooleanSupplier {
    /** Must be asked before the last byte of a request that has waited since it was begun. */
    default boolean mayFinish() {
      return true;
    }
  }

  /** The memory that an attempt's response may take, and what is known of it while it comes. */
  interface Room {
    /**
     * Asks to hold this much in all. If it is refused, the attempt must let go of what it has, and
     * fail unless it gets a {@linkplain #newFile file}. Any one thread may ask, but only until the
     * attempt has ended.
     */
    boolean tryHold(int bytes);

    /** Returns an empty file, if the answer might not be asked for again and so must be kept. */
    default Optional<AnswerFile> newFile() {
      return Optional.empty();
    }

    /**
     * Says whether a response has begun that may be an answer. It may never end, and a timer must
     * not pass it meanwhile. Until this is said, its bytes count as {@linkplain #unreadNanos
     * unread}.
     */
    default void setAnswering(boolean hasBegun) {}

    /**
     * Says that the request is being written, and how any thread may have it time out at once.
     * Until this is said, no stall puts its call in doubt.
     */
    default void onSent(Runnable cutOff) {}
  }

  /** How an attempt ended. */
  sealed interface Outcome {}

  /**
   * The service sent a whole response of any status, or at least the status of a refusal. Unless
   * the attempt had a {@link Head}, only a refusal has headers.
   */
  record Answered(int status, byte[] body, Headers headers) implements Outcome {
    /** A response with no headers. */
    public Answered(int status, byte[] body) {
      this(status, body, Headers.NONE);
    }
  }

  /**
   * The service sent a whole answer, whose body had no room in memory. The runtime owns the file.
   */
  record Filed(int status, AnswerFile body, Headers headers) implements Outcome {}

  /** The body grew beyond {@link #ANSWER_BYTES_MAX}, and was thrown away. */
  record Oversized(int status) implements Outcome {}

  /** The body of an answer ended with its connection, and nothing shows that it was whole. */
  record Unproven(int status) implements Outcome {}

  /** No response came that can be used. The reason is for people, and the kind for the runtime. */
  record Failed(Failure kind, String reason) implements Outcome {}

  /** What the transport can show about an attempt that failed. */
  enum Failure {
    /** The service never got the request: no connection, a refused stream, or nothing written. */
    UNSENT,

    /** The attempt was no longer wanted when it could have left, so nothing was written. */
    WITHDRAWN,

    /** The attempt was {@linkplain #recall recalled} before it had a connection. */
    RECALLED,

    /**
     * The request was written and timed out, and nothing had come when its socket was last read.
     */
    SILENT,

    /**
     * Anything else, so an answer may have been missed: the connection or stream broke, or the
     * answer was cut short, dropped or unusable.
     */
    BROKEN
  }
}
