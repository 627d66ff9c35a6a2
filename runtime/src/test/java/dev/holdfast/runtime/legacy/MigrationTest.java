package dev.holdfast.runtime.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.node.shard.Stage;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.FormerRows;
import dev.holdfast.runtime.rig.HandLog;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Converts a shard that takes several entries. {@code StoredFormatTest} has each kind of row. */
class MigrationTest {
  private static final Key FORMER_OBJECTS = new Key(new byte[] {1});
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final int ITEMS = 2_000;
  private static final String ITEM = "i".repeat(1_000);

  private final Rig rig = new Rig();

  @BeforeEach
  void storeObjectsInTheFormerLayout() {
    for (String id : IDS) {
      rig.turn(
          id, it -> LongStream.range(0, ITEMS).forEach(_ -> it.items.put(it.count.next(), ITEM)));
    }
    rig.log.fence();
    IDS.forEach(id -> rig.store.revertToFirstFormat(new ObjectAddress("thing", id)));
  }

  @Test
  void ownersThatEachDieAfterOneEntryFinishItBetweenThem() {
    int owners = 0;
    for (; rig.store.count(FORMER_OBJECTS) > 0; owners++) {
      rig.beginTakeOver(owners % 2 == 0 ? rig.b : rig.a);
      rig.log.syncs = false;
      rig.settle();
      rig.log.syncThrough(1);
      // The next entry is logged, and lost with its owner.
      rig.settle();
      rig.log.fence();
    }
    rig.takeOver(rig.b);

    assertThat(owners).isBetween(6, 12);
    assertAllIsThere();
  }

  @Test
  void aRequestWaitsUntilTheShardIsConverted() {
    rig.beginTakeOver(rig.b);
    rig.log.syncs = false;
    Rig.Answer answer = rig.b.send(rig.get("c", it -> it.count.get()));
    rig.passMillis(100);
    assertThat(answer.status).isZero();

    rig.log.syncs = true;
    rig.passMillis(100);
    assertThat(answer.body).isEqualTo("" + ITEMS);
  }

  @Test
  void aConvertedShardsNextOwnerLogsNothingToOpenIt() {
    rig.takeOver(rig.b);
    rig.takeOver(rig.a);

    assertThat(rig.log.length()).isZero();
    assertAllIsThere();
  }

  @Test
  void nothingIsConvertedWhileTheDisksAreShortOfRoom() {
    rig.b.shards.refuseWritesIn(Set.of(0));
    rig.takeOver(rig.b);
    assertThat(rig.log.length()).isZero();

    assertThat(rig.b.shards.stageOf(0)).isEqualTo(Stage.AWAITING_DISK);
    rig.b.shards.refuseWritesIn(Set.of());
    rig.settle();
    assertAllIsThere();
  }

  @Test
  void norWhileTheLogHasNone() {
    rig.beginTakeOver(rig.b);
    rig.log.room = false;
    rig.passMillis(100);
    assertThat(rig.log.length()).isZero();
    assertThat(rig.b.shards.stageOf(0)).isEqualTo(Stage.CONVERTING);

    rig.log.room = true;
    rig.passMillis(100);

    assertThat(rig.b.shards.stageOf(0)).isEqualTo(Stage.OPEN);
    assertAllIsThere();
  }

  @Test
  void onlyAFewOfANodesShardsHoldAnEntryAtOnce() {
    List<HandLog> logs = ownManyFormerShards();

    rig.passMillis(100);
    assertThat(logs).filteredOn(log -> log.length() > 0).hasSize(Migrations.AT_ONCE_MAX);

    logs.removeFirst().fence();
    rig.passMillis(100);
    assertThat(logs).filteredOn(log -> log.length() > 0).hasSize(Migrations.AT_ONCE_MAX);
  }

  @Test
  void shardsThatHaveLostTheirMajorityMakeWayAndNoMoreSuchTakeMemory() {
    List<HandLog> logs = ownManyFormerShards();
    rig.passMillis(100);

    logs.stream().filter(log -> log.length() > 0).forEach(log -> log.standsStill = true);
    rig.passMillis(100);
    logs.getLast().confirmRoundsSoFar();
    rig.passMillis(100);

    assertThat(logs.getLast().length()).isOne();
    assertThat(logs).filteredOn(log -> log.length() > 0).hasSize(Migrations.AT_ONCE_MAX + 1);
  }

  @Test
  void aRowThatFilledAFormerEntryFitsTheEntriesOfItsConversion() {
    var object = new ObjectAddress("thing", "large");
    String name = "k".repeat(1_000);
    var value = new byte[Ownership.ENTRY_BYTES_MAX - 1_100];
    rig.store.put(FORMER_OBJECTS.address(object).tag('m').name("m").text(name).bytes(), value);

    rig.beginTakeOver(rig.b);
    rig.log.onAppend =
        () ->
            assertThat(rig.log.length() == 0 ? 0 : rig.log.bytesOfLastEntry())
                .isLessThanOrEqualTo(Ownership.ENTRY_BYTES_MAX);
    rig.settle();
    rig.log.onAppend.run();

    Key converted = Layout.qualify(object, Layout.MAPS.name("m").text(name));
    assertThat(rig.store.get(0, converted.bytes())).hasSameSizeAs(value);
    assertThat(rig.store.count(FORMER_OBJECTS)).isZero();
  }

  private List<HandLog> ownManyFormerShards() {
    var logs = new ArrayList<HandLog>();
    var store = rig.storeOfOtherShards();
    Changes.read(FormerRows.timer("x", "expiry", Long.MAX_VALUE / 2, 0), store);
    for (int shard = 1; shard <= 100; shard++) {
      var record =
          ShardMetadata.initial(shard, List.of(rig.b.self.replica())).claimedBy(rig.b.self);
      logs.add(new HandLog(record, store, rig.fates, rig.b.shards));
    }
    return logs;
  }

  private void assertAllIsThere() {
    assertThat(rig.store.count(Layout.DIRECTORY)).isEqualTo(IDS.size());
    for (String id : IDS) {
      assertThat(rig.owner().send(rig.get(id, MigrationTest::isWhole)).body).isEqualTo("true");
    }
  }

  private static boolean isWhole(Thing thing) {
    return thing.count.get() == ITEMS
        && LongStream.rangeClosed(1, ITEMS)
            .allMatch(n -> thing.items.get(n).orElse("").equals(ITEM));
  }
}
