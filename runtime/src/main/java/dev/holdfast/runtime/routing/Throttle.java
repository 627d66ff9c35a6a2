package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Miss;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an overloaded object's crowd at the node where it comes in, so that the owner's time goes
 * to the requests that it accepts. Each {@link Route} has one.
 *
 * <p>An object gets a <em>window</em> once its owner refuses a request, or leaves many unanswered.
 * An invocation then needs a place in it, and otherwise waits here. An answer gives its place back
 * with a little more, and a refusal gives nothing back. So the owner is offered a little more than
 * it takes, however many nodes share the crowd, and next to nothing if it answers nothing.
 *
 * <p>Only the owner decides that an object is overloaded, so those that wait are refused only while
 * it refuses too. That is done at once, since a refusal that waits holds a connection, and behind a
 * proxy's pool it only moves the queue outside.
 *
 * <p>A request that returns after a refusal goes before the newcomers, or some clients would lose
 * every draw. Answers must earn a second refusal, since clients that ignore {@code Retry-After}
 * would otherwise spin, and take the cores that the owner needs.
 *
 * <p>Behind a load balancer, most of those clients return to other nodes, as newcomers. So each
 * return here stands for one at every other node. While such futile refusals have outrun the
 * answers, nobody is refused at once: waiting costs no CPU.
 */
final class Throttle {
  private static final double WIDENING_PER_ANSWER = 0.125;

  /** A window doubles in each round trip once so many answers and round trips met no refusal. */
  private static final int ANSWERS_UNTIL_DOUBLING = 16;

  private static final int ROUND_TRIPS_UNTIL_DOUBLING = 4;

  /** One arrival in so many may pass without a place, to find out whether the owner has room. */
  private static final int ARRIVALS_PER_TRIAL = 32;

  /** Below three times the owner's capacity, nobody waits for a refusal. */
  private static final double REFUSALS_PER_ANSWER = 2;

  private static final int SAVED_REFUSALS_MAX = 256;

  /** A refusal costs a tenth of an answer, so these take a few hundredths of a full host. */
  private static final double FUTILE_REFUSALS_PER_ANSWER = 0.25;

  /**
   * A request with no key may only look like a return, so it waits behind at most so many widths.
   */
  private static final int WIDTHS_BEFORE_KEYLESS_MAX = 8;

  /** So that one stray refusal holds nobody else back. */
  private static final int FIRST_WIDTH = 16;

  /** A window that widened while nobody filled it would let the next rush through whole. */
  private static final int UNUSED_WIDTH_MAX = 256;

  private static final int WINDOWS_MAX = 256;

  /** An owner that says nothing is sent one more this often, which it may answer or refuse. */
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long WAIT_FOR_REFUSAL_NANOS_MAX = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<ObjectAddress, Window> windows = new LinkedHashMap<>();
  private final long deadlineNanos;
  private final Shedder shedder;
  private final IntSupplier otherNodes;
  private final Consumer<PendingInvocation> onward;
  private final BiConsumer<PendingInvocation, Outcome> finish;

  /**
   * @param otherNodes tells about how many other nodes take clients
   * @param onward takes the invocations that may go to the owner
   * @param finish takes those that end here
   */
  Throttle(
      long deadlineNanos,
      Shedder shedder,
      IntSupplier otherNodes,
      Consumer<PendingInvocation> onward,
      BiConsumer<PendingInvocation, Outcome> finish) {
    this.deadlineNanos = deadlineNanos;
    this.shedder = shedder;
    this.otherNodes = otherNodes;
    this.onward = onward;
    this.finish = finish;
  }

  boolean isIdle() {
    return windows.isEmpty();
  }

  /** Passes an invocation on, or keeps it for a {@link #drain}. */
  void offer(PendingInvocation invocation) {
    Window window = windowOf(invocation);
    if (window == null) {
      onward.accept(invocation);
    } else {
      window.add(invocation);
    }
  }

