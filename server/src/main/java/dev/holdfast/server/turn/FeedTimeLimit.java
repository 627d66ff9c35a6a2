package dev.holdfast.server.turn;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.port.TimeLimit;
import dev.holdfast.sandbox.HelperThread;
import dev.holdfast.server.metrics.Outcomes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs feeds' code on {@link HelperThread}s. A feed that has taken too long, or too much memory,
 * fails at once for as long as that call runs and for a while after, or each watcher that came back
 * would stall the others again and cost one more thread.
 */
public final class FeedTimeLimit implements TimeLimit {
  private static final long BARRED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Each entry is of a feed that has been watched, and goes half a minute after its call ends. */
  private final Map<Feed, Call<?>> late = new ConcurrentHashMap<>();

  private final Runnable enterLoad;
  private final Outcomes outcomes;

  private record Feed(ObjectAddress object, String name) {}

  /** {@code enterLoad} tells a helper which load must be replaced before it is interrupted. */
  public FeedTimeLimit(Runnable enterLoad, Outcomes outcomes) {
    this.enterLoad = enterLoad;
    this.outcomes = outcomes;
  }

  @Override
  public <R> R call(ObjectAddress object, String name, Supplier<R> code)
      throws ApplicationException {
    try {
      R result = callReplaced(object, name, code);
      outcomes.count(false);
      return result;
    } catch (ApplicationException failure) {
      outcomes.count(true);
      throw failure;
    }
  }

  @Override
  public <R> R callReplaced(ObjectAddress object, String name, Supplier<R> code)
      throws ApplicationException {
    var feed = new Feed(object, name);
    if (!late.isEmpty()) {
      late.values().removeIf(Call::isForgiven);
    }
    if (!late.containsKey(feed)) {
      var call =
          new Call<R>(() -> {
            enterLoad.run();
            return code.get();
          });
      switch (HelperThread.run(call)) {
        case ENDED, SPOILED -> {
          return call.result();
        }
        case LATE, OUT_OF_MEMORY, PAUSED -> late.put(feed, call);
      }
    }
    throw ApplicationException.of(
        "It has taken longer than "
            + HelperThread.PATIENCE.toSeconds()
            + " s, or too much memory.");
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public List<StoppedObject> overdue() {
    long now = System.nanoTime();
    return late.entrySet().stream()
        .filter(it -> !it.getValue().isForgiven())
        .map(it ->
            new StoppedObject(
                it.getKey().object,
                StoppedObject.Cause.STUCK,
                it.getKey().name,
                now - it.getValue().beganAtNanos))
        .toList();
  }

  private static final class Call<R> implements Runnable {
    private final Supplier<R> code;
    private final long beganAtNanos = System.nanoTime();
    private @Nullable R returned;
    private @Nullable ApplicationException thrown;
    private long endedAtNanos;
    private volatile boolean ended;

    Call(Supplier<R> code) {
      this.code = code;
    }

    @Override
    public void run() {
      try {
        returned = Guard.call(code);
      } catch (ApplicationException failure) {
        thrown = failure;
      }
      endedAtNanos = System.nanoTime();
      ended = true;
    }

    R result() throws ApplicationException {
      if (thrown != null) {
        throw thrown;
      }
      return Objects.requireNonNull(returned);
    }

    boolean isForgiven() {
      return ended && System.nanoTime() - endedAtNanos >= BARRED_NANOS;
    }
  }
}
