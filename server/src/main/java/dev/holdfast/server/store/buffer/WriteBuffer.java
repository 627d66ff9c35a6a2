package dev.holdfast.server.store.buffer;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.port.StoreReader.Cursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's latest changes, as sorted runs. It is never changed: an apply makes a new buffer,
 * which shares most of its runs with the old one. So any thread may read it, and sees each apply
 * whole.
 */
public final class WriteBuffer {
  public static final WriteBuffer EMPTY = new WriteBuffer(List.of());

  /** What {@link #get} returns for a key that no change has touched. Compare it by identity. */
  public static final byte[] UNKNOWN = {};

  private static final byte[] FIRST_KEY = {};

  /** This many runs of one tier are merged into one of the next. */
  private static final int RUNS_PER_TIER = 8;

  /** A merge holds up the next apply, so larger ones are left to the drain. */
  private static final long MERGE_BYTES_MAX = 16 << 20;

  /** Newest first. */
  private final List<SortedRun> runs;

  private final long bytes;

  private WriteBuffer(List<SortedRun> runs) {
    this.runs = runs;
    bytes = bytesOf(runs);
  }

  public long bytes() {
    return bytes;
  }

  /** Returns a key's value, null if it was deleted, or else {@link #UNKNOWN}. */
  public byte @Nullable [] get(byte[] key) {
    long hash = RunFilter.hash(key, key.length);
    for (SortedRun run : runs) {
      if (run.filter().mayContain(hash)) {
        var cursor = new RunCursor(run, 0, key);
        if (cursor.isAtBase(key.length)) {
          return cursor.value();
        }
      }
      if (run.deleted().contains(key, key.length)) {
        return null;
      }
    }
    return UNKNOWN;
  }

  /** Begins a scan for {@code reader}. A null {@code to} is past all keys. */
  public MergedScan scan(byte[] from, byte @Nullable [] to, Cursor reader) {
    boolean isOnePrefix = to != null && PrefixFilter.isOnePrefix(from, to);
    List<SortedRun> searched = isOnePrefix ? runsThatMayChangePrefixOf(from) : runs;
    return new MergedScan(new MergingCursor(searched, from, to), reader);
  }

  public boolean deletesRanges() {
    return runs.stream().anyMatch(run -> !run.deleted().isEmpty());
  }

  /** Returns the ranges in which nothing is left of what came before this buffer. */
  public List<KeyRange> deletedRanges() {
    return KeyRanges.deletedBy(runs).ranges();
  }

  /** Returns the rows to write once the {@link #deletedRanges} have been deleted. */
  public MergingCursor rows() {
    return new MergingCursor(runs, FIRST_KEY, null);
  }

  /** Returns a buffer with the changes of {@code older}, and then those of this one. */
  public WriteBuffer after(WriteBuffer older) {
    if (runs.isEmpty() || older.runs.isEmpty()) {
      return runs.isEmpty() ? older : this;
    }
    var both = new ArrayList<>(runs);
    both.addAll(older.runs);
    return new WriteBuffer(both);
  }

  WriteBuffer with(SortedRun newest, RunWriter writer) {
    var all = new ArrayList<SortedRun>(runs.size() + 1);
    all.add(newest);
    all.addAll(runs);
    while (all.size() >= RUNS_PER_TIER && isWorthMerging(all.subList(0, RUNS_PER_TIER))) {
      List<SortedRun> tier = all.subList(0, RUNS_PER_TIER);
      SortedRun merged = merge(List.copyOf(tier), writer);
      tier.clear();
      all.addFirst(merged);
    }
    return new WriteBuffer(all);
  }

  private List<SortedRun> runsThatMayChangePrefixOf(byte[] key) {
    long hash = RunFilter.hash(key, StoreReader.PREFIX_BYTES);
    var found = new ArrayList<SortedRun>();
    for (SortedRun run : runs) {
      if (run.filter().mayContain(hash) || !run.deleted().isEmpty()) {
        found.add(run);
      }
    }
    return found;
  }

  /** Tiers rise with age, so the first and the last run speak for all. */
  private static boolean isWorthMerging(List<SortedRun> newest) {
    return newest.getFirst().tier() == newest.getLast().tier()
        && bytesOf(newest) <= MERGE_BYTES_MAX;
  }

  private static SortedRun merge(List<SortedRun> tier, RunWriter writer) {
    writer.begin(tier.stream().mapToInt(SortedRun::rows).sum());
    var rows = new MergingCursor(tier, FIRST_KEY, null);
    while (rows.next()) {
      writer.add(rows.row(), rows.sharedBytes());
    }
    return writer.finish(KeyRanges.deletedBy(tier), tier.getFirst().tier() + 1);
  }

  private static long bytesOf(List<SortedRun> runs) {
    long bytes = 0;
    for (SortedRun run : runs) {
      bytes += run.bytes();
    }
    return bytes;
  }
}