  /** An invocation that was passed on has ended. */
  void onOutcome(PendingInvocation invocation, Outcome outcome, long nowNanos) {
    boolean refused = outcome instanceof Refused(Refusal reason) && showsOverload(reason);
    if (refused) {
      open(invocation.object, nowNanos);
      shedder.onRefused(invocation.request());
    }
    Window window = windowOf(invocation);
    if (window == null) {
      return;
    }
    window.inFlight -= window.equals(invocation.window) ? 1 : 0;
    if (refused) {
      window.onRefused(nowNanos);
    } else if (outcome == Miss.UNKNOWN || invocation.cancelled) {
      window.places++;
    } else {
      window.onAnswered();
    }
  }

  /** Gives an object a window, unless it has one. */
  void open(ObjectAddress object, long nowNanos) {
    if (windows.size() < WINDOWS_MAX) {
      windows.computeIfAbsent(object, _ -> new Window(shedder.open(object), nowNanos))
              .neededAtNanos =
          nowNanos;
    }
  }

  /** Passes on or ends those that need wait no longer, and forgets the windows that are over. */
  void drain(long nowNanos) {
    if (!windows.isEmpty()) {
      for (ObjectAddress object : List.copyOf(windows.keySet())) {
        Window window = windows.get(object);
        if (window != null && window.drain(nowNanos)) {
          windows.remove(object);
          shedder.close(object);
        }
      }
    }
  }

  /** A verdict lapses with its owner, which may have been paused and not overloaded at all. */
  void lift() {
    for (Window window : windows.values()) {
      window.returns.forEach(onward);
      window.newcomers.forEach(onward);
    }
    windows.keySet().forEach(shedder::close);
    windows.clear();
  }

  private @Nullable Window windowOf(PendingInvocation invocation) {
    return windows.isEmpty() || invocation.urgent ? null : windows.get(invocation.object);
  }

  /** An object with a full outbox still has time for reads, and for finishing what it has begun. */
  private static boolean showsOverload(Refusal reason) {
    return reason != Refusal.BACKLOGGED && reason != Refusal.CANCELLED;
  }

  /** One object's limit, and the invocations that wait for a place within it. */
  final class Window {
    private final ArrayDeque<PendingInvocation> returns = new ArrayDeque<>();
    private final ArrayDeque<PendingInvocation> newcomers = new ArrayDeque<>();
    private final Shedder.Quota quota;
    private double places = FIRST_WIDTH;
    private int inFlight;
    private double trials;
    private double answersUntilDoubling = ANSWERS_UNTIL_DOUBLING;

    /** How many refusals have been earned. */
    private double earned = SAVED_REFUSALS_MAX;

    /** About how many refusals only sent their clients to another node, less those paid for. */
    private double futile;

    private long refusesUntilNanos;
    private long passedAtNanos;
    private long neededAtNanos;

    private Window(Shedder.Quota quota, long nowNanos) {
      this.quota = quota;
      refusesUntilNanos = nowNanos;
      passedAtNanos = nowNanos;
    }

    private void add(PendingInvocation invocation) {
      boolean isReturn = shedder.wasRefused(invocation.request());
      if (isReturn && Shedder.hasClientsKey(invocation.request())) {
        futile += otherNodes.getAsInt();
      }
      (isReturn ? returns : newcomers).add(invocation);
      onArrivals(1);
    }

    private void onArrivals(double count) {
      trials = Math.min(trials + count / ARRIVALS_PER_TRIAL, FIRST_WIDTH);
    }

    private void onRefused(long nowNanos) {
      answersUntilDoubling = Math.max(ANSWERS_UNTIL_DOUBLING, ROUND_TRIPS_UNTIL_DOUBLING * width());
      refusesUntilNanos = nowNanos + MEMORY_NANOS;
      neededAtNanos = nowNanos;
    }

