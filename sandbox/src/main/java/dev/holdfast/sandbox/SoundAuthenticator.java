package dev.holdfast.sandbox;

import dev.holdfast.api.Authenticator;
import dev.holdfast.sandbox.Reloader.Load;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Asks the newest load's authenticator, and takes an answer only from a load that is still sound
 * afterwards: it has not been replaced for a stop, and no other call has overflowed its stack
 * there.
 *
 * <p>An overflow strikes where no author could foresee it, as half way through refilling a set of
 * revoked tokens. Unlike a stop it cannot be paused, so the calls after it wait for the next load.
 */
final class SoundAuthenticator implements Authenticator {
  private static final int SPINS_MAX = 200;

  /** Waits are counted and not timed, so that a pause of the whole process uses up only one. */
  private static final int WAITS_MAX = 2000;

  private static final long WAIT_NANOS = 50_000;

  private final Supplier<Load> enterNewest;

  /** At most one for each thread. */
  private final Set<Call> running = ConcurrentHashMap.newKeySet();

  private static final class Call {
    final Overflows overflows = Overflows.fromNowOn();
    final ApplicationLoader loader;
    volatile boolean isSlow;

    Call(ApplicationLoader loader) {
      this.loader = loader;
    }
  }

  SoundAuthenticator(Supplier<Load> enterNewest) {
    this.enterNewest = enterNewest;
  }

  @Override
  public Optional<String> callerOf(Knock knock) {
    while (!HelperThread.isStopped()) {
      Load asked = enterNewest.get();
      if (asked.loader().isSpoiled()) {
        asked.loader().awaitRetirement();
        continue;
      }
      var call = new Call(asked.loader());
      boolean admits = false;
      try {
        Optional<String> caller = ask(asked, call, knock);
        awaitOtherCalls();
        if (asked.loader().isSoundFor(call)) {
          admits = caller.isPresent();
          return caller;
        }
      } catch (RuntimeException | Error failure) {
        if (asked.loader().isSoundFor(call) || HelperThread.isStopped()) {
          throw failure;
        }
      } finally {
        // The rest that follows such a stranger must begin with the next load.
        if (!admits && asked.loader().isSpoiled()) {
          asked.loader().awaitRetirement();
        }
      }
    }
    throw new IllegalStateException("the authenticator answered after it was given up");
  }

  private Optional<String> ask(Load load, Call call, Knock knock) {
    ApplicationLoader loader = load.loader();
    running.add(call);
    StoppableThread.tellOfOverflows(loader, call);
    try {
      return load.appDefinition().callerCheck().orElseThrow().authenticator().callerOf(knock);
    } catch (Throwable thrown) {
      StoppableThread.onThrown(thrown);
      throw thrown;
    } finally {
      StoppableThread.tellOfOverflows(null, call);
      running.remove(call);
      if (loader.isSpoiled()) {
        loader.askForRetirement();
      }
    }
  }

  /**
   * An overflow releases its locks before it can be caught. So a call that ran beside this one may
   * have let it in, and have yet to say that it overflowed. One that is merely slow delays its
   * neighbours only once. After that, any overflow that has begun in its time may be its own.
   */
  private void awaitOtherCalls() {
    if (running.isEmpty()) {
      return;
    }
    int waits = -SPINS_MAX;
    for (Call other : running.toArray(Call[]::new)) {
      for (; waits < WAITS_MAX && !other.isSlow && running.contains(other); waits++) {
        if (waits < 0) {
          Thread.onSpinWait();
        } else {
          LockSupport.parkNanos(WAIT_NANOS);
        }
      }
      if (other.loader.isRetired()) {
        running.remove(other);
      } else if (running.contains(other)) {
        other.isSlow = true;
        if (other.overflows.mayHaveHappened()) {
          other.loader.spoil(this);
          other.loader.askForRetirement();
        }
      }
    }
  }
}
