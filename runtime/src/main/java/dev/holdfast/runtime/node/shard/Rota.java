package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.runtime.object.turn.Attention;
import dev.holdfast.runtime.port.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which engines are ticked and flushed, so that an idle shard costs the loop nothing. An
 * engine rests until its next event, or for as long as it {@linkplain ShardEngine#restNanos says}.
 *
 * <p>It never rests for longer than it has been quiet, so work that it forgot to mention is late by
 * no more than its own delay. See journal/idle-shards.md. For the loop only.
 */
final class Rota {
  private static final long REST_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  /** Spreads the longest rests, or shards that opened together would be ticked together. */
  private static final int REST_LENGTHS = 512;

  private static final long TICK_MILLIS = Settings.TICK_NANOS / 1_000_000;

  private final Clock clock;
  private final ArrayDeque<Place> awake = new ArrayDeque<>();
  private final ArrayDeque<Place> unflushed = new ArrayDeque<>();
  private final NavigableSet<Place> resting =
      new TreeSet<>(
          Comparator.comparingLong((Place it) -> it.dueNanos).thenComparingLong(it -> it.number));

  private long places;
  private long wallLeadMillis;

  /** One engine's place, from before it is made until it is fenced. */
  final class Place implements Attention {
    private final long number = places++;
    private @Nullable ShardEngine engine;
    private boolean isAwake;
    private boolean isStirred;
    private boolean isFlushWanted;
    private long stirredAtNanos;
    private long dueNanos;

    void begin(ShardEngine opened) {
      engine = opened;
      stir();
    }

    void end() {
      engine = null;
      resting.remove(this);
    }

    @Override
    public void stir() {
      isStirred = true;
      wake();
    }

    @Override
    public void flushSoon() {
      stir();
      if (!isFlushWanted) {
        isFlushWanted = true;
        unflushed.add(this);
      }
    }

    private void wake() {
      if (!isAwake && engine != null) {
        isAwake = true;
        resting.remove(this);
        awake.add(this);
      }
    }

    private void tick(ShardEngine open, long nowNanos) {
      stirredAtNanos = isStirred ? nowNanos : stirredAtNanos;
      isStirred = false;
      open.tick(nowNanos);
      long longestNanos = REST_NANOS_MAX - number % REST_LENGTHS * Settings.TICK_NANOS;
      long restNanos = isStirred ? 0 : Math.min(nowNanos - stirredAtNanos, longestNanos);
      if (restNanos > Settings.TICK_NANOS) {
        restNanos = Math.min(restNanos, open.restNanos(nowNanos));
      }
      isAwake = restNanos <= Settings.TICK_NANOS;
      if (isAwake) {
        awake.add(this);
      } else if (engine != null) {
        dueNanos = nowNanos + restNanos;
        resting.add(this);
      }
    }
  }

  Rota(Clock clock) {
    this.clock = clock;
  }

  Place newPlace() {
    return new Place();
  }

  /** Returns some engines, among which are all that have anything under way or to report. */
  Stream<ShardEngine> awake() {
    return awake.stream().map(it -> it.engine).filter(Objects::nonNull);
  }

  void tick(long nowNanos) {
    boolean wakesAll = hasWallClockMoved();
    while (!resting.isEmpty() && (wakesAll || resting.first().dueNanos - nowNanos <= 0)) {
      resting.first().wake();
    }
    for (int left = awake.size(); left > 0; left--) {
      Place place = awake.remove();
      if (place.engine != null) {
        place.tick(place.engine, nowNanos);
      }
    }
  }

  void flush() {
    while (!unflushed.isEmpty()) {
      Place place = unflushed.remove();
      place.isFlushWanted = false;
      if (place.engine != null) {
        place.engine.flush();
      }
    }
  }

  /** Timers go by the wall clock, and rests by the other. */
  private boolean hasWallClockMoved() {
    long leadMillis = clock.wallMillis() - TimeUnit.NANOSECONDS.toMillis(clock.nanos());
    boolean hasMoved = Math.abs(leadMillis - wallLeadMillis) > TICK_MILLIS;
    wallLeadMillis = hasMoved ? leadMillis : wallLeadMillis;
    return hasMoved;
  }
}
