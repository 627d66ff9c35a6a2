package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.runtime.backup.upload.BackupStanding;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.backup.FakeSite;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.backup.RestoreAudit;
import dev.holdfast.simulator.backup.Restored;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** A simulated cluster of mailboxes that has a continuous backup. */
abstract class BackupStory {
  static final long DAY_MILLIS = 86_400_000;
  static final List<String> MAILBOXES = List.of("m0", "m1", "m2", "m3", "m4", "m5");

  final Scheduler scheduler = new Scheduler();
  final Dice dice = new Dice(1);
  final Mail mail = new Mail();
  int format = Integer.MAX_VALUE;
  Cluster cluster;
  FakeSite site;
  Clocks clocks;
  RestoreAudit audit;
  Correspondents clients;

  void start(Layout layout, BackupSettings settings) {
    start(layout, settings, true);
  }

  void start(Layout layout, BackupSettings settings, boolean forgivesNoLoss) {
    AppDefinition application = AppDefinition.of(mail, Map.of());
    cluster =
        new Cluster(
            layout,
            scheduler,
            dice.fork(),
            new Story(scheduler, null, false),
            application,
            (_, _) -> {});
    cluster.useFormat(format);
    var oracle = new Oracle(cluster);
    if (forgivesNoLoss) {
      cluster.admit(oracle);
    }
    site = new FakeSite(cluster, dice.fork(), settings);
    cluster.backUpTo(site);
    clocks = new Clocks(cluster);
    audit = new RestoreAudit(cluster, oracle, clocks);
    clients =
        new Correspondents(
            new Internet(cluster, application.router(), dice.fork()), MAILBOXES, dice.fork());
    cluster.machines().forEach(Machine::start);
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(10))).isTrue();
    scheduler.runFor(seconds(2));
  }

  void write(long nanos) {
    clients.arrive();
    scheduler.runFor(nanos);
    clients.leave();
    scheduler.runFor(millis(100));
  }

  /** The others die, and the first then gets what they had sent it long before. */
  void restartOneAndHoldUpItsNews(long nanos) {
    Machine first = cluster.machines().getFirst();
    List<Machine> others = cluster.machines().subList(1, cluster.machines().size());
    first.kill();
    scheduler.runFor(seconds(2));
    var held = new ArrayList<FakeNetwork.Frame>();
    cluster.network().intercept(frame -> frame.to().equals(first.id()) && held.add(frame));
    first.start();
    scheduler.runFor(seconds(6));
    others.stream().filter(Machine::isRunning).forEach(Machine::kill);
    scheduler.runFor(nanos);
    cluster.network().intercept(_ -> false);
    held.forEach(cluster.network()::deliver);
    scheduler.runFor(millis(300));
  }

  void setAll(Trouble trouble) {
    cluster.machines().forEach(it -> site.set(it.id(), trouble));
  }

  Moments moments() throws IOException {
    return Moments.of(site.bucket().open().orElseThrow());
  }

  Restored newest() throws IOException {
    var restored = new Restored(moments().newest(cluster.wallMillis()));
    audit.check(restored);
    return restored;
  }

  Restored restoreDespiteDamage(long millis) throws IOException {
    Moments moments = moments();
    return Restored.despiteDamage(moments, moments.at(millis));
  }

  void assertHasAll() throws IOException {
    assertThat(RestoreAudit.mailboxesOf(newest())).isNotEmpty().isEqualTo(live());
  }

  void assertNoGapSince(long millis) throws IOException {
    long newest = newest().millis();
    assertThat(newest).isGreaterThan(cluster.wallMillis() - 6_000);
    for (long moment = millis; moment < newest; moment += 700) {
      audit.check(new Restored(moments().at(moment)));
    }
  }

  List<String> filesIn(String folder) {
    return site.bucket().files().keySet().stream().filter(it -> it.startsWith(folder)).toList();
  }

  Machine ownerOf(String mailbox) {
    return cluster.candidateOf(shardOf(mailbox)).orElseThrow();
  }

  SortedMap<String, Mail.Contents> live() {
    SortedMap<String, Mail.Contents> all = clients.readAll();
    all.values().removeIf(it -> it.sent().isEmpty() && it.received().isEmpty());
    return all;
  }

  List<BackupStanding> standings() {
    return cluster.nodes().stream()
        .map(it -> it.shards().backup().standing().orElseThrow())
        .toList();
  }

  long entriesWritten() {
    return cluster.nodes().stream().mapToLong(it -> it.replicator().entriesWritten()).sum();
  }

  int shardOf(String mailbox) {
    return cluster.shardOf(new ObjectAddress(Mail.TYPE, mailbox));
  }
}
