package dev.holdfast.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.MarkFile;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.WriteAheadLog;
import dev.holdfast.replication.recovery.Recovery;
import dev.holdfast.replication.recovery.Trust;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final long SHARD_BYTES_MAX = Settings.DEFAULTS.unfoldedBytesMax();
  private static final Entry ENTRY = new Entry(1, new byte[64 << 10]);

  private final Copies copies =
      new Copies(
          new Ledger(stuck(WriteAheadLog.class), stuck(MarkFile.class), 1, () -> 0),
          stuck(Store.class),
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
  void pinnedEntriesOutlastTheBoundOnRetentionAndTakeTheRoomForWritesInstead() {
    Copy copy = open(0);
    copy.pinAfter(0);
    long bytesMax = Settings.DEFAULTS.retainedBytesMax();
    while (copies.hasRoom(copy) && copy.retainedBytes() < 2 * bytesMax) {
      copy.append(ENTRY);
      copy.endFold(copy.log().end());
      copies.tick();
    }
    assertThat(copy.log().base()).isEqualTo(LogPoint.ORIGIN);
    assertThat(copy.retainedBytes()).isBetween(bytesMax, bytesMax + ENTRY.weight());

    copy.pinAfter(Copy.NO_PIN);
    copies.tick();
    assertThat(copy.retainedBytes()).isLessThan(bytesMax);
    assertThat(copies.hasRoom(copy)).isTrue();
  }

  private Copy open(int shard) {
    var empty = new Recovery.Recovered(new ShardLog(LogPoint.ORIGIN), Trust.TRUSTED);
    return copies.open(shard, empty, () -> {});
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
