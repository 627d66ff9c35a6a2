package dev.holdfast.simulator.disk;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.port.LogArchive;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An archive whose operations take effect late. It is one run's, so a restart finds it empty. */
public final class FakeArchive implements LogArchive {
  private final NodeId node;
  private final Story story;
  private final Drive.Worker worker;
  private final Loop.Source callbacks;
  private final Map<Long, List<Entry>> blocks = new HashMap<>();
  private boolean isFull;

  public FakeArchive(NodeId node, Drive drive, Loop loop, Story story) {
    this.node = node;
    this.story = story;
    worker = drive.new Worker(loop);
    callbacks = loop.newSource();
  }

  public int blockCount() {
    return blocks.size();
  }

  /** A full archive saves no new block. */
  public void setFull(boolean full) {
    isFull = full;
  }

  /** Loses every block that has been written so far. */
  public void damage() {
    blocks.replaceAll((_, _) -> List.of());
  }

  @Override
  public void write(long block, List<Entry> entries, Consumer<Boolean> done) {
    worker.submit(
        0,
        () -> {
          boolean isSaved = !isFull;
          blocks.put(block, isSaved ? List.copyOf(entries) : List.of());
          story.reach(Moment.ENTRIES_ARCHIVED, node, () -> "block " + block);
          callbacks.post(() -> done.accept(isSaved));
        });
  }

  @Override
  public void read(long block, Consumer<List<Entry>> done) {
    worker.submit(
        1,
        () -> {
          NODES_STAY_SOUND.check(blocks.containsKey(block), () -> node + " read a deleted block");
          List<Entry> entries = blocks.getOrDefault(block, List.of());
          story.reach(Moment.ARCHIVE_READ, node, () -> "block " + block);
          callbacks.post(() -> done.accept(entries));
        });
  }

  @Override
  public void delete(long block) {
    worker.submit(0, () -> blocks.remove(block));
  }
}