    private void onAnswered() {
      boolean isInUse = width() < 2 * (inFlight + waiting()) + UNUSED_WIDTH_MAX;
      double widening = --answersUntilDoubling < 0 ? 1 : WIDENING_PER_ANSWER;
      places += 1 + (isInUse ? widening : 0);
      earned = Math.min(earned + REFUSALS_PER_ANSWER, SAVED_REFUSALS_MAX);
      futile = Math.max(0, futile - FUTILE_REFUSALS_PER_ANSWER);
    }

    /** Returns whether the window is over. */
    private boolean drain(long nowNanos) {
      int shed = quota.refused.getAndSet(0);
      onArrivals(shed);
      earned = Math.max(0, earned - shed);
      letGo(returns, nowNanos);
      letGo(newcomers, nowNanos);
      // Half, since more are on their way to the loop. One, or nobody would be there to probe with.
      quota.wanted.set(
          isRefusing(nowNanos) && !isFutile()
              ? (int) width() / 2 + 1 - waiting()
              : Integer.MAX_VALUE);
      return waiting() == 0 && nowNanos - neededAtNanos >= MEMORY_NANOS;
    }

    private void letGo(ArrayDeque<PendingInvocation> waiting, long nowNanos) {
      // Whoever is told an outcome may offer another invocation at once.
      for (int left = waiting.size(); left > 0; left--) {
        PendingInvocation oldest = waiting.element();
        if (oldest.cancelled) {
          finish.accept(waiting.remove(), new Refused(Refusal.CANCELLED));
        } else if (nowNanos - oldest.startedAtNanos >= deadlineNanos) {
          finish.accept(waiting.remove(), Miss.UNKNOWN);
        } else if (mayPass(nowNanos)) {
          pass(waiting.remove(), nowNanos);
        } else if (isRefusing(nowNanos) && mayRefuse(waiting, nowNanos)) {
          refuse(waiting.remove());
        } else {
          neededAtNanos = nowNanos;
          return;
        }
      }
    }

    /** Ten probes a second from each node of a fleet would be an overload by themselves. */
    private boolean mayPass(long nowNanos) {
      long probeNanos = isRefusing(nowNanos) ? WAIT_FOR_REFUSAL_NANOS_MAX : PROBE_NANOS;
      return places >= 1
          || (trials >= 1 && inFlight < FIRST_WIDTH)
          || nowNanos - passedAtNanos >= probeNanos;
    }

    private void pass(PendingInvocation invocation, long nowNanos) {
      places -= places >= 1 ? 1 : 0;
      trials = Math.max(0, trials - 1);
      inFlight++;
      passedAtNanos = nowNanos;
      invocation.window = this;
      onward.accept(invocation);
    }

    /** A window's worth is kept, to fill the places that the next answers will free. */
    private boolean mayRefuse(ArrayDeque<PendingInvocation> waiting, long nowNanos) {
      PendingInvocation oldest = waiting.element();
      if (nowNanos - oldest.startedAtNanos >= WAIT_FOR_REFUSAL_NANOS_MAX) {
        return true;
      } else if (isFutile()) {
        return false;
      } else if (waiting == newcomers) {
        return waiting() > width();
      }
      return earned >= 1
          ? returns.size() > width()
          : returns.size() > WIDTHS_BEFORE_KEYLESS_MAX * width()
              && !Shedder.hasClientsKey(oldest.request());
    }

    private void refuse(PendingInvocation invocation) {
      earned = Math.max(0, earned - 1);
      shedder.onRefused(invocation.request());
      finish.accept(invocation, new Refused(Refusal.THROTTLED));
    }

    private boolean isFutile() {
      return futile > SAVED_REFUSALS_MAX;
    }

    private int waiting() {
      return returns.size() + newcomers.size();
    }

    private double width() {
      return places + inFlight;
    }

    private boolean isRefusing(long nowNanos) {
      return nowNanos - refusesUntilNanos < 0;
    }
  }
}
