package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.placement.Copysets;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Rollback;
import dev.holdfast.replication.recovery.RunNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JoiningTest extends CoordinatorFixture {
  @Test
  void nodesWaitForTheSettingsAndThenForEachOther() throws Exception {
    var first = meanwhile(() -> join("a"));
    var second = meanwhile(() -> join("b"));
    initialise(8, 3);
    staysUndone(first);

    TestNode third = join("c");

    for (TestNode node : List.of(first.get(), second.get(), third)) {
      assertThat(node.registration.self().run()).isEqualTo(1);
      assertThat(node.registration.previousRun()).isZero();
      assertThat(node.registration.records()).hasSize(8);
      assertThat(node.registration.roster().members()).hasSize(3);
    }
  }

  @Test
  void settingsAreWrittenOnce() throws Exception {
    ClusterSettings made = initialise(8, 3);

    assertThat(initialise(8, 3)).isEqualTo(made);
    assertThatIOException().isThrownBy(() -> initialise(9, 3)).withMessageContaining("8 shards");
  }

  @Test
  void aChrootThatIsNotThereYetIsMadeAndHoldsAClusterOfItsOwn() throws Exception {
    initialise(8, 3);
    String servers = ensemble.connectString() + "/tenants/restored";
    var joining = meanwhile(() -> joinAll(servers, 3));

    Founding.initialise(servers, Security.OFF, ClusterSettings.ofNewCluster(5, 3, 3));

    assertThat(joining.get().getFirst().registration.records()).hasSize(5);
  }

  @ParameterizedTest
  @EnumSource
  void placingThatIsCutShortIsFinished(Relay.Loss loss) throws Exception {
    initialise(1_000, 5);
    relay.lose(loss, "/shards/500");

    TestNode node = joinAll(relay.connectString(), 5).getFirst();

    assertThat(relay.sprungTraps).hasValue(1);
    List<ShardMetadata> placed = Copysets.place(node.roster.members().values(), 1_000, 3);
    assertThat(node.registration.records())
        .isEqualTo(placed.stream().filter(r -> r.members().contains(node.id())).toList());
  }

  @ParameterizedTest
  @EnumSource
  void aStartCountsAsOneRunEvenIfItsOutcomeIsUnknown(Relay.Loss loss) throws Exception {
    form(8, 3).getFirst().close();
    relay.lose(loss, "/nodes/n0");

    TestNode again = join(relay.connectString(), "n0");

    assertThat(relay.sprungTraps).hasValue(1);
    assertThat(again.registration.self().run()).isEqualTo(2);
    assertThat(again.registration.previousRun()).isEqualTo(1);
  }

  @Test
  void aDiskNotesTheRunThatIsCountedThoughAKilledRunsRegistrationLandsFirst() throws Exception {
    form(8, 3).getFirst().close();
    Applicant applicant = TestNode.applicant("n0", 1, Set.of());
    var noted = new ArrayList<Long>();
    LongConsumer note =
        run -> {
          if (noted.isEmpty()) {
            assertThatCode(() -> join(ensemble.connectString(), applicant).close())
                .doesNotThrowAnyException();
          }
          noted.add(run);
        };

    try (var coordinator =
        ZooKeeperCoordinator.connect(ensemble.connectString(), Security.OFF, Runnable::run)) {
      Peer self = coordinator.join(applicant, note).self();

      // The run dies here, before its first checkpoint.
      var disk = new RunNote(applicant.disk(), noted.getLast());
      assertThat(noted).startsWith(2L).endsWith(self.run());
      assertThat(self.run()).isEqualTo(3);
      assertThat(disk.showsRollback(FoundDisk.empty(), Optional.of(self), Optional.empty()))
          .isFalse();
    }
  }

  @Test
  void aMarkProvesADiskUntilSomeRunBeginsWithoutIt() throws Exception {
    form(8, 3).getFirst().close();

    assertThat(markedRunAtAStartUnder(1)).isEqualTo(1);
    assertThat(markedRunAtAStartUnder(1)).isEqualTo(1);
    assertThat(markedRunAtAStartUnder(0)).isZero();
    assertThat(markedRunAtAStartUnder(1)).isZero();
    assertThat(markedRunAtAStartUnder(1)).isZero();
    assertThat(markedRunAtAStartUnder(6)).isEqualTo(6);
  }

  @Test
  void aStartingNodeReadsTheShardsThatItIsAMemberOfAndThoseThatItHolds() throws Exception {
    TestNode owner = form(8, 3).getFirst();
    TestNode spare = join("spare");
    assertThat(spare.registration.records()).isEmpty();
    ShardMetadata record = owner.firstRecord();
    var plan =
        List.of(
            record.voters().get(0), record.voters().get(1), spare.registration.self().replica());
    String leaver = record.members().get(2).name();

    ShardMetadata planned = owner.compareAndSet(record.planning(plan)).get();
    assertThat(join("spare").registration.records()).containsExactly(planned);

    ShardMetadata settled =
        owner.compareAndSet(owner.compareAndSet(planned.joint()).get().settled()).get();
    assertThat(join(leaver).registration.records()).hasSize(7).doesNotContain(settled);
    var holding = TestNode.applicant(leaver, 2, Set.of(record.shard()));
    assertThat(join(ensemble.connectString(), holding).registration.records()).contains(settled);
  }

  @Test
  void aSecondProcessIsRefusedWhileTheFirstHasItsSession() throws Exception {
    TestNode first = form(8, 3).getFirst();
    eventually().until(() -> first.coordinator.directory().hasSession(first.id()));

    assertThatThrownBy(() -> join(ensemble.connectString(), TestNode.onAnotherDisk("n0")))
        .isInstanceOf(JoinRefusedException.class)
        .hasMessageContaining("another process, at n0.example:7000");

    first.close();
    assertThat(join("n0").registration.self().run()).as("the refusal cost no run").isEqualTo(2);
  }

  @Test
  void aNewDiskIsAdmittedOnceTheLastRunsSessionHasEnded() throws Exception {
    TestNode first = form(8, 3).getFirst();
    eventually().until(() -> first.coordinator.directory().hasSession(first.id()));
    var second = meanwhile(() -> join(ensemble.connectString(), TestNode.onAnotherDisk("n0")));
    staysUndone(second);

    first.close();

    assertThat(second.get().registration.self().run()).isEqualTo(2);
  }

  @Test
  void aRunIsToldWhenALaterOneHasTakenItsName() throws Exception {
    List<TestNode> nodes = form(8, 3);
    var displaced = new CopyOnWriteArrayList<NodeId>();
    nodes.forEach(node -> node.coordinator.onDisplaced(() -> displaced.add(node.id())));
    nodes.getFirst().coordinator.setState(nodes.getLast().id(), Member.State.DRAINING).get();

    join("n0").close();

    eventually().until(() -> !displaced.isEmpty());
    assertThat(displaced).containsExactly(new NodeId("n0"));
  }

  @Test
  void ofTwoDrainsAtOnceOnlyOneIsAcceptedIfBothWouldLeaveTooFewNodes() throws Exception {
    List<TestNode> nodes = form(8, 4);
    List<NodeId> up = nodes.stream().map(TestNode::id).toList();

    for (int round = 0; round < 20; round++) {
      var first = nodes.get(0).coordinator.drain(up.get(2), up);
      var second = nodes.get(1).coordinator.drain(up.get(3), up);

      assertThat(List.of(first.get().state(), second.get().state()))
          .containsExactlyInAnyOrder(Member.State.ACTIVE, Member.State.DRAINING);
      assertThat(nodes.get(1).coordinator.drain(up.get(2), up).get().state())
          .isEqualTo(first.get().state());
      for (NodeId node : up.subList(2, 4)) {
        nodes.get(0).coordinator.setState(node, Member.State.ACTIVE).get();
      }
    }
  }

  @Test
  void aBarredNodeIsRefusedForGood() throws Exception {
    TestNode operator = form(8, 3).getFirst();
    var lost = new NodeId("n2");

    operator.coordinator.setState(lost, Member.State.BARRED).get();
    operator.coordinator.setState(lost, Member.State.ACTIVE).get();

    assertThatThrownBy(() -> join("n2"))
        .isInstanceOf(JoinRefusedException.class)
        .hasMessageContaining("declared lost");
    eventually().until(() -> operator.roster.isBarred(lost));
  }

  @Test
  void aBarredNameIsNotFreeWhileAShardCountsOnIt() throws Exception {
    form(8, 3).getFirst().coordinator.setState(new NodeId("n2"), Member.State.BARRED).get();

    assertThatThrownBy(() -> join(ensemble.connectString(), TestNode.onAnotherDisk("n2")))
        .hasMessageContaining("declared lost");
  }

  @Test
  void aBarredNameThatHoldsNothingIsFreeForAnEmptyDiskButNotForItsOldOne() throws Exception {
    TestNode operator = form(8, 3).getFirst();
    var spare = new NodeId("spare");
    join("spare").close();
    operator.coordinator.setState(spare, Member.State.BARRED).get();
    eventually().until(() -> operator.roster.isBarred(spare));

    assertThatThrownBy(() -> join("spare")).hasMessageContaining("declared lost");
    TestNode successor = join(ensemble.connectString(), TestNode.onAnotherDisk("spare"));

    assertThat(successor.registration.roster().isBarred(spare)).isFalse();
    eventually().until(() -> !operator.roster.isBarred(spare));
  }

  @Test
  void aNodeRefusesACoordinatorThatHasForgottenItsLastRun() throws Exception {
    form(8, 3);

    assertThatThrownBy(() -> join(ensemble.connectString(), TestNode.applicant("n0", 2, Set.of())))
        .isInstanceOf(JoinRefusedException.class)
        .hasMessageContaining("out of date");
    assertThatThrownBy(() -> join("n1")).hasMessageContaining("runs of node n0");
  }

  @Test
  void aDiskWithANewerRecordOfTheSameEpochStopsEveryNode() throws Exception {
    TestNode running = form(1, 3).getFirst();
    var stopped = new CompletableFuture<Rollback>();
    running.coordinator.onRollback(stopped::complete);
    ShardMetadata held = running.claim(running.firstRecord()).get();
    join(ensemble.connectString(), TestNode.applicant("n1", 1, Set.of(), held));
    assertThat(stopped).isNotDone();

    var knowsMore = TestNode.applicant("n2", 1, Set.of(), held.planning(List.of()));

    assertThatThrownBy(() -> join(ensemble.connectString(), knowsMore))
        .isInstanceOf(JoinRefusedException.class)
        .hasMessageContaining("rebuild-coordinator");
    assertThat(stopped.get().evidence()).contains("n2 has seen epoch 1, version 2");
    assertThatThrownBy(() -> join("n1")).hasMessageContaining("n2 has seen");
  }

  @Test
  void aNodeIsNewUntilItsLatestRunHasConfirmedItsStart() throws Exception {
    TestNode first = form(1, 3).getFirst();
    var superseded = new CompletableFuture<Boolean>();
    TestNode second = join("n0");
    first.coordinator.confirmStart(() -> superseded.complete(true));
    TestNode third = join("n0");
    assertThat(List.of(first, second, third)).allMatch(node -> node.registration.isNew());

    var confirmed = new CompletableFuture<Boolean>();
    third.coordinator.confirmStart(() -> confirmed.complete(true));
    confirmed.get();

    assertThat(join("n0").registration.isNew()).isFalse();
    assertThat(superseded).isNotDone();
  }

  /** The publisher watches all that lies there, and fails on a name that is no node's. */
  @Test
  void aNewNodePutsNothingButItsRegistrationAmongTheNodes() throws Exception {
    String nodes = new ZooKeeperLayout(form(1, 3).getFirst().coordinator.settings()).nodes();

    try (var connection = new EnsembleConnection(ensemble.connectString(), Security.OFF)) {
      List<String> all = connection.retry(it -> ZKUtil.listSubTreeBFS(it.zooKeeper(), nodes));

      assertThat(all).containsExactlyInAnyOrder(nodes, nodes + "/n0", nodes + "/n1", nodes + "/n2");
    }
  }

  @Test
  void aRunningNodeNoticesACoordinatorThatComesBackOld() throws Exception {
    TestNode running = form(1, 3).getFirst();
    var stopped = new CompletableFuture<Rollback>();
    running.coordinator.onRollback(stopped::complete);
    ensemble.backUp(1);
    running.claim(running.firstRecord()).get();

    rollBack();

    assertThat(stopped.get().evidence()).contains("has seen epoch 1, version 1");
  }

  @Test
  void aStartingNodeNoticesASecondHistoryThatHasOvertakenItsOwn() throws Exception {
    List<TestNode> founders = form(1, 3);
    ShardMetadata first = founders.getFirst().firstRecord();
    String servers = ensemble.connectString();
    var receipt = new AtomicLong();
    ShardMetadata seen;
    try (var witness = new TestNode(servers, TestNode.applicant("n0", 1, Set.of()), receipt)) {
      ensemble.backUp(1);
      seen = witness.claim(first).get();
      noteProgress(witness, receipt);
    }

    rollBack();
    TestNode other = founders.getLast();
    other.claim(other.claim(first).get()).get();

    Applicant again = TestNode.applicant("n0", 2, Set.of(0), seen);
    assertThatThrownBy(() -> new TestNode(servers, again, receipt))
        .hasMessageContaining("may be two histories");
    assertThatThrownBy(() -> join("n1")).hasMessageContaining("may be two histories");
  }

  @Test
  void soDoesOneThatHasSavedThatHistorysRecordOnAPeersWord() throws Exception {
    List<TestNode> founders = form(1, 3);
    String servers = ensemble.connectString();
    var receipt = new AtomicLong();
    try (var witness = new TestNode(servers, TestNode.applicant("n0", 1, Set.of()), receipt)) {
      ensemble.backUp(1);
      noteProgress(witness, receipt);
    }

    rollBack();
    ShardMetadata heard = founders.getLast().claim(founders.getFirst().firstRecord()).get();

    Applicant usual = TestNode.applicant("n0", 2, Set.of(0));
    var again =
        new Applicant(
            usual.node(),
            "z",
            "m",
            1,
            usual.disk(),
            2,
            0,
            usual.addresses(),
            Set.of(0),
            List.of(heard),
            Set.of(0),
            List.of());
    assertThatThrownBy(() -> new TestNode(servers, again, receipt))
        .hasMessageContaining("copy holds nothing");
  }

  /**
   * The witness does not watch for a rollback, so each of its other ways must notice for itself.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasCutOffAndItTakesNoRecordOfThatHistory(boolean isBusy) throws Exception {
    List<TestNode> founders = form(1, 3);
    ShardMetadata first = founders.getFirst().firstRecord();
    var receipt = new AtomicLong();
    Applicant applicant = TestNode.applicant("n0", 1, Set.of());
    try (var witness = new TestNode(relay.connectString(), applicant, receipt)) {
      ensemble.backUp(1);
      ShardMetadata seen = witness.claim(first).get();
      noteProgress(witness, receipt);
      eventually().until(() -> seen.equals(witness.map.get(0)));
      relay.cut(true);
      rollBack();
      TestNode other = founders.getLast();
      other.claim(other.claim(first).get()).get();
      var stopped = new CompletableFuture<Rollback>();
      other.coordinator.onRollback(stopped::complete);
      var read = new CompletableFuture<ShardMetadata>();
      if (isBusy) {
        witness.coordinator.readFresh(0, read::complete);
      }

      relay.cut(false);
      eventually()
          .until(() -> {
            if (isBusy) {
              witness.coordinator.noteProgress(new Progress(witness.registration.self(), 2));
            }
            return stopped.isDone() || !seen.equals(witness.map.get(0));
          });

      staysUndone(read);
      assertThat(witness.map).containsEntry(0, seen);
      assertThat(stopped.get().evidence()).contains("may be two histories");
    }
  }

  @Test
  void eachReceiptThatIsFetchedIsForANewNoteThoughTheProgressIsTheSame() throws Exception {
    form(1, 3);
    var receipt = new AtomicLong();
    Applicant applicant = TestNode.applicant("n0", 1, Set.of());
    try (var node = new TestNode(relay.connectString(), applicant, receipt)) {
      var progress = new Progress(node.registration.self(), 1);
      for (long notes = 1; notes <= 2; notes++) {
        var kept = new CompletableFuture<Long>();

        node.coordinator.fetchReceipt(progress, () -> kept.complete(receipt.get()));

        assertThat(kept.get()).isEqualTo(notes);
      }
    }
  }

  @Test
  void aRunningNodeGoesOnIfOnlyItsNotesOfProgressWereLost() throws Exception {
    ShardMetadata first = form(1, 3).getFirst().firstRecord();
    var receipt = new AtomicLong();
    Applicant applicant = TestNode.applicant("n0", 1, Set.of());
    try (var node = new TestNode(ensemble.connectString(), applicant, receipt)) {
      var stopped = new CompletableFuture<Rollback>();
      node.coordinator.onRollback(stopped::complete);
      ensemble.backUp(1);
      noteProgress(node, receipt);
      rollBack();

      var read = new CompletableFuture<ShardMetadata>();
      node.coordinator.readFresh(0, read::complete);
      assertThat(read.get()).isEqualTo(first);

      assertThat(node.claim(first).get().owner()).isEqualTo(node.registration.self());
      staysUndone(stopped);
    }
  }

  @Test
  void butNotIfABarWasLostWithThem() throws Exception {
    NodeId barred = form(1, 3).getLast().id();
    var receipt = new AtomicLong();
    Applicant applicant = TestNode.applicant("n0", 1, Set.of());
    try (var node = new TestNode(ensemble.connectString(), applicant, receipt)) {
      var stopped = new CompletableFuture<Rollback>();
      node.coordinator.onRollback(stopped::complete);
      ensemble.backUp(1);
      node.coordinator.setState(barred, Member.State.BARRED).get();
      eventually().until(() -> node.roster.isBarred(barred));
      noteProgress(node, receipt);

      rollBack();

      assertThat(stopped.get().evidence()).contains(barred + " was barred");
    }
  }

  @Test
  void aRollbackThatHasLostOnlyNotesOfProgressStopsNobody() throws Exception {
    ShardMetadata first = form(1, 3).getFirst().firstRecord();
    String servers = ensemble.connectString();
    var receipt = new AtomicLong();
    try (var node = new TestNode(servers, TestNode.applicant("n0", 1, Set.of()), receipt)) {
      ensemble.backUp(1);
      noteProgress(node, receipt);
    }
    rollBack();

    try (var node = new TestNode(servers, TestNode.applicant("n0", 2, Set.of(), first), receipt)) {
      node.claim(first).get();
      noteProgress(node, receipt);
    }

    new TestNode(servers, TestNode.applicant("n0", 3, Set.of(), first), receipt).close();
  }

  private static void noteProgress(TestNode node, AtomicLong receipt) {
    receipt.set(0);
    eventually()
        .until(() -> {
          node.coordinator.noteProgress(new Progress(node.registration.self(), 1));
          return receipt.get() > 0;
        });
  }

  private void rollBack() throws Exception {
    ensemble.stop(1);
    ensemble.restore(1);
    ensemble.reboot(1);
    ensemble.start(1);
  }

  @Test
  void aShardOwnedByAnEarlierRunCountsAsUnowned() throws Exception {
    TestNode owner = form(1, 3).getFirst();
    assertThat(owner.coordinator.isEveryShardOwned()).isFalse();
    owner.claim(owner.firstRecord()).get();
    assertThat(owner.coordinator.isEveryShardOwned()).isTrue();

    assertThat(join("n0").coordinator.isEveryShardOwned()).isFalse();
  }

  private long markedRunAtAStartUnder(long markedRun) throws Exception {
    Applicant usual = TestNode.applicant("n0", 0, Set.of());
    var applicant =
        new Applicant(
            usual.node(),
            "z",
            "m",
            1,
            usual.disk(),
            0,
            markedRun,
            usual.addresses(),
            Set.of(),
            List.of(),
            Set.of(),
            List.of());
    try (TestNode node = join(ensemble.connectString(), applicant)) {
      return node.registration.markedRun();
    }
  }
}
