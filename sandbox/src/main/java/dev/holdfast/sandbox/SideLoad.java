package dev.holdfast.sandbox;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.sandbox.Reloader.Load;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One further load of the application, for the turns that reloads keep overtaking and for those
 * that may have to be stopped. They share it, and it ends soon after the last has left. Any thread
 * may use it.
 */
final class SideLoad {
  /** So a stream of quick turns does not pay for a load each. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(
          2, TimeUnit.SECONDS, task -> Errands.start("close-application", task));

  private final Supplier<@Nullable Load> make;
  private final Predicate<Load> isUsable;
  private final Consumer<Load> retire;
  private volatile @Nullable Load present;
  private int turns;
  private boolean isEnding;

  SideLoad(Supplier<@Nullable Load> make, Predicate<Load> isUsable, Consumer<Load> retire) {
    this.make = make;
    this.isUsable = isUsable;
    this.retire = retire;
  }

  /** Returns the load, which the caller must {@link #leave}, or null if none can be made. */
  synchronized @Nullable Load enter() {
    Load load = present;
    if (load == null || !isUsable.test(load)) {
      end();
      load = make.get();
      present = load;
    }
    turns++;
    return load;
  }

  synchronized void leave(Load entered) {
    if (entered.equals(present) && --turns == 0 && !isEnding) {
      isEnding = true;
      SOON.execute(this::endIfUnused);
    }
  }

  private synchronized void endIfUnused() {
    isEnding = false;
    if (turns == 0) {
      end();
    }
  }

  /** Makes the present load unusable. It does not wait for a {@code define} that is under way. */
  void condemn() {
    Load load = present;
    if (load != null) {
      load.loader().askForRetirement();
    }
  }

  private void end() {
    Load load = present;
    present = null;
    turns = 0;
    if (load != null) {
      retire.accept(load);
    }
  }
}
