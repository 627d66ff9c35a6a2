package dev.holdfast.runtime.forward;

import dev.holdfast.runtime.forward.Outcome.Miss;
import dev.holdfast.runtime.forward.Outcome.Refused;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an overloaded object's crowd at the node where it comes in, so that the owner's time goes
 * to the requests that it accepts. Each {@link Route} has one.
 *
 * <p>An object gets a <em>window</em> once its owner refuses a request, or leaves many unanswered.
 * Only so many of its invocations are then with the owner, and the rest wait here. Answers widen
 * the window and refusals narrow it, so the owner is offered a little more than it takes, and one
 * that answers nothing is offered next to nothing.
 *
 * <p>Only the owner decides that an object is overloaded, so those that wait are refused only while
 * it refuses too. Answers earn those refusals as well. Clients that ignore {@code Retry-After}
 * would otherwise spin, and take the cores that the owner needs.
 */
final class Throttle {
  private static final double WIDENING_PER_ANSWER = 0.25;

  /** Below three times the owner's capacity, nobody waits for a refusal. */
  private static final double REFUSALS_PER_ANSWER = 2;

  private static final int SAVED_REFUSALS_MAX = 256;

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
  private final Consumer<PendingInvocation> onward;
  private final BiConsumer<PendingInvocation, Outcome> finish;

  /**
   * @param onward takes the invocations that may go to the owner
   * @param finish takes those that end here
   */
  Throttle(
      long deadlineNanos,
      Consumer<PendingInvocation> onward,
      BiConsumer<PendingInvocation, Outcome> finish) {
    this.deadlineNanos = deadlineNanos;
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
      window.waiting.add(invocation);
    }
  }

  /** An invocation that was passed on has ended. */
  void onOutcome(PendingInvocation invocation, Outcome outcome, long nowNanos) {
    boolean refused = outcome instanceof Refused(Refusal reason) && showsOverload(reason);
    if (refused) {
      open(invocation.object, nowNanos);
    }
    Window window = windowOf(invocation);
    if (window == null) {
      return;
    }
    boolean hadPlace = window.equals(invocation.window);
    window.inFlight -= hadPlace ? 1 : 0;
    if (refused) {
      window.onRefused(hadPlace, nowNanos);
    } else if (outcome != Miss.UNKNOWN) {
      window.onAnswered(hadPlace);
    }
  }

  /** Gives an object a window, unless it has one. */
  void open(ObjectAddress object, long nowNanos) {
    if (windows.size() < WINDOWS_MAX) {
      windows.computeIfAbsent(object, _ -> new Window(nowNanos)).neededAtNanos = nowNanos;
    }
  }

  /** Passes on or ends those that need wait no longer, and forgets the windows that are over. */
  void drain(long nowNanos) {
    if (!windows.isEmpty()) {
      List.copyOf(windows.values()).forEach(window -> window.drain(nowNanos));
      windows.values().removeIf(window -> window.isOver(nowNanos));
    }
  }

  /** A verdict lapses with its owner, which may have been paused and not overloaded at all. */
  void lift() {
    windows.values().forEach(window -> window.waiting.forEach(onward));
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
    private final ArrayDeque<PendingInvocation> waiting = new ArrayDeque<>();
    private double width = FIRST_WIDTH;
    private int inFlight;
    private double refusals;
    private long refusesUntilNanos;
    private long passedAtNanos;
    private long neededAtNanos;

    private Window(long nowNanos) {
      refusesUntilNanos = nowNanos;
      passedAtNanos = nowNanos;
    }

    private void onRefused(boolean hadPlace, long nowNanos) {
      width = Math.max(1, width - (hadPlace ? 1 : 0));
      refusesUntilNanos = nowNanos + MEMORY_NANOS;
      neededAtNanos = nowNanos;
    }

    /** One that was sent before the window opened shows that the owner has a place for it. */
    private void onAnswered(boolean hadPlace) {
      boolean isInUse = width < 2 * (inFlight + waiting.size()) + UNUSED_WIDTH_MAX;
      width += (hadPlace ? 0 : 1) + (isInUse ? WIDENING_PER_ANSWER : 0);
      refusals = Math.min(refusals + REFUSALS_PER_ANSWER, SAVED_REFUSALS_MAX);
    }

    private void drain(long nowNanos) {
      // Whoever is told an outcome may offer another invocation at once.
      for (int left = waiting.size(); left > 0; left--) {
        PendingInvocation oldest = waiting.element();
        long waitedNanos = nowNanos - oldest.startedAtNanos;
        if (oldest.cancelled) {
          finish.accept(waiting.remove(), new Refused(Refusal.CANCELLED));
        } else if (waitedNanos >= deadlineNanos) {
          finish.accept(waiting.remove(), Miss.UNKNOWN);
        } else if (inFlight + 1 <= width || nowNanos - passedAtNanos >= PROBE_NANOS) {
          inFlight++;
          passedAtNanos = nowNanos;
          oldest.window = this;
          onward.accept(waiting.remove());
        } else if (mayRefuse(waitedNanos, nowNanos)) {
          refusals = Math.max(0, refusals - 1);
          finish.accept(waiting.remove(), new Refused(Refusal.THROTTLED));
        } else {
          neededAtNanos = nowNanos;
          return;
        }
      }
    }

    /** A window's worth is kept, to fill the places that the next answers will free. */
    private boolean mayRefuse(long waitedNanos, long nowNanos) {
      return nowNanos - refusesUntilNanos < 0
          && (waitedNanos >= WAIT_FOR_REFUSAL_NANOS_MAX
              || (refusals >= 1 && waiting.size() > width));
    }

    private boolean isOver(long nowNanos) {
      return waiting.isEmpty() && nowNanos - neededAtNanos >= MEMORY_NANOS;
    }
  }
}
