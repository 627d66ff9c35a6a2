package dev.holdfast.simulator.check;

import static dev.holdfast.simulator.core.Promise.ONE_OWNER_FOR_EACH_EPOCH;
import static dev.holdfast.simulator.core.Promise.RELEASED_MEANS_SYNCED;
import static dev.holdfast.simulator.core.Promise.REPLICAS_AGREE;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.Words;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's true log. All entries that were ever shipped form a tree, since owners part ways;
 * those that anyone has called committed must form a single path through it.
 */
final class AgreedLog {
  private record Shipped(LogPoint previous, byte[] changes) {}

  private record Agreed(LogPoint point, long digest) {}

  private final int shard;
  private final Map<LogPoint, Shipped> shipped = new HashMap<>();
  private final List<Agreed> path = new ArrayList<>(List.of(new Agreed(LogPoint.ORIGIN, 0)));
  private final ShardState state = new ShardState();

  AgreedLog(int shard) {
    this.shard = shard;
  }

  LogPoint end() {
    return path.getLast().point();
  }

  /** The state at the {@link #end}. */
  ShardState state() {
    return state;
  }

  void shipped(LogPoint after, List<Entry> entries) {
    LogPoint previous = after;
    for (Entry entry : entries) {
      var point = new LogPoint(entry.epoch(), previous.position() + 1);
      Shipped known = shipped.putIfAbsent(point, new Shipped(previous, entry.changes()));
      ONE_OWNER_FOR_EACH_EPOCH.check(
          known == null
              || (known.previous().equals(previous)
                  && Arrays.equals(known.changes(), entry.changes())),
          () -> "shard " + shard + " has two different entries at " + Words.of(point));
      previous = point;
    }
  }

  boolean wasShipped(LogPoint point) {
    return shipped.containsKey(point);
  }

  /** Someone has called the log committed up to {@code point}. */
  void agree(LogPoint point) {
    var news = new ArrayDeque<LogPoint>();
    LogPoint joint = point;
    while (joint.position() >= path.size()) {
      news.push(joint);
      joint = entry(joint).previous();
    }
    LogPoint theirs = joint;
    LogPoint ours = path.get((int) joint.position()).point();
    REPLICAS_AGREE.check(
        ours.equals(theirs),
        () ->
            "in shard %d, both %s and %s have been called durable"
                .formatted(shard, Words.of(ours), Words.of(theirs)));
    for (LogPoint next : news) {
      state.apply(entry(next).changes());
      path.add(new Agreed(next, state.digest()));
    }
  }

  List<Entry> entries() {
    return path.stream()
        .skip(1)
        .map(it -> new Entry(it.point().epoch(), entry(it.point()).changes()))
        .toList();
  }

  long digestAt(long position) {
    return path.get((int) position).digest();
  }

  private Shipped entry(LogPoint point) {
    Shipped entry = shipped.get(point);
    if (entry == null) {
      throw RELEASED_MEANS_SYNCED.broken(
          "shard %d is durable to %s, which no owner shipped".formatted(shard, Words.of(point)));
    }
    return entry;
  }
}
