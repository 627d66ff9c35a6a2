package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.MESSAGES_OUTLIVE_A_LOSS;
import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.mail.MailAudit;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One seed of {@code simulate --losses}. While objects send each other messages, a shard's replicas
 * all lose their disks or get old ones, and an operator accepts the loss (D4), up to three times.
 * It is apart from {@link Simulation}, whose checks forgive no loss.
 */
final class LossSimulation {
  private static final long TIMEOUT_SECONDS = 120;

  private final Scheduler scheduler = new Scheduler();
  private final Mail mail = new Mail();
  private final MailAudit audit = new MailAudit();
  private final Dice dice;
  private final Story story;
  private final Cluster cluster;
  private final List<String> mailboxes;
  private final Correspondents clients;

  private LossSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    Layout layout = Layout.draw(dice.fork()).withShape(dice.between(4, 7), 3, dice.between(2, 6));
    story.tell("seed " + seed, layout::toString);
    AppDefinition application = AppDefinition.of(mail, Map.of());
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, (_, _) -> {});
    mailboxes = IntStream.range(0, dice.between(2, 6)).mapToObj(i -> "m" + i).toList();
    var internet = new Internet(cluster, application.router(), dice.fork());
    clients = new Correspondents(internet, mailboxes, dice.fork());
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new LossSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  private void play() {
    cluster.machines().forEach(Machine::start);
    awaitFullStrength();
    clients.arrive();
    for (int losses = dice.between(1, 3); losses > 0; losses--) {
      runWithFaults();
      List<DataFolder> images = cluster.machines().stream().map(it -> it.folder().image()).toList();
      runWithFaults();
      awaitFullStrength();
      loseDisks(images);
      runWithFaults();
      awaitFullStrength();
    }
    runWithFaults();
    clients.leave();
    mail.setFailing("");
    awaitDelivery();
    Rest.await(cluster);
  }

  /** Messages are parked for a while, and a node may be killed or paused. */
  private void runWithFaults() {
    mail.setFailing(dice.chance(0.3) ? dice.pick(mailboxes) : "");
    retryParked();
    scheduler.runFor(dice.scaled(millis(10), seconds(1)));
    Machine victim = dice.pick(cluster.machines());
    if (dice.chance(0.5)) {
      story.count(Moment.FAULT);
      if (dice.chance(0.5)) {
        victim.kill();
      } else {
        victim.pause();
      }
    }
    scheduler.runFor(dice.scaled(millis(10), seconds(2)));
    victim.resume();
    victim.start();
  }

  /** Shards that have at most a minority on those disks lose nothing, and go on serving. */
  private void loseDisks(List<DataFolder> images) {
    story.count(Moment.FAULT);
    List<NodeId> victims = cluster.coordinator().record(shardOf(dice.pick(mailboxes))).electors();
    long lastSerial = mail.lastSerial();
    boolean allEmpty = dice.chance(0.3);
    for (NodeId victim : victims) {
      Machine machine = cluster.machine(victim);
      machine.cutPower();
      if (allEmpty || dice.chance(0.3)) {
        machine.wipeDisk();
      } else {
        machine.restoreDisk(images.get(cluster.machines().indexOf(machine)));
      }
    }
    // Changes to records that were under way arrive before the operator acts.
    scheduler.runFor(dice.between(seconds(1), seconds(2)));
    cluster.coordinator().records().stream()
        .filter(record -> record.electorates().stream().anyMatch(it -> isMostly(it, victims)))
        .toList()
        .forEach(record -> acceptLoss(record, lastSerial));
    victims.forEach(victim -> cluster.machine(victim).start());
  }

  private void acceptLoss(ShardMetadata record, long lastSerial) {
    story.tell("operator", () -> "accepts the loss in shard " + record.shard());
    List<ReplicaId> voters =
        record.voters().stream().map(voter -> cluster.machine(voter.node()).replica()).toList();
    cluster.coordinator().overrule(record.acceptingLoss(voters, LogPoint.ORIGIN));
    mailboxes.stream()
        .filter(mailbox -> shardOf(mailbox) == record.shard())
        .forEach(mailbox -> audit.noteLoss(mailbox, lastSerial));
  }

  private void awaitDelivery() {
    long deadline = scheduler.now() + seconds(TIMEOUT_SECONDS);
    // Mailboxes are not read at one instant, so only two readings that agree are judged.
    for (var before = clients.readAll(); ; ) {
      retryParked();
      scheduler.runFor(seconds(2));
      var now = clients.readAll();
      Optional<Mail.Letter> missing = audit.findMissing(now);
      if (now.equals(before) && missing.isEmpty()) {
        audit.checkReceived(now);
        return;
      }
      MESSAGES_OUTLIVE_A_LOSS.check(
          scheduler.now() < deadline,
          () -> missing.map(it -> it + " never arrived").orElse("messages never stop coming"));
      before = now;
    }
  }

  private void retryParked() {
    for (Machine machine : cluster.machines()) {
      machine
          .node()
          .ifPresent(process ->
              process.post(node ->
                  node.shards()
                      .parked(all ->
                          all.forEach(it ->
                              node.shards()
                                  .engineOf(it.object())
                                  .ifPresent(shard ->
                                      shard.objects().quarantine().resume(it.object()))))));
    }
  }

  /** The clients go on sending meanwhile, since a replica must be able to catch up under load. */
  private void awaitFullStrength() {
    // An owner may not have noticed yet that a voter has restarted.
    scheduler.runFor(seconds(1));
    PROGRESS.check(
        scheduler.runUntil(cluster::isAtFullStrength, seconds(TIMEOUT_SECONDS)),
        () -> "the cluster is not at full strength:" + cluster.describe());
    scheduler.runFor(dice.scaled(millis(10), seconds(1)));
  }

  private int shardOf(String mailbox) {
    return cluster.shardOf(new ObjectAddress(Mail.TYPE, mailbox));
  }

  private static boolean isMostly(List<ReplicaId> voters, List<NodeId> nodes) {
    return voters.stream().filter(it -> nodes.contains(it.node())).count() > voters.size() / 2;
  }
}
