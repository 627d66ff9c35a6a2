package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.StoppedObject;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Watches the turn that one object is running, and tells its shard's {@link Quarantine} when a
 * risky one begins and ends. For the loop only.
 */
final class Supervisor {
  /** A turn is accused once it has spanned two ticks. Filling a small heap takes a few more. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A longer gap between ticks is a pause of the whole node, and does not count against a turn. */
  private static final long TICK_GAP_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(200);

  private final Activation activation;
  private final Mailbox mailbox;
  private final ObjectHost host;
  private final Trials trials;

  private @Nullable Letter seen;
  private long seenForNanos;
  private long inspectedAtNanos;

  /** The label of that letter, once it has proved slow. Making it reads all of a request. */
  private Label slowEvent = Label.NONE;

  private @Nullable Letter accused;

  /** The worker has left this letter, and is sent back once its accusation is durable. */
  private @Nullable Letter held;

  /** The letter that is held is a trial, which the {@link Quarantine} has not allowed yet. */
  private boolean trialPutOff;

  private long accusedAtNanos;
  private long accusedAtPosition;
  private Company company = Company.ANY;

  Supervisor(Activation activation, Mailbox mailbox, Trials trials) {
    this.activation = activation;
    this.mailbox = mailbox;
    this.trials = trials;
    host = activation.host();
  }

  /** Looks at the object, once a tick for as long as it has work. */
  void inspect(long nowNanos) {
    if (trialPutOff) {
      askForTrial(nowNanos);
    }
    seenForNanos += Math.min(nowNanos - inspectedAtNanos, TICK_GAP_NANOS_MAX);
    inspectedAtNanos = nowNanos;
    Letter current = mailbox.current();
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

  /** Takes a letter that may run only once the log says so, and perhaps only alone. */
  void hold(Letter letter, boolean alone, long nowNanos) {
    if (letter == accused) {
      // It seemed slow because its worker was. It has not run, so it has proved nothing.
      accused = null;
      host.quarantine().withdraw(activation.address());
    }
    acquit();
    held = letter;
    if (alone) {
      askForTrial(nowNanos);
    } else {
      accuse(Company.ANY);
    }
  }

  /** Accuses the letter that is held. */
  void accuse(Company beside) {
    if (held != null) {
      accused = held;
      accusedAtNanos = host.ports().clock().nanos();
      logAccusation(held, beside);
      host.awaitDurable(this);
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
  void onGreedy(Runnable proceed, long nowNanos) {
    Letter current = mailbox.current();
    if (accused != null && accused != current) {
      acquit();
    }
    if (current != null && held == null) {
      accuseIfRoom(current, current.event.label());
    }
    if (accused == null) {
      proceed.run();
    } else {
      trials.onGreedy(this, proceed, nowNanos);
    }
  }

  /** Whether the log has yet to make the latest accusation durable. */
  boolean isAccusedUnsaved() {
    return accused != null && !host.isFenced() && host.tenure().durable() < accusedAtPosition;
  }

  /** Whether the object stands still only until an accusation is durable. */
  boolean awaitsLog() {
    return held != null && held == accused;
  }

  boolean mustRunAlone() {
    return host.quarantine().mustRunAlone(activation.address());
  }

  /** Sends the worker back to the letter that is held, and returns false if it is too early. */
  boolean release(long durablePosition, long nowNanos) {
    if (held != null && durablePosition >= accusedAtPosition) {
      activation.admission().queue().onTurnDelayed(nowNanos - accusedAtNanos);
      activation.resume();
      held = null;
      seenForNanos = 0;
      inspectedAtNanos = nowNanos;
    }
    return held == null;
  }

  /** A batch has been handed back, and is in the log. */
  void onLogged(long nowNanos) {
    if (accused != null && accused.ended) {
      acquit();
      trials.advance(nowNanos);
    }
  }

  /** Describes the present turn, if it has lasted for longer than {@code nanos}. */
  Optional<StoppedObject> stuckFor(long nanos) {
    return seen == null || held != null || seenForNanos <= nanos
        ? Optional.empty()
        : Optional.of(
            new StoppedObject(
                activation.address(), StoppedObject.Cause.STUCK, slowEvent.name(), seenForNanos));
  }

  /** G4: the accusation stays in the log, because a fenced owner cannot withdraw it. */
  void fence() {
    trials.remove(this);
    held = null;
  }

  /** Withdraws the accusation, if there is one. */
  void acquit() {
    if (accused != null) {
      Label label = accused.event.label();
      accused = null;
      trials.remove(this);
      host.quarantine().acquit(activation.address(), label);
    }
  }

  private void logAccusation(Letter letter, Company beside) {
    company = beside;
    accusedAtPosition =
        host.quarantine().accuse(activation.address(), letter.event.label(), beside);
  }

  private void askForTrial(long nowNanos) {
    trialPutOff = !host.quarantine().mayTry(activation.address(), nowNanos);
    if (!trialPutOff) {
      trials.add(this, nowNanos);
    }
  }

  private void accuseIfRoom(Letter letter, Label label) {
    if (accused == null && !label.equals(Label.NONE) && host.tenure().hasRoom()) {
      accused = letter;
      logAccusation(letter, Company.ANY);
    }
  }

  private void onSlow(Letter slow) {
    if (slowEvent.equals(Label.NONE)) {
      slowEvent = slow.event.label();
    }
    accuseIfRoom(slow, slowEvent);
  }
}
