package dev.holdfast.replication.copy;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ShardLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The entries that one copy has applied, and keeps only for replicas that lag. The newest are still
 * in the {@link ShardLog}'s memory, and the rest are in blocks of the node's archive. All of them
 * are committed, so they never change.
 */
public final class RetainedLog {
  /** What {@link #pinAfter} is given when no entry need be pinned. */
  public static final long NO_PIN = Long.MAX_VALUE;

  /** One read of the disk must be worth more than what the shard writes during one sync. */
  private static final int BATCHES_PER_BLOCK = 4;

  /** A block counts as at least this part of a full one, which bounds how many there are. */
  private static final int BLOCK_SHARE_MIN = 32;

  private final ShardLog log;
  private final Archiver archiver;
  private final int blockBytes;
  private final Runnable onChange;

  /** Each under the position of its last entry. They have no gaps, and end where memory begins. */
  private final NavigableMap<Long, Block> blocks = new TreeMap<>();

  private long archivedWeight;
  private long retainAfter;
  private long pinAfter = NO_PIN;

  /** The entries after {@code after}. A running total makes any span's weight one subtraction. */
  private record Block(long number, long after, long totalBefore) {}

  RetainedLog(ShardLog log, Archiver archiver, int batchBytes, Runnable onChange) {
    this.onChange = onChange;
    this.log = log;
    this.archiver = archiver;
    blockBytes = BATCHES_PER_BLOCK * batchBytes;
    retainAfter = log.base().position();
  }

  public long retainAfter() {
    return retainAfter;
  }

  /** Asks that the entries after {@code position} be kept, for a replica that lags. */
  public void retainAfter(long position) {
    if (retainAfter != position) {
      retainAfter = position;
      onChange.run();
    }
  }

  /** Keeps the retained entries after {@code position} even beyond the node's bound. */
  public void pinAfter(long position) {
    if (pinAfter != position) {
      pinAfter = position;
      onChange.run();
    }
  }

  /** Retains and pins the entries after {@code position} too, until the next word on either. */
  public void keepAlsoAfter(long position) {
    retainAfter(Math.min(retainAfter, position));
    pinAfter(Math.min(pinAfter, position));
  }

  /**
   * The weight of the log's entries after {@code after}, up to {@code through}, wherever they are.
   * A block counts whole.
   */
  public long weight(long after, long through) {
    long weight = log.weight(after, through);
    if (after < Math.min(through, log.evicted())) {
      Long last = blocks.ceilingKey(through);
      weight += totalThrough(last == null ? through : last) - totalThrough(after);
    }
    return weight;
  }

  /**
   * Reads the rest of the block that has the entry after {@code after}. If that is gone or lost,
   * there are no entries, and the log's base has moved past them.
   */
  public void read(long after, Consumer<List<Entry>> done) {
    if (after < log.base().position()) {
      done.accept(List.of());
      return;
    }
    var found = blocks.higherEntry(after);
    long last = found.getKey();
    Block block = found.getValue();
    archiver.read(
        block.number(),
        entries -> {
          if (entries.isEmpty()) {
            dropThrough(last);
            done.accept(entries);
          } else {
            done.accept(entries.subList((int) (after - block.after()), entries.size()));
          }
        });
  }

  /** Lets go of the entries that no replica needs. */
  void trim(long applied) {
    dropThrough(Math.min(applied, retainAfter));
  }

  /** Moves the entries up to {@code applied} from memory to the archive. */
  void evict(long applied) {
    while (log.evicted() < applied) {
      long after = log.evicted();
      List<Entry> entries = log.slice(after, applied, blockBytes);
      long last = after + entries.size();
      blocks.put(
          last, new Block(archiver.write(entries, () -> dropThrough(last)), after, archivedWeight));
      archivedWeight += log.weight(after, last);
      log.evictThrough(last);
    }
  }

  /** What counts against the node's bound. */
  long unpinnedBytes(long applied) {
    long through = Math.min(pinAfter, applied);
    if (through <= log.base().position()) {
      return 0;
    }
    long leastBytes = (long) blocks.size() * blockBytes / BLOCK_SHARE_MIN;
    return Math.max(weight(log.base().position(), through), through == applied ? leastBytes : 0);
  }

  /** Lets go of the older half of the entries, needed or not, unless they are pinned. */
  void shed(long applied) {
    dropThrough(Math.min(pinAfter, applied - (applied - log.base().position()) / 2));
  }

  /** Deletes all blocks. */
  void clear() {
    dropThrough(log.evicted());
  }

  private void dropThrough(long position) {
    onChange.run();
    log.dropThrough(position);
    while (!blocks.isEmpty() && blocks.firstKey() <= position) {
      archiver.delete(blocks.pollFirstEntry().getValue().number());
    }
  }

  /** The running total of the blocks that end at or before {@code position}. */
  private long totalThrough(long position) {
    var next = blocks.higherEntry(position);
    return next == null ? archivedWeight : next.getValue().totalBefore();
  }
}
