package dev.holdfast.simulator.world;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.simulator.core.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers changed records for a while, and then hands them on together. */
final class Bulletin {
  private final Scheduler scheduler;
  private final long gatherNanos;
  private final Consumer<List<ShardMetadata>> readers;
  private List<ShardMetadata> changed = new ArrayList<>();

  Bulletin(Scheduler scheduler, long gatherNanos, Consumer<List<ShardMetadata>> readers) {
    this.scheduler = scheduler;
    this.gatherNanos = gatherNanos;
    this.readers = readers;
  }

  void add(ShardMetadata record) {
    if (changed.isEmpty()) {
      scheduler.after(gatherNanos, this::publish);
    }
    changed.add(record);
  }

  private void publish() {
    readers.accept(changed);
    changed = new ArrayList<>();
  }
}
