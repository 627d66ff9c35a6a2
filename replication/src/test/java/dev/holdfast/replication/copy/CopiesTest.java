package dev.holdfast.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ListShelf;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.LogArchive;
import dev.holdfast.replication.port.MarkFile;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.port.WriteAheadLog;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Recovery;
import dev.holdfast.replication.recovery.Trust;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiesTest {
  private static final long SHARD_BYTES_MAX = Settings.DEFAULTS.unappliedBytesMax();
  private static final Entry ENTRY = new Entry(1, new byte[64 << 10]);

  private final Copies copies =
      new Copies(
          new GroupCommit(stuck(WriteAheadLog.class), stuck(MarkFile.class), 1, () -> 0),
          stuck(Store.class),
          stuck(LogArchive.class),
          Settings.DEFAULTS,
          () -> 0);

  @Test
  void whatFollowersHoldForAStuckStoreIsBoundedForTheWholeNode() {
    List<ReplicaLog> followed = IntStream.range(0, 48).mapToObj(this::open).toList();

    for (ReplicaLog copy : followed) {
      while (!copies.isStoreBehind(copy)) {
        copy.append(ENTRY);
        copy.advanceCommitted(copy.log().end());
        copies.tick();
      }
    }

    assertThat(followed.stream().mapToLong(ReplicaLog::unappliedBytes).sum())
        .isBetween(4 * SHARD_BYTES_MAX, 5 * SHARD_BYTES_MAX);
  }

  @Test
  void thatBoundDoesNotGrowWithTheShards() {
    List<ReplicaLog> followed = IntStream.range(0, 1024).mapToObj(this::open).toList();

    for (ReplicaLog copy : followed) {
      while (!copies.isStoreBehind(copy)) {
        copy.append(ENTRY);
        copy.advanceCommitted(copy.log().end());
        copies.tick();
      }
    }

    assertThat(followed.stream().mapToLong(ReplicaLog::unappliedBytes).sum())
        .isLessThan(6 * SHARD_BYTES_MAX);
  }

  @Test
  void pinnedEntriesOutlastTheBoundOnRetentionButLeaveMemoryAndStopNoWrite() {
    var archive =
        new LogArchive() {
          @Override
          public void write(long block, List<Entry> entries, Consumer<Boolean> done) {
            done.accept(true);
          }

          @Override
          public void read(long block, Consumer<List<Entry>> done) {}

          @Override
          public void delete(long block) {}
        };
    var groupCommit =
        new GroupCommit(stuck(WriteAheadLog.class), stuck(MarkFile.class), 1, () -> 0);
    var node = new Copies(groupCommit, stuck(Store.class), archive, Settings.DEFAULTS, () -> 0);
    ReplicaLog copy = node.open(0, recovered(0), () -> {});
    copy.retained().pinAfter(0);
    long bytesMax = Settings.DEFAULTS.retainedBytesMax();

    while (copy.log().totalWeight() < 3 * bytesMax / 2) {
      assertThat(node.hasRoomForNewWrites(copy)).isTrue();
      assertThat(copy.retainedInMemory()).isLessThanOrEqualTo(SHARD_BYTES_MAX);
      copy.append(ENTRY);
      copy.endApply(copy.log().end());
      node.tick();
    }
    assertThat(copy.log().base()).isEqualTo(LogPoint.ORIGIN);

    copy.retained().pinAfter(RetainedLog.NO_PIN);
    node.tick();
    assertThat(copy.retained().weight(0, copy.log().end())).isLessThan(bytesMax);
  }

  @Test
  void whatWaitsInMemoryForAStuckArchiveIsBoundedForTheWholeNode() {
    List<ReplicaLog> owned = IntStream.range(0, 48).mapToObj(this::open).toList();
    owned.forEach(copy -> copy.retained().pinAfter(0));

    long writtenBytes = owned.stream().mapToLong(copy -> writeWhile(copy, copies::hasRoom)).sum();

    assertThat(writtenBytes).isBetween(4 * SHARD_BYTES_MAX, 6 * SHARD_BYTES_MAX);
  }

  @Test
  void whatIsOwedMayOverdrawAShardsPaceByAReserve() {
    ReplicaLog copy = open(0);
    copy.limitWrites(0);
    assertThat(copies.hasRoomForNewWrites(copy)).isFalse();

    long owedBytes = writeWhile(copy, copies::hasRoom);

    assertThat(owedBytes).isCloseTo(SHARD_BYTES_MAX / 4, within(2L * ENTRY.weight()));
  }

  @Test
  void butThereIsNoReserveForWhatTheStoreHasYetToTake() {
    ReplicaLog copy = open(0);

    while (copies.hasRoomForNewWrites(copy)) {
      copy.append(ENTRY);
      copies.tick();
    }

    assertThat(copies.hasRoom(copy)).isFalse();
  }

  @Test
  void whatFollowersHoldForAStuckLogIsBoundedForTheWholeNode() {
    var log = new SlowLog();
    long[] now = {0};
    var groupCommit = new GroupCommit(log, stuck(MarkFile.class), 1, () -> now[0]);
    var node =
        new Copies(
            groupCommit,
            stuck(Store.class),
            stuck(LogArchive.class),
            Settings.DEFAULTS.withMemory(1 << 20),
            () -> now[0]);

    for (int shard = 0; shard < 160; shard++) {
      ReplicaLog copy = node.open(shard, recovered(0), () -> {});
      if (!node.isStoreBehind(copy)) {
        copy.append(ENTRY);
        copy.write();
        groupCommit.flush();
      }
      now[0] += Settings.TICK_NANOS;
    }

    assertThat(log.end()).isLessThan(2 << 20);
  }

  @Test
  void aStartCopiesItsUndecidedEntriesForwardAWindowAtATime() {
    var log = new SlowLog();
    var groupCommit = new GroupCommit(log, stuck(MarkFile.class), 1, () -> 0);
    var node =
        new Copies(
            groupCommit, stuck(Store.class), stuck(LogArchive.class), Settings.DEFAULTS, () -> 0);
    IntStream.range(0, 3).forEach(shard -> node.open(shard, recovered(200), () -> {}));

    node.start(() -> {});

    long synced = 0;
    for (groupCommit.flush(); !log.syncs.isEmpty(); groupCommit.flush()) {
      assertThat(log.end() - synced).isLessThan(2 * Settings.DEFAULTS.windowBytes());
      synced = log.end();
      log.syncs.remove().run();
    }
    assertThat(groupCommit.entriesWritten()).isEqualTo(600);
  }

  @Test
  void andWritesAShardsVerdictOnlyAfterThem() {
    var log = new SlowLog();
    var groupCommit = new GroupCommit(log, stuck(MarkFile.class), 1, () -> 0);
    var node =
        new Copies(
            groupCommit, stuck(Store.class), stuck(LogArchive.class), Settings.DEFAULTS, () -> 0);
    node.open(0, recovered(10), () -> {});

    node.start(() -> {});

    assertThat(log.records.stream().map(LogRecord::decode))
        .containsOnlyOnce(new LogRecord.TrustChanged(0, Trust.TRUSTED))
        .last()
        .isInstanceOf(LogRecord.TrustChanged.class);
  }

  @ParameterizedTest(name = "{0} entries")
  @ValueSource(ints = {1, 100, 600})
  void aShutShardsShelvedEntriesAreCopiedForwardAWindowAtATime(int entries) {
    var node = new ShelvingNode(entries);

    node.copies.tick();
    node.syncAll();

    assertThat(node.groupCommit.entriesWritten()).isEqualTo(entries);
    assertThat(node.checkpoints).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "truncate", "fold", "drop"})
  void andTheCheckpointIsCalledOffIfThatShardWakesMeanwhile(String change) {
    var node = new ShelvingNode(600);
    node.copies.tick();

    switch (change) {
      case "append" -> node.shut.append(ENTRY);
      case "truncate" -> node.shut.truncateAfter(599);
      case "drop" -> node.copies.drop(node.shut, () -> {});
      default -> {
        node.shut.advanceCommitted(1);
        node.copies.applySoon();
      }
    }
    node.syncAll();
    assertThat(node.checkpoints).isEmpty();

    node.growLog();
    node.copies.tick();
    node.syncAll();
    assertThat(node.checkpoints).hasSize(1);
  }

  /** A node that is due a checkpoint, with one copy whose entries are all shelved. */
  private static final class ShelvingNode {
    final SlowLog log = new SlowLog();
    final GroupCommit groupCommit = new GroupCommit(log, stuck(MarkFile.class), 1, () -> 0);
    final List<Object> checkpoints = new ArrayList<>();
    final Copies copies;
    final ReplicaLog shut;
    private long synced;

    ShelvingNode(int entries) {
      InvocationHandler notingCheckpoints =
          (_, method, arguments) -> {
            if (method.getName().equals("checkpoint")) {
              checkpoints.add(arguments[0]);
            }
            return null;
          };
      var store =
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(), new Class<?>[] {Store.class}, notingCheckpoints);
      copies =
          new Copies(
              groupCommit,
              store,
              stuck(LogArchive.class),
              Settings.DEFAULTS.withMemory(4 << 20),
              () -> 0);
      Recovery.Recovered recovered = recovered(entries);
      recovered.log().shelve(new ListShelf(0));
      shut = copies.open(0, recovered, () -> {});
      growLog();
    }

    void growLog() {
      log.end += Settings.DEFAULTS.checkpointBytes();
      synced = log.end;
    }

    void syncAll() {
      for (groupCommit.flush(); !log.syncs.isEmpty(); groupCommit.flush()) {
        assertThat(log.end() - synced).isLessThan(Settings.DEFAULTS.windowBytes() * 5 / 4);
        synced = log.end();
        log.syncs.remove().run();
      }
    }
  }

  private static Recovery.Recovered recovered(int entries) {
    var log = new ShardLog(LogPoint.ORIGIN);
    IntStream.range(0, entries).forEach(_ -> log.append(ENTRY));
    return new Recovery.Recovered(log, Trust.TRUSTED);
  }

  /** A log whose syncs end when the test says. */
  private static final class SlowLog implements WriteAheadLog {
    final ArrayDeque<Runnable> syncs = new ArrayDeque<>();
    final List<byte[]> records = new ArrayList<>();
    private long end;

    @Override
    public void append(byte[] record) {
      records.add(record);
      end += record.length;
    }

    @Override
    public long end() {
      return end;
    }

    @Override
    public void sync(Runnable synced) {
      syncs.add(synced);
    }

    @Override
    public void trim(long offset) {}
  }

  /** Returns how much was written. The store takes each entry at once. */
  private long writeWhile(ReplicaLog copy, Predicate<ReplicaLog> hasRoom) {
    long bytes = 0;
    for (; hasRoom.test(copy) && bytes < 8 * SHARD_BYTES_MAX; bytes += ENTRY.weight()) {
      copy.append(ENTRY);
      copy.endApply(copy.log().end());
      copies.tick();
    }
    return bytes;
  }

  private ReplicaLog open(int shard) {
    return copies.open(shard, recovered(0), () -> {});
  }

  /** A port that takes every call and never finishes one. */
  private static <T> T stuck(Class<T> port) {
    return port.cast(
        Proxy.newProxyInstance(
            port.getClassLoader(),
            new Class<?>[] {port},
            (_, method, _) -> {
              long answer = method.getName().equals("roomBytes") ? Long.MAX_VALUE : 0;
              return method.getReturnType() == long.class ? answer : null;
            }));
  }
}
