package dev.holdfast.simulator.world;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Time;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Has each of a process's attempts take a connection, once a {@link ConnectionCap} is set. A paused
 * process keeps its connections, and a dead one loses them.
 */
final class CappedCalls implements CallTransport {
  private static final long IDLE_NANOS = Time.seconds(2);

  private record Unsent(Attempt attempt, Consumer<Outcome> done) {}

  private final CallTransport wire;
  private final ConnectionCap cap;
  private final Loop loop;
  private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
  private int open;
  private int busy;
  private int busiest;
  private int limit = Integer.MAX_VALUE;
  private boolean willCloseIdle;

  CappedCalls(CallTransport wire, ConnectionCap cap, Loop loop) {
    this.wire = wire;
    this.cap = cap;
    this.loop = loop;
    cap.count(() -> loop.isDead() ? 0 : open);
  }

  @Override
  public Executor thread() {
    return wire.thread();
  }

  @Override
  public Optional<AnswerFile> newAnswerFile() {
    return wire.newAnswerFile();
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    if (cap.isSet()) {
      unsent.add(new Unsent(attempt, done));
      sendAll();
    } else {
      wire.send(attempt, done);
    }
  }

  @Override
  public void flush() {
    wire.flush();
  }

  @Override
  public int capacity(Destination destination) {
    return limit;
  }

  @Override
  public void askForMore(Destination destination) {
    dial(busy + 1);
  }

  @Override
  public void recall(Destination destination) {
    endUnsent(Failure.RECALLED);
  }

  @Override
  public long unreadNanos(Destination destination) {
    return wire.unreadNanos(destination);
  }

  @Override
  public long transitNanos(Destination destination) {
    return wire.transitNanos(destination);
  }

  private void sendAll() {
    dial(Math.max(0, busy + unsent.size() - open));
    while (busy < open && !unsent.isEmpty()) {
      Unsent next = unsent.remove();
      busiest = Math.max(busiest, ++busy);
      wire.send(
          next.attempt,
          outcome -> {
            busy--;
            open -= outcome instanceof Failed ? 1 : 0;
            sendAll();
            next.done.accept(outcome);
          });
    }
    if (open == 0) {
      endUnsent(Failure.UNSENT);
    }
  }

  private void dial(int wanted) {
    int granted = Math.min(wanted, cap.free());
    open += granted;
    if (granted < wanted) {
      limit = open == 0 ? Integer.MAX_VALUE : open;
    }
    limit = Math.max(limit, open);
    closeIdleLater();
  }

  private void closeIdleLater() {
    if (!willCloseIdle && open > 0) {
      willCloseIdle = true;
      loop.offLoop(
          IDLE_NANOS,
          () -> {
            willCloseIdle = false;
            open = Math.min(open, busiest);
            busiest = busy;
            closeIdleLater();
          });
    }
  }

  private void endUnsent(Failure why) {
    while (!unsent.isEmpty()) {
      Unsent last = unsent.removeLast();
      thread().execute(() -> last.done.accept(new Failed(why, "too many connections")));
    }
  }
}
