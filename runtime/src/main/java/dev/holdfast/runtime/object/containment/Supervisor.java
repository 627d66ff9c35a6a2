package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.object.containment.Supervised.Work;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.port.StoppedObject;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Watches the turn that one object is running, and tells its shard's {@link Quarantine} when a
 * risky one begins and ends. For the loop only.
 */
public final class Supervisor {
  /** A turn is accused once it has spanned two ticks. Filling a small heap takes a few more. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A longer gap between ticks is a pause of the whole node, and does not count against a turn. */
  private static final long TICK_GAP_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(200);

  final Supervised object;
  final Quarantine quarantine;
  private final Supervision node;
  private final QuarantineCheck quarantineCheck;
  private final AtomicBoolean listed = new AtomicBoolean();
  private final Trials trials;

  private @Nullable Work seen;
  private long seenForNanos;
  private long inspectedAtNanos;

  /** The label of that turn, once it has proved slow. Making it reads all of a request. */
  private Label slowEvent = Label.NONE;

  private @Nullable Work accused;

  /** The worker has left this turn, and is sent back once its accusation is committed. */
  private @Nullable Work held;

  /** The turn that is held is a trial, which the {@link Quarantine} has not allowed yet. */
  private boolean trialPutOff;

  private long accusedAtNanos;
  private long accusedAtPosition;
  private Company company = Company.ANY;

  /** Makes the supervisor of an object that is being loaded. */
  public Supervisor(Supervised object, Quarantine quarantine, Supervision node) {
    this.object = object;
    this.quarantine = quarantine;
    this.node = node;
    trials = node.trials;
    quarantineCheck =
        new QuarantineCheck(quarantine.restrictionOf(object.address()), quarantine.crashLoop);
  }

  /** Returns what the object's worker must ask before each turn. */
  public QuarantineCheck quarantineCheck() {
    return quarantineCheck;
  }

  /** For any thread: has the object inspected at each tick, until its worker has left. */
  public void onAttended() {
    if (listed.compareAndSet(false, true)) {
      node.add(this);
    }
  }

  /** Looks at the object, and returns whether to do so again at the next tick. */
  boolean inspect(long nowNanos) {
    if (object.isOver()) {
      return false;
    }
    object.tick(nowNanos);
    inspectTurn(nowNanos);
    if (stuckFor(node.limits.burstNanos()).isPresent()
        && (quarantineCheck.isStopped() || object.runsReplacedBuild())) {
      object.giveUpTurn();
    }
    // In this order, or a post from another thread could go unsupervised.
    listed.set(false);
    return object.hasWork() && listed.compareAndSet(false, true);
  }

  private void inspectTurn(long nowNanos) {
    if (trialPutOff) {
      askForTrial(nowNanos);
    }
    seenForNanos += Math.min(nowNanos - inspectedAtNanos, TICK_GAP_NANOS_MAX);
    inspectedAtNanos = nowNanos;
    Work current = object.currentWork();
    if (accused != null && accused != current) {
      acquit();
    }
    if (current == null || current != seen) {
      seen = current;
      seenForNanos = 0;
      slowEvent = Label.NONE;
    } else if (held == null && seenForNanos >= SLOW_NANOS) {
      onSlow(current);
    }
  }

  /** Takes a turn that may run only once the log says so, and perhaps only alone. */
  public void hold(Work turn, boolean alone, long nowNanos) {
    if (object.isOver()) {
      return;
    }
    if (turn == accused) {
      // It seemed slow because its worker was. It has not run, so it has proved nothing.
      accused = null;
      quarantine.withdraw(object.address());
    }
    acquit();
    held = turn;
    if (alone) {
      askForTrial(nowNanos);
    } else {
      accuse(Company.ANY, nowNanos);
    }
  }

  /** Accuses the turn that is held. */
  void accuse(Company beside, long nowNanos) {
    if (held != null) {
      accused = held;
      accusedAtNanos = nowNanos;
      logAccusation(held, beside);
      quarantine.awaitCommitted(this, nowNanos);
    }
  }

  /** Records what now runs beside this trial, unless the log says as much. */
  void accuseAgain(Company beside) {
    if (accused != null && company != beside && company != Company.OUTLASTED) {
      logAccusation(accused, beside);
    }
  }

  /**
   * Accuses the present turn, which has allocated much and waits for {@code proceed}. It could
   * otherwise exhaust the heap before it was seen to be slow, or before the log had heard of that.
   */
  public void onGreedy(Runnable proceed, long nowNanos) {
    if (object.isOver()) {
      proceed.run();
      return;
    }
    Work current = object.currentWork();
    if (accused != null && accused != current) {
      acquit();
    }
    if (current != null && held == null) {
      accuseIfRoom(current, current.label());
    }
    if (accused == null) {
      proceed.run();
    } else {
      trials.onGreedy(this, proceed, nowNanos);
    }
  }

  /** Whether the log has yet to commit the latest accusation. */
  boolean isAccusedUnsaved() {
    return accused != null
        && !object.isOver()
        && quarantine.ownership.committed() < accusedAtPosition;
  }

  /** Whether the object stands still only until an accusation is committed. */
  public boolean awaitsLog() {
    return held != null && held == accused;
  }

  boolean mustRunAlone() {
    return quarantine.mustRunAlone(object.address());
  }

  /** Sends the worker back to the turn that is held, and returns false if it is too early. */
  boolean release(long committedPosition, long nowNanos) {
    if (held != null && committedPosition >= accusedAtPosition) {
      quarantineCheck.onWaited(nowNanos - accusedAtNanos);
      object.resume();
      held = null;
      seenForNanos = 0;
      inspectedAtNanos = nowNanos;
    }
    return held == null;
  }

  /** A batch has been handed back, and is in the log. */
  public void onLogged(long nowNanos) {
    if (accused != null && accused.hasEnded()) {
      acquit();
      trials.advance(nowNanos);
    }
  }

  /** Describes the present turn, if it has lasted for longer than {@code nanos}. */
  Optional<StoppedObject> stuckFor(long nanos) {
    return object.isOver() || seen == null || held != null || seenForNanos <= nanos
        ? Optional.empty()
        : Optional.of(
            new StoppedObject(
                object.address(), StoppedObject.Cause.STUCK, slowEvent.name(), seenForNanos));
  }

  /** G4: the accusation stays in the log, because a fenced owner cannot withdraw it. */
  public void fence() {
    trials.remove(this);
    held = null;
  }

  /** Withdraws the accusation, if there is one. */
  public void acquit() {
    if (accused != null) {
      Label label = accused.label();
      accused = null;
      trials.remove(this);
      quarantine.acquit(object.address(), label);
    }
  }

  private void logAccusation(Work turn, Company beside) {
    company = beside;
    accusedAtPosition = quarantine.accuse(object.address(), turn.label(), beside);
  }

  private void askForTrial(long nowNanos) {
    trialPutOff = !quarantine.mayTry(object.address(), nowNanos);
    if (!trialPutOff) {
      trials.add(this, nowNanos);
    }
  }

  private void accuseIfRoom(Work turn, Label label) {
    if (accused == null && !label.equals(Label.NONE) && quarantine.ownership.hasRoom()) {
      accused = turn;
      logAccusation(turn, Company.ANY);
    }
  }

  private void onSlow(Work slow) {
    if (slowEvent.equals(Label.NONE)) {
      slowEvent = slow.label();
    }
    accuseIfRoom(slow, slowEvent);
  }
}
