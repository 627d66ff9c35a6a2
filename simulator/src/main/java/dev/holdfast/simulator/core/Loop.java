package dev.holdfast.simulator.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One process's event loop. Each source of events keeps its own order, and nothing else does: after
 * a pause, old acknowledgments, new requests and the next tick come up in any order.
 */
public final class Loop {
  private static final int BURST_MAX = 24;

  private final Scheduler scheduler;
  private final Dice dice;
  private final LongSupplier eventNanos;
  private final List<Source> waiting = new ArrayList<>();
  private final List<Runnable> frozen = new ArrayList<>();
  private Runnable flush = () -> {};
  private Runnable check = () -> {};
  private boolean awake;
  private boolean paused;
  private long pausedAt;
  private long busyUntil;
  private boolean dead;

  /** A burst delays the next by {@code eventNanos} for each of its events. */
  public Loop(Scheduler scheduler, Dice dice, LongSupplier eventNanos) {
    this.eventNanos = eventNanos;
    this.scheduler = scheduler;
    this.dice = dice;
  }

  /** A socket, or another thread of the process. */
  public final class Source {
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();

    public void post(Runnable event) {
      if (dead) {
        return;
      }
      if (events.isEmpty()) {
        waiting.add(this);
      }
      events.add(event);
      wake();
    }
  }

  public Source newSource() {
    return new Source();
  }

  /** {@code check} runs after every step of the loop, even one that has not got to its flush. */
  public void afterEachBurst(Runnable flush, Runnable check) {
    this.flush = flush;
    this.check = check;
  }

  /** Runs work on another thread of the process, which is paused and killed along with the loop. */
  public void offLoop(long delay, Runnable work) {
    scheduler.after(
        delay,
        () -> {
          if (paused) {
            frozen.add(work);
          } else if (!dead) {
            work.run();
          }
        });
  }

  public void pause() {
    paused = true;
    pausedAt = scheduler.now();
  }

  public void resume() {
    paused = false;
    frozen.forEach(work -> offLoop(dice.between(0, Time.micros(200)), work));
    frozen.clear();
    wake();
  }

  public void kill() {
    dead = true;
    waiting.clear();
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean hasBeenPausedFor(long nanos) {
    return paused && scheduler.now() - pausedAt >= nanos;
  }

  public boolean isDead() {
    return dead;
  }

  private void wake() {
    if (!awake && !paused) {
      awake = true;
      long busyNanos = Math.max(0, busyUntil - scheduler.now());
      scheduler.after(busyNanos + dice.between(Time.micros(1), Time.micros(60)), this::burst);
    }
  }

  private void burst() {
    awake = false;
    if (paused || dead) {
      return;
    }
    for (int left = dice.between(1, BURST_MAX); left > 0 && !waiting.isEmpty(); left--) {
      int chosen = dice.below(waiting.size());
      Source source = waiting.get(chosen);
      Runnable event = source.events.remove();
      if (source.events.isEmpty()) {
        waiting.remove(chosen);
      }
      busyUntil = Math.max(busyUntil, scheduler.now()) + eventNanos.getAsLong();
      event.run();
    }
    // A burst takes time too, so a pause or a crash can fall between an event and its flush.
    boolean unfinished = dice.below(16) == 0;
    if (!unfinished) {
      flush.run();
    }
    check.run();
    if (unfinished || !waiting.isEmpty()) {
      wake();
    }
  }
}
