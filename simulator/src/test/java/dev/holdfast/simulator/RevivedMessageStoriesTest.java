package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.LossAcceptor;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A sender's disks go back to the moment of its owner's death, and an operator accepts the loss
 * (D4). Its receiver loses nothing. The notes are numbered from 1, in the order of their making.
 */
class RevivedMessageStoriesTest {
  private static final String SENDER = "sender";

  private final Scheduler scheduler = new Scheduler();
  private Cluster cluster;
  private Correspondents clients;
  private int shard;
  private List<Machine> voters;
  private String receiver;

  @BeforeEach
  void givenAReceiverThatHasHadOneNote() {
    var dice = new Dice(1);
    AppDefinition application = AppDefinition.of(new Mail(), Map.of());
    Layout layout = Layout.ordinary(1).withShape(6, 3, 6);
    var story = new Story(scheduler, null, false);
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, (_, _) -> {});
    cluster.machines().forEach(Machine::start);
    await(cluster::isAtFullStrength);
    shard = shardOf(SENDER);
    voters = electorsOf(SENDER).stream().map(cluster::machine).toList();
    receiver =
        IntStream.range(0, 100)
            .mapToObj(i -> "receiver" + i)
            .filter(it -> electorsOf(it).stream().filter(electorsOf(SENDER)::contains).count() < 2)
            .findFirst()
            .orElseThrow();
    var internet = new Internet(cluster, application.router(), dice.fork());
    clients = new Correspondents(internet, List.of(SENDER, receiver), dice.fork());
    sendNote();
    scheduler.runFor(seconds(1));
  }

  /** The second note may be given up or delivered, but the two mailboxes must agree on which. */
  @Test
  void aMessageThatATakeoverDiscardedIsNotBroughtBackAndThenDropped() {
    killTheOwnerWithANoteThatOnlyItHas();
    goOnAndThenGoBack(1);
    assertThatAllThatWasSentArrivedOnceAndInOrder();
  }

  @Test
  void norIfAsManyOwnersHaveFollowedAsTheRecordRemembers() {
    killTheOwnerWithANoteThatOnlyItHas();
    goOnAndThenGoBack(ShardMetadata.FORKS_MAX);
    assertThatAllThatWasSentArrivedOnceAndInOrder();
  }

  @Test
  @KnownBug("a-revived-message-passed-for-a-repeat")
  void norIfMoreOwnersHaveFollowedThanTheRecordRemembers() {
    killTheOwnerWithANoteThatOnlyItHas();
    goOnAndThenGoBack(ShardMetadata.FORKS_MAX + 1);
    assertThatAllThatWasSentArrivedOnceAndInOrder();
  }

  /** No disk knows that the second note is committed, so it looks just like a discarded one. */
  @Test
  void aMessageThatWasConfirmedJustBeforeTheTakeoverIsKeptAndHandledOnce() {
    sendNote();
    owner().kill();

    goOnAndThenGoBack(1);

    Map<String, Mail.Contents> mailboxes = clients.readAll();
    assertThat(serialsOf(mailboxes.get(SENDER).sent())).containsExactly(1L, 2L, 4L);
    assertThat(serialsOf(mailboxes.get(receiver).received())).containsExactly(1L, 2L, 3L, 4L);
  }

  /** The shard goes on without the second note, but on no proof that it was never confirmed. */
  @Test
  void aConfirmedMessageThatARollbackTookUnnoticedIsKeptIfTheNewerDisksArePutBack() {
    List<DataFolder> older = images();
    sendNote();
    voters.forEach(Machine::cutPower);
    List<DataFolder> newer = images();
    goBackTo(older);
    await(() -> cluster.service(shard).isPresent());

    goBackTo(newer);
    acceptTheLoss();

    assertThat(serialsOf(clients.readAll().get(SENDER).sent())).containsExactly(1L, 2L);
  }

  private void killTheOwnerWithANoteThatOnlyItHas() {
    Machine owner = owner();
    cluster.network().intercept(frame -> frame.from().node().equals(owner.id()));
    clients.sendNote(owner, SENDER, receiver);
    scheduler.runFor(millis(50));
    owner.kill();
    cluster.network().intercept(_ -> false);
  }

  /** The dead owner's successor sends the third note, and the owner after the loss the fourth. */
  private void goOnAndThenGoBack(int owners) {
    List<DataFolder> images = images();
    long lastEpoch = epoch() + owners;
    Machine dead = owner();
    await(() -> cluster.service(shard).isPresent() && owner() != dead);
    sendNote();
    dead.start();
    scheduler.runFor(seconds(6));
    while (epoch() < lastEpoch) {
      Machine owner = owner();
      NodeId successor = voters.get((voters.indexOf(owner) + 1) % voters.size()).id();
      owner.node().orElseThrow().post(node -> node.replicator().handOver(shard, successor));
      await(() -> owner() != owner);
      scheduler.runFor(millis(300));
    }

    goBackTo(images);
    acceptTheLoss();
    sendNote();
    scheduler.runFor(seconds(10));
  }

  private List<DataFolder> images() {
    return voters.stream().map(it -> it.folder().image()).toList();
  }

  private void goBackTo(List<DataFolder> images) {
    voters.forEach(Machine::cutPower);
    voters.forEach(it -> it.restoreDisk(images.get(voters.indexOf(it))));
    voters.forEach(Machine::start);
    scheduler.runFor(seconds(2));
  }

  private void acceptTheLoss() {
    new LossAcceptor(cluster).accept(shard, voters);
    await(() -> cluster.service(shard).isPresent());
  }

  private void assertThatAllThatWasSentArrivedOnceAndInOrder() {
    Map<String, Mail.Contents> mailboxes = clients.readAll();
    assertThat(serialsOf(mailboxes.get(receiver).received()))
        .containsAll(serialsOf(mailboxes.get(SENDER).sent()))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private long epoch() {
    return cluster.coordinator().record(shard).epoch();
  }

  private void sendNote() {
    Errand errand = clients.sendNote(owner(), SENDER, receiver);
    await(() -> errand.outcome().isPresent());
  }

  /** Throws no failed assertion, which would pass for the known bug. */
  private void await(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, seconds(60))) {
      throw new IllegalStateException("the story is stuck:" + cluster.describe());
    }
  }

  private Machine owner() {
    return cluster.candidateOf(shard).orElseThrow();
  }

  private int shardOf(String mailbox) {
    return cluster.shardOf(new ObjectAddress(Mail.TYPE, mailbox));
  }

  private List<NodeId> electorsOf(String mailbox) {
    return cluster.coordinator().record(shardOf(mailbox)).electors();
  }

  private static List<Long> serialsOf(List<Mail.Letter> letters) {
    return letters.stream().map(Mail.Letter::serial).toList();
  }
}
