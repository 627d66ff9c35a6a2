package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.object.turn.Sink;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The way to the calls' thread for all of a node's calls to one destination. The loop hands it
 * calls a list at a time, and their outcomes go from there straight to their objects' mailboxes.
 */
final class Dispatcher implements Sink<PendingCall> {

  private final Destination destination;
  private final RuntimePorts ports;
  private final StallDetector stallDetector;
  private final Attempts attempts;

  /** The tasks that are on their way to the calls' thread. */
  private final AtomicInteger posted = new AtomicInteger();

  private final AtomicBoolean isTicking = new AtomicBoolean();
  private List<PendingCall> released = new ArrayList<>();

  Dispatcher(
      Destination destination, RuntimePorts ports, AnswerBudget answers, AnswerHandoff handoff) {
    this.destination = destination;
    this.ports = ports;
    stallDetector = new StallDetector(ports.clock());
    attempts = new Attempts(destination, ports, answers, handoff, stallDetector);
  }

  Destination destination() {
    return destination;
  }

  /** For the loop: takes calls that have passed the gate. Each gets one attempt. */
  @Override
  public void release(List<PendingCall> calls) {
    released.addAll(calls);
  }

  @Override
  public boolean takesOnlyStoredItems() {
    return true;
  }

  /** For the loop. It costs one hand-off for all of a burst's calls. */
  void flush() {
    if (!released.isEmpty()) {

      List<PendingCall> batch = released;
      released = new ArrayList<>();
      post(() -> attempts.add(batch));
    }
  }

  /** For the loop. A gap between ticks is how a stall shows. */
  void tick() {
    stallDetector.beat();
    attempts.reportTo(ports.metrics());
    if (attempts.isBusy() && isTicking.compareAndSet(false, true)) {
      post(() -> {
        isTicking.set(false);
        attempts.tick();
      });
    }
  }

  /** For the loop: returns whether it needs ticks. */
  boolean isBusy() {
    return !released.isEmpty() || posted.get() > 0 || attempts.isBusy();
  }

  /** For any thread, where its methods say so. */
  Slots slots() {
    return attempts.slots();
  }

  /** Returns the number of attempts under way. */
  int inFlight() {
    return attempts.inFlight();
  }

  /** Has a call that is not under way sent next, whatever queue it is in. */
  void addFirst(PendingCall call) {
    post(() -> attempts.addFirst(call));
  }

  /** Has a call that is not under way go ahead of its kind's other repeats. */
  void addAhead(PendingCall call) {
    post(() -> attempts.addAhead(call));
  }

  /** A1: has a reply posted to a caller, after all outcomes that have come for it by now. */
  void askForWatermark(Caller caller, Watermark.Wish wish) {
    long nowNanos = ports.clock().nanos();
    post(() -> attempts.askForWatermark(caller, wish, nowNanos));
  }

  /** A2: has the attempts of a lane's former activations report to its present one. */
  void adopt(Caller heir) {
    post(() -> attempts.adopt(heir));
  }

  /** Reports that the turn which got a call's answer could not read it. */
  void reportUnreadable(PendingCall call, @Nullable String why) {
    post(() -> attempts.onUnreadable(call, why));
  }

  private void post(Runnable task) {
    posted.incrementAndGet();
    ports
        .calls()
        .thread()
        .execute(() -> {
          task.run();
          attempts.settle();
          posted.decrementAndGet();
        });
  }
}
