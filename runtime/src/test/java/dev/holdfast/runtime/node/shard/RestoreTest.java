package dev.holdfast.runtime.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.FormerRows;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard of a cluster that was made for a backup, before and after accepted losses (D4). */
class RestoreTest implements RestoreRegistry {
  private static final Key ROWS_OF_Y =
      Layout.qualify(new ObjectAddress("thing", "y"), Layout.STATE);

  private final Rig rig = new Rig();
  private final List<byte[]> chunks = new ArrayList<>();
  private Optional<Origin> registered = Optional.empty();

  @BeforeEach
  void backUpAnOldClusterAndMakeANewOne() {
    var old = new Rig();
    for (int takeovers = 0; takeovers < 20; takeovers++) {
      old.takeOver(old.b);
    }
    // All rigs make up the same keys, so this goes through a node that the new one does not use.
    old.restartOutsider();
    old.outsider.send(
        old.post(
            "x",
            thing -> {
              thing.notes.send("y", "backed up");
              return "sent";
            }));
    old.store.scan(
        0,
        Layout.HEAD.bytes(),
        Layout.END.bytes(),
        (key, value) -> chunks.add(new Changes().put(key, value).toBytes()));

    rig.a.shards.requireRestore(this);
    rig.b.shards.requireRestore(this);
    rig.takeOver(rig.b);
  }

  @Test
  void newMessagesAreNumberedAboveThoseOfTheOldCluster() {
    restore(rig, "cluster");
    rig.turn("x", thing -> thing.notes.send("y", "new"));

    assertThat(rig.diary("y")).containsExactly("backed up", "new");
  }

  @Test
  void aRestoredShardThatLosesEveryCopyReopensEmpty() {
    Runnable empty = rig.store.savepoint(Layout.HEAD, Layout.STATE, Layout.DIRECTORY);
    restore(rig, "cluster");

    acceptLoss(empty);

    assertThat(rig.owner().shards.sealed()).isEmpty();
    assertThat(rig.owner().shards.emptied()).containsExactly(0);
    assertThat(rig.diary("y")).isEmpty();
  }

  @Test
  void itsMessagesAreStillNumberedAboveThoseOfTheOldCluster() {
    Runnable empty = rig.store.savepoint(Layout.HEAD, Layout.STATE, Layout.DIRECTORY);
    restore(rig, "cluster");
    Runnable receiverElsewhere = rig.store.savepoint(ROWS_OF_Y);
    acceptLoss(empty);
    rig.log.fence();
    receiverElsewhere.run();
    rig.takeOver(rig.a);

    rig.turn("x", thing -> thing.notes.send("y", "new"));

    assertThat(rig.diary("y")).containsExactly("backed up", "new");
  }

  @Test
  void aRestoredShardThatGoesBackToHalfItsDataServesNoneOfIt() {
    load(rig, chunks.size() - 1);
    rig.settle();
    assertThat(rig.store.count(ROWS_OF_Y)).isPositive();
    Runnable halfLoaded = rig.store.savepoint(Layout.HEAD, Layout.STATE, Layout.DIRECTORY);
    restore(rig, "cluster");

    acceptLoss(halfLoaded);

    assertThat(rig.owner().shards.emptied()).containsExactly(0);
    assertThat(rig.store.count(ROWS_OF_Y)).isZero();
  }

  @Test
  void aShardThatIsLostBeforeItsRestoreEndsStillWaitsForTheBackup() {
    Runnable empty = rig.store.savepoint(Layout.HEAD, Layout.STATE, Layout.DIRECTORY);
    load(rig, 1);
    rig.settle();

    acceptLoss(empty);
    assertThat(rig.owner().shards.served()).isEmpty();

    restore(rig, "cluster");
    assertThat(rig.owner().shards.emptied()).isEmpty();
    assertThat(rig.diary("y")).containsExactly("backed up");
  }

  @Test
  void aRestoreThatGoesOnAfterItsChunksWereLostCannotOpenTheShard() {
    Runnable empty = rig.store.savepoint(Layout.HEAD, Layout.STATE, Layout.DIRECTORY);
    load(rig, 1);
    rig.settle();
    acceptLoss(empty);

    SealedShard shard = rig.owner().shards.sealed().get(0);
    assertThatThrownBy(() -> shard.load(1, chunks.get(1))).hasMessageContaining("earlier one");
    assertThatThrownBy(() -> shard.finish(1, origin("cluster")))
        .hasMessageContaining("without all");
    rig.settle();
    assertThat(rig.owner().shards.served()).isEmpty();

    restore(rig, "cluster");
    assertThat(rig.diary("y")).containsExactly("backed up");
  }

  @Test
  void anOldBackupThatChangesHandsIsConvertedOnlyOnceItIsWhole() {
    chunks.clear();
    chunks.add(FormerRows.timer("x", "expiry", rig.wallMillis() + 1_000, 0));
    load(rig, 1);
    rig.settle();

    rig.takeOver(rig.a);
    assertThat(rig.store.countWork()).isZero();
    restore(rig, "cluster");
    rig.passMillis(2_000);

    assertThat(rig.diary("x")).containsExactly("expiry");
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aShardThatIsSentAgainKeepsNothingOfTheEarlierAttempt() {
    Key stray = Layout.listingOf(new ObjectAddress("thing", "stray"));
    rig.store.put(stray.bytes(), new byte[0]);

    restore(rig, "cluster");

    assertThat(rig.store.count(stray)).isZero();
    assertThat(rig.diary("y")).containsExactly("backed up");
  }

  @Test
  void eachRestoreAndEachLossBeginsATimelineAndATakeoverDoesNot() {
    var second = new Rig();
    var timelines = new ArrayList<>(List.of(timelineOf(second)));
    second.acceptLoss(second.a);
    timelines.add(timelineOf(second));
    second = new Rig();
    second.b.shards.requireRestore(this);
    second.takeOver(second.b);
    restore(second, "other");
    timelines.add(timelineOf(second));
    restore(rig, "cluster");
    timelines.add(timelineOf(rig));
    for (int losses = 0; losses < 2; losses++) {
      rig.acceptLoss(rig.a);
      timelines.add(timelineOf(rig));
    }
    rig.takeOver(rig.b);

    assertThat(timelines).startsWith("").endsWith(timelineOf(rig)).doesNotHaveDuplicates();
  }

  private void restore(Rig into, String cluster) {
    load(into, chunks.size()).finish(chunks.size(), origin(cluster));
    into.settle();
  }

  private SealedShard load(Rig into, int count) {
    SealedShard shard = into.owner().shards.sealed().get(0);
    for (int chunk = 0; chunk < count; chunk++) {
      shard.load(chunk, chunks.get(chunk));
    }
    return shard;
  }

  private Origin origin(String cluster) {
    return new Origin(backup(), cluster, 21, 0);
  }

  private void acceptLoss(Runnable savepoint) {
    rig.log.fence();
    savepoint.run();
    rig.acceptLoss(rig.a);
  }

  private static String timelineOf(Rig rig) {
    var timeline = new StringBuilder();
    rig.turn("x", thing -> timeline.append(thing.self.timeline()));
    return timeline.toString();
  }

  @Override
  public String backup() {
    return "monday";
  }

  @Override
  public void save(int shard, Origin origin) {
    registered = registered.or(() -> Optional.of(origin));
  }

  @Override
  public void find(int shard, Consumer<Optional<Origin>> done) {
    done.accept(registered);
  }
}
