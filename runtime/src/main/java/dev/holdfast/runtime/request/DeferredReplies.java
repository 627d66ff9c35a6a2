package dev.holdfast.runtime.request;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.ObjectSnapshot;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the replies that GETs have left for later, so that a long listing holds up no turn. There
 * is one for the node.
 *
 * <p>A reply is begun only once its turn has passed the gate, and reads only that turn's snapshot.
 * So it is as true as if the turn had made it (G2, G3), even if the tenure ends meanwhile. If there
 * is no room here, or it cannot be begun soon, or the application's code fails or takes too long,
 * the reply is made within a turn after all. There it slows only its own object, and mistakes are
 * reported and contained.
 */
public final class DeferredReplies {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredReplies.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each holds a snapshot. One object may have half of them. */
  static final int OPEN_MAX = 64;

  /** Each may hold its reply several times over. One object may have all but one of them. */
  private static final int RUNNING_MAX = 3;

  /** A snapshot keeps the store's buffers alive after they are drained, and no budget sees that. */
  private static final long WAIT_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(500);

  private final RuntimePorts ports;

  /** Oldest first. Workers add to it, so all use it under this object's lock. */
  private final List<Task> open = new ArrayList<>();

  private long quietUntilNanos;

  private enum Stage {
    AT_GATE,
    QUEUED,
    RUNNING,
    CLOSED
  }

  private static final class Task {
    final RequestEvent event;
    final Supplier<Response> reply;
    final @Nullable ObjectSnapshot snapshot;
    final long openedAtNanos;
    Stage stage = Stage.AT_GATE;

    Task(
        RequestEvent event, Supplier<Response> reply, @Nullable ObjectSnapshot snapshot, long now) {
      this.event = event;
      this.reply = reply;
      this.snapshot = snapshot;
      openedAtNanos = now;
    }

    ObjectAddress object() {
      return event.request().object();
    }

    Response makeReply() {
      return snapshot == null ? reply.get() : snapshot.read(reply);
    }

    void closeSnapshot() {
      if (snapshot != null) {
        snapshot.close();
      }
    }
  }

  /** Makes the one for a node. */
  public DeferredReplies(RuntimePorts ports) {
    this.ports = ports;
    quietUntilNanos = ports.clock().nanos();
  }

  /** As the last step of a turn: takes its snapshot, unless it returns false for want of room. */
  synchronized boolean defer(Turn turn, RequestEvent event, Supplier<Response> reply) {
    if (open.size() == OPEN_MAX
        || count(it -> it.object().equals(turn.address())) == OPEN_MAX / 2
        || event.host().isFenced()) {
      return false;
    }
    var task = new Task(event, reply, turn.state().detachSnapshot(), ports.clock().nanos());
    open.add(task);
    turn.emit(() -> release(task));
    return true;
  }

  /** Closes the snapshots that have waited too long. Their requests get another turn. */
  public void tick(long nowNanos) {
    for (Task task :
        takeAll(it -> it.stage != Stage.RUNNING && nowNanos - it.openedAtNanos > WAIT_NANOS_MAX)) {
      boolean hasPassedGate = task.stage == Stage.QUEUED;
      close(task);
      if (hasPassedGate) {
        repeatWithinTurn(task.event);
      }
    }
  }

  /** G4: lets go of what waited at the gates of a host that has just been fenced. */
  public void fence(ObjectHost host) {
    takeAll(it -> it.stage == Stage.AT_GATE && it.event.host() == host).forEach(this::close);
  }

  private synchronized List<Task> takeAll(Predicate<Task> wanted) {
    List<Task> taken = open.isEmpty() ? List.of() : open.stream().filter(wanted).toList();
    open.removeAll(taken);
    return taken;
  }

  private synchronized long count(Predicate<Task> wanted) {
    return open.stream().filter(wanted).count();
  }

  private void close(Task task) {
    task.stage = Stage.CLOSED;
    ports.workers().execute(task::closeSnapshot);
  }

  private void release(Task task) {
    if (task.stage == Stage.CLOSED) {
      // Not at once, since the object's gate is in the middle of releasing.
      ports.loop().execute(() -> repeatWithinTurn(task.event));
    } else {
      task.stage = Stage.QUEUED;
      startNext();
    }
  }

  private synchronized void startNext() {
    List<ObjectAddress> running =
        open.stream().filter(it -> it.stage == Stage.RUNNING).map(Task::object).toList();
    if (running.size() == RUNNING_MAX) {
      return;
    }
    for (Task task : open) {
      if (task.stage == Stage.QUEUED
          && Collections.frequency(running, task.object()) < RUNNING_MAX - 1) {
        task.stage = Stage.RUNNING;
        ports.workers().execute(() -> run(task));
        return;
      }
    }
  }

  /** For a worker. */
  private void run(Task task) {
    RequestEvent event = task.event;
    String handler = event.label().handler();
    Runnable ending;
    try {
      Response response = ports.timeLimit().call(task.object(), handler, task::makeReply);
      ending = () -> event.done().accept(new Outcome.Answered(response));
    } catch (ApplicationException failure) {
      boolean filledHeap = ports.timeLimit().hasFilledHeap(task.object(), handler);
      ending = () -> failed(task, failure, filledHeap);
    }
    task.closeSnapshot();
    ports.loop().execute(ending);
    ports.loop().execute(() -> ended(task));
  }

  private synchronized void ended(Task task) {
    open.remove(task);
    startNext();
  }

  private void failed(Task task, ApplicationException failure, boolean filledHeap) {
    long now = ports.clock().nanos();
    if (now - quietUntilNanos >= 0) {
      quietUntilNanos = now + LOG_INTERVAL_NANOS;
      LOG.warn("The body of a Reply.later of {} failed", task.object(), failure);
    }
    if (filledHeap) {
      // Nothing could stop it within a turn.
      task.event.done().accept(new Outcome.Answered(Problems.HANDLER_FAILED));
    } else {
      repeatWithinTurn(task.event);
    }
  }

  /** A GET changes nothing, so it may run again. */
  private static void repeatWithinTurn(RequestEvent event) {
    if (event.host().isFenced()) {
      event.abandoned();
    } else {
      event.host().offer(event.request().object(), event.withoutDeferring());
    }
  }
}
