package dev.holdfast.faults.history;

import java.util.List;

/**
 * One line of the record. Times are microseconds on the one clock. A start is read before anything
 * is sent and an end after all is received, so a slow observer can hide a violation, but never make
 * one up.
 */
public sealed interface Event {
  /** Returns when it began. */
  long start();

  /**
   * A request and what came of it.
   *
   * @param audit whether it belongs to the closing audit, which reads the final state
   */
  record Exchange(
      long start,
      long end,
      String node,
      String method,
      String path,
      String key,
      int attempt,
      String request,
      int status,
      String contentType,
      String retryAfter,
      String response,
      boolean audit)
      implements Event {}

  /**
   * A call that reached the provider at {@code start}, and was answered no sooner than {@code end}.
   */
  record Payment(
      long start, long end, String path, String key, String request, int status, String response)
      implements Event {}

  /** A message that reached, at {@code end}, a watcher that began to connect at {@code start}. */
  record Push(long start, long end, String node, String show, long watcher, byte[] message)
      implements Event {}

  /**
   * The end of a watcher's connection.
   *
   * @param dropped whether the node closed it
   * @param patient whether the watcher stayed until the audit, and waited for the final version
   */
  record Hangup(
      long start,
      long end,
      String node,
      String show,
      long watcher,
      boolean dropped,
      boolean patient)
      implements Event {}

  /**
   * One request or listing through a real client, with however many attempts the client made, and
   * what it told its caller.
   *
   * @param key the idempotency key that the caller chose, or empty if the client made one up
   * @param status that of a refusal, or else 0
   */
  record Invocation(
      long start,
      long end,
      String client,
      Operation operation,
      String notebook,
      String key,
      String request,
      Outcome outcome,
      int status,
      String response)
      implements Event {}

  /** A feed's message that a real client passed on at {@code end}, of a watch begun at start. */
  record Update(long start, long end, String client, String notebook, long watcher, String message)
      implements Event {}

  /**
   * The whole life of one socket to a forum.
   *
   * @param said how many sayings it sent
   * @param lastedThrough if it stayed open until all was quiet, the log's length then, or else 0
   * @param heard its messages, with semicolons between
   */
  record Conversation(
      long start,
      long end,
      String node,
      String forum,
      String name,
      int said,
      long lastedThrough,
      String heard)
      implements Event {}

  /**
   * What a call to the oracle carried. Its {@link Payment} has the same start.
   *
   * @param authorization the values of that header, with commas between
   * @param status the oracle's answer
   */
  record Consultation(
      long start,
      String forum,
      String question,
      String authorization,
      String contentType,
      String body,
      int status)
      implements Event {}

  /** The oracle's token in the nodes' file was replaced by this one, between two times. */
  record NewToken(long start, long end, String token) implements Event {}

  /** A token was found where none may be. */
  record Leak(long start, String place) implements Event {}

  /** The time from which no node ran the application's first jar any more. */
  record Upgraded(long start) implements Event {}

  /** The time from which a node may have run the first jar again. */
  record RollingBack(long start) implements Event {}

  /**
   * A fault.
   *
   * @param victims the names of those that it struck, with commas between
   * @param episode what it was part of
   */
  record Fault(long start, long end, String kind, String victims, String episode) implements Event {
    public static final String CLOCK_JUMP = "clock jump";

    public static final String PROVIDER_DOWN = "provider down";

    /** The victim of a fault of the payment provider. */
    public static final String PROVIDER = "provider";

    /** Stands for faults from outside: anything but a clock jump may have struck, at any time. */
    public static final String UNKNOWN = "unknown";

    public boolean struck(String name) {
      return List.of(victims.split(",")).contains(name);
    }

    public boolean overlaps(long from, long to) {
      return start <= to && from <= end;
    }
  }

  /**
   * A time in which a fault kept a node from being heard. After a restart it lasts until the node
   * is back.
   *
   * @param towards the names of the nodes that could not hear it, with commas between
   * @param nodes how many nodes the cluster had
   */
  record Silence(long start, long end, String node, String towards, int nodes) implements Event {
    public boolean kept(String listener, long instant) {
      return start <= instant && instant <= end && List.of(towards.split(",")).contains(listener);
    }
  }

  /** A show's epoch began between two times, by the first node to tell of it. */
  record NewEpoch(long start, long end, String show, long epoch) implements Event {}

  /** A time in which a show had no majority that could be trusted, and so had to stay silent. */
  record Shut(long start, long end, String show, String why) implements Event {}

  /**
   * The wait for full service after all faults were healed.
   *
   * @param missing what had not returned when the wait was given up, or empty
   */
  record Recovery(long start, long end, String missing) implements Event {}

  /** A process that stopped without cause, or that went on after a failed sync. */
  record Misconduct(long start, String process, String what) implements Event {}
}
