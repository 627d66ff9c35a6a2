package dev.holdfast.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.LogArchive;
import dev.holdfast.replication.port.MarkFile;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.WriteAheadLog;
import dev.holdfast.replication.recovery.Recovery;
import dev.holdfast.replication.recovery.Trust;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final long SHARD_BYTES_MAX = Settings.DEFAULTS.unfoldedBytesMax();
  private static final long RETAINED_BYTES_MAX = Settings.DEFAULTS.retainedBytesMax();
  private static final Entry ENTRY = new Entry(1, new byte[64 << 10]);

  private final List<Runnable> archiveWrites = new ArrayList<>();
  private final Set<Long> blocks = new HashSet<>();
  private final Copies copies =
      new Copies(
          new Ledger(stuck(WriteAheadLog.class), stuck(MarkFile.class), 1, () -> 0, () -> () -> {}),
          stuck(Store.class),
          new Archive(),
          Settings.DEFAULTS,
          () -> 0);

  @Test
  void whatFollowersHoldForAStuckStoreIsBoundedForTheWholeNode() {
    List<Copy> followed = IntStream.range(0, 48).mapToObj(this::open).toList();

    for (Copy copy : followed) {
      while (!copies.isStoreBehind(copy)) {
        copy.append(ENTRY);
        copy.advanceDurable(copy.log().end());
        copies.tick();
      }
    }

    assertThat(followed.stream().mapToLong(Copy::unfoldedBytes).sum())
        .isBetween(4 * SHARD_BYTES_MAX, 5 * SHARD_BYTES_MAX);
  }

  @Test
  void entriesForReplicasThatAreAwayLeaveTheHeapAndAreBoundedOnDisk() {
    List<Copy> owned = IntStream.range(0, 48).mapToObj(this::open).toList();
    for (long bytes = 0; bytes < 3 * RETAINED_BYTES_MAX; bytes += ENTRY.weight()) {
      write(owned.get(bytes % 3 == 0 ? (int) (bytes / ENTRY.weight() % 48) : 0));
      finishArchiveWrites();

      assertThat(owned.stream().mapToLong(Copy::retainedInMemory).sum())
          .isLessThanOrEqualTo(Settings.DEFAULTS.windowBytes());
    }

    assertThat(owned.stream().mapToLong(CopiesTest::retainedBytes).sum())
        .isBetween(RETAINED_BYTES_MAX / 2, RETAINED_BYTES_MAX);
    owned.forEach(copy -> copy.retained().retainAfter(copy.folded()));
    copies.tick();
    assertThat(blocks).isEmpty();
  }

  @Test
  void pinnedEntriesOutlastTheBoundOnRetentionAndCostOtherShardsNothing() {
    Copy copy = open(0);
    Copy other = open(1);
    write(other);
    copy.retained().pinAfter(0);
    while (copy.log().totalWeight() < 2 * RETAINED_BYTES_MAX) {
      write(copy);
      finishArchiveWrites();
    }

    assertThat(copy.log().base()).isEqualTo(LogPoint.ORIGIN);
    assertThat(other.log().base()).isEqualTo(LogPoint.ORIGIN);
    assertThat(copy.retainedInMemory()).isLessThanOrEqualTo(Settings.DEFAULTS.windowBytes());
    assertThat(copies.hasRoom(copy)).isTrue();

    copy.retained().pinAfter(RetainedLog.NO_PIN);
    copies.tick();
    copies.tick();

    assertThat(retainedBytes(copy)).isLessThan(RETAINED_BYTES_MAX);
  }

  @Test
  void aStuckArchiveTakesTheRoomForWritesAndNotTheHeap() {
    Copy copy = open(0);
    while (copies.hasRoom(copy) && copy.retainedInMemory() < 2 * SHARD_BYTES_MAX) {
      write(copy);
    }

    assertThat(copy.retainedInMemory())
        .isBetween(SHARD_BYTES_MAX, SHARD_BYTES_MAX + ENTRY.weight());
    finishArchiveWrites();
    copies.tick();
    assertThat(copies.hasRoom(copy)).isTrue();
  }

  private void write(Copy copy) {
    copy.append(ENTRY);
    copy.endFold(copy.log().end());
    copies.tick();
  }

  private void finishArchiveWrites() {
    archiveWrites.forEach(Runnable::run);
    archiveWrites.clear();
  }

  private static long retainedBytes(Copy copy) {
    return copy.retained().weight(copy.log().base().position(), copy.folded());
  }

  private Copy open(int shard) {
    var empty = new Recovery.Recovered(new ShardLog(LogPoint.ORIGIN), Trust.TRUSTED);
    return copies.open(shard, empty, () -> {});
  }

  /** Keeps only its blocks' numbers, and finishes writes when it is told to. */
  private final class Archive implements LogArchive {
    @Override
    public void write(long block, List<Entry> entries, Runnable done) {
      blocks.add(block);
      archiveWrites.add(done);
    }

    @Override
    public void read(long block, Consumer<List<Entry>> done) {
      throw new AssertionError("no replica comes back here");
    }

    @Override
    public void delete(long block) {
      assertThat(blocks.remove(block)).isTrue();
    }
  }

  /** A port that takes every call and never finishes one. */
  private static <T> T stuck(Class<T> port) {
    return port.cast(
        Proxy.newProxyInstance(
            port.getClassLoader(),
            new Class<?>[] {port},
            (_, method, _) -> method.getReturnType() == long.class ? 0L : null));
  }
}
