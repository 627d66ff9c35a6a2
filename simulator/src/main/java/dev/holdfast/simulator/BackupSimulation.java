package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.DATES_ARE_TRUE;
import static dev.holdfast.simulator.core.Promise.EVERY_MOMENT_RESTORES;
import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.read.Archive;
import dev.holdfast.runtime.backup.read.BrokenTailException;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.backup.read.Moment;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.read.Tail;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.simulator.backup.Ambushes;
import dev.holdfast.simulator.backup.DateAudit;
import dev.holdfast.simulator.backup.FakeSite;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.backup.LagAudit;
import dev.holdfast.simulator.backup.MemoryBucket;
import dev.holdfast.simulator.backup.RestoreAudit;
import dev.holdfast.simulator.backup.Restored;
import dev.holdfast.simulator.backup.Vandal;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.faults.Storm;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.mail.MailAudit;
import dev.holdfast.simulator.users.Correspondents;
import dev.holdfast.simulator.users.Internet;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed of {@code simulate --backups}. Objects send each other messages through a storm, while
 * the nodes upload to a bucket that fails too. At random times the newest moment and an earlier one
 * are restored, and compared with the true logs. Some are then loaded into a new cluster, where
 * every message must arrive once, and whose own backup must have them all.
 *
 * <p>In some seeds the place loses files, the backlog's bound is tiny, or the cluster is upgraded.
 * In the others, no moment may be left out. In some, one clock or most are days off for a while.
 */
final class BackupSimulation {
  private static final long TIMEOUT = seconds(120);
  private static final long DAY_MILLIS = 86_400_000;

  private static final long NOTE_NANOS = millis(10);
  private static final long NO_BOUND = 1 << 30;

  /** The last in which the backlog is no part of the shard. */
  private static final int FORMER_FORMAT = 11;

  private enum Hardship {
    NONE,
    UPGRADE,
    LOST_FILES
  }

  private final Scheduler scheduler = new Scheduler();
  private final Mail mail = new Mail();
  private final Dice dice;
  private final Story story;
  private final Cluster cluster;
  private final Clocks clocks;
  private final BackupSettings settings;
  private final Hardship hardship;
  private final FakeSite site;
  private final LagAudit lags;
  private final RestoreAudit audit;
  private final DateAudit dates;

  /** For the clocks that are days off, and for the dates that are asked for. */
  private final Dice calendar;

  private final Dice plots;

  private final List<String> mailboxes;
  private final Correspondents clients;
  private final List<Restored> restores = new ArrayList<>();
  private final Map<MemoryBucket, List<Restored>> newestByBucket = new HashMap<>();
  private long harmedAt = -1;
  private boolean isNoting = true;
  private @Nullable Tail tail;
  private @Nullable MemoryBucket followed;

  private BackupSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    Layout layout = Layout.draw(dice.fork()).withShape(dice.between(3, 6), 3, dice.between(2, 6));
    settings =
        new BackupSettings(
            dice.chance(0.5) ? DAY_MILLIS : dice.between(4_000, 12_000),
            millis(dice.scaled(30, 500)),
            (int) dice.scaled(1 << 10, 1 << 20),
            dice.scaled(1 << 10, 1 << 20),
            dice.scaled(500, 10_000),
            dice.chance(0.2) ? dice.scaled(20 << 10, 200 << 10) : NO_BOUND);
    hardship =
        dice.pick(List.of(Hardship.NONE, Hardship.NONE, Hardship.UPGRADE, Hardship.LOST_FILES));
    story.tell("seed " + seed, () -> layout + " " + settings + " " + hardship);
    AppDefinition application = AppDefinition.of(mail, Map.of());
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, (_, _) -> {});
    var oracle = new Oracle(cluster);
    cluster.admit(oracle);
    site = new FakeSite(cluster, dice.fork(), settings);
    cluster.backUpTo(site);
    clocks = new Clocks(cluster);
    audit = new RestoreAudit(cluster, oracle, clocks);
    dates = new DateAudit(cluster, oracle, clocks, site::bucket);
    calendar = new Dice(~seed);
    plots = new Dice(Long.reverse(seed));
    lags = new LagAudit(cluster, clocks);
    mailboxes = IntStream.range(0, dice.between(2, 8)).mapToObj(i -> "m" + i).toList();
    var internet = new Internet(cluster, application.router(), dice.fork());
    clients = new Correspondents(internet, mailboxes, dice.fork());
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new BackupSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  private void play() {
    if (hardship == Hardship.UPGRADE) {
      cluster.useFormat(FORMER_FORMAT);
      scheduler.after(dice.between(0, seconds(10)), () -> cluster.useFormat(Integer.MAX_VALUE));
    }
    var vandal = new Vandal(dice.fork());
    long rightAt = calendar.chance(0.4) ? misleadClocks() : 0;
    cluster.machines().forEach(Machine::start);
    if (dice.chance(0.5)) {
      cluster
          .machines()
          .forEach(it -> clocks.set(it, it.clockErrorMillis() + dice.between(-2_000, 2_000)));
    }
    clients.arrive();
    var provider = new Provider(scheduler, dice.fork(), story, Map.of());
    var storm = new Storm(cluster, provider, clocks, dice.fork());
    scheduler.runFor(dice.between(0, seconds(2)));
    storm.begin();
    takeNotes();
    double failing = dice.pick(List.of(0.0, 0.2, 0.5));
    for (int left = dice.between(15, 40); left > 0; left--) {
      if (dice.chance(failing)) {
        troubleBucket();
      }
      if (hardship == Hardship.LOST_FILES && dice.chance(0.15)) {
        String harm = vandal.harm(site.bucket());
        story.tell("the place", () -> harm);
        harmedAt = scheduler.now();
        tail = null;
      }
      scheduler.runFor(dice.between(0, millis(600)));
      restoreSome();
      askForADate();
    }
    storm.end();
    if (rightAt == 0) {
      clocks.agree();
    } else {
      scheduler.runFor(Math.max(0, rightAt - scheduler.now()));
      cluster.machines().forEach(it -> clocks.set(it, 0));
    }
    cluster.machines().forEach(it -> site.set(it.id(), Trouble.NONE));
    ambush();
    clients.leave();
    isNoting = false;
    PROGRESS.check(
        scheduler.runUntil(cluster::isAtFullStrength, TIMEOUT),
        () -> "the cluster is not at full strength:" + cluster.describe());
    awaitWhole();
    if (hardship == Hardship.NONE && settings.backlogBytes() == NO_BOUND) {
      requireNoGap();
    }
    if (harmedAt < 0) {
      dates.onCalm();
    }
    for (int i = 0; i < 10; i++) {
      askForADate();
    }
    if (rightAt > 0) {
      awaitTrueDates();
    }
    Rest.await(cluster);
    dice.shuffled(restores).stream().limit(2).forEach(this::reopen);
  }

  /** The audits know the true time of a write only as well as this. */
  private void takeNotes() {
    if (isNoting) {
      audit.note(mail.lastSerial());
      dates.note(mail.lastSerial());
      scheduler.after(NOTE_NANOS, this::takeNotes);
    }
  }

  /** A cluster that has never had a backup cannot know that a mount is missing, so this waits. */
  private void ambush() {
    var ambushes = new Ambushes(cluster, site, clients, mailboxes, plots, this::restoreEachShard);
    if (plots.chance(0.8) && scheduler.runUntil(cluster::isAtFullStrength, TIMEOUT)) {
      scheduler.runFor(seconds(3));
      if (plots.chance(0.85)) {
        ambushes.deposeAnIdleOwner();
      } else if (restore(site.bucket(), this::newestOf).isPresent()) {
        ambushes.unmount();
      }
      if (plots.chance(0.25) && scheduler.runUntil(cluster::isAtFullStrength, TIMEOUT)) {
        ambushes.returnWithASlowClock(clocks, this::askFor);
      }
    }
  }

  /** So does {@code export} of one object, which waits for no other shard. */
  private void restoreEachShard() {
    try {
      for (int shard = 0; shard < cluster.layout().shards() && harmedAt < 0; shard++) {
        Optional<Archive> archive = site.bucket().open();
        if (archive.isPresent()) {
          audit.checkShards(new Restored(newestOf(new Moments(archive.get(), List.of(shard)))));
        }
      }
    } catch (NoSuchMomentException refusal) {
      story.tell("operator", () -> "is told that " + refusal.getMessage());
    } catch (IOException failure) {
      throw EVERY_MOMENT_RESTORES.broken(failure.toString(), failure);
    }
  }

  /** Sets one clock or most wrong, from the start or later, and returns when they are right. */
  private long misleadClocks() {
    int all = cluster.machines().size();
    int count = calendar.chance(0.5) ? 1 : calendar.between(all / 2 + 1, all);
    List<Machine> misled = calendar.shuffled(cluster.machines()).subList(0, count);
    long errorMillis =
        calendar.scaled(2 * DateAudit.PLAUSIBLE_MILLIS_MAX, 40 * DAY_MILLIS)
            * (calendar.chance(0.7) ? 1 : -1);
    long from = calendar.chance(0.3) ? 0 : calendar.between(0, seconds(5));
    long until = from + calendar.scaled(seconds(1), seconds(25));
    Runnable mislead = () -> misled.forEach(it -> clocks.set(it, errorMillis));
    if (from == 0) {
      mislead.run();
    } else {
      scheduler.after(from, mislead);
    }
    scheduler.after(until, () -> misled.forEach(it -> clocks.set(it, 0)));
    return until;
  }

  private void askForADate() {
    askFor(dates.drawDate(calendar));
  }

  private void askFor(long date) {
    Archive.Read<Moments, Moment> dated = moments -> moments.dated(date, cluster.wallMillis());
    Optional<Restored> found = restore(site.bucket(), dated);
    found.ifPresent(it -> dates.check(date, it));
    DATES_ARE_TRUE.check(
        found.isPresent()
            || harmedAt >= 0
            || !dates.isRetained(date, settings.retentionMillis())
            || restore(site.bucket().unpruned(), dated).isEmpty(),
        () -> date + " has been removed within the retention");
  }

  /** Once the clocks are right, the backup's dates must become so by themselves. */
  private void awaitTrueDates() {
    for (long deadline = scheduler.now() + TIMEOUT; ; ) {
      long date = cluster.wallMillis();
      scheduler.runFor(12 * settings.periodNanos());
      // The wait can be longer than a seed's retention.
      if (restore(site.bucket().unpruned(), moments -> moments.dated(date, cluster.wallMillis()))
          .isPresent()) {
        return;
      }
      DATES_ARE_TRUE.check(scheduler.now() < deadline, () -> "the backup's dates stay wrong");
    }
  }

  private void troubleBucket() {
    Trouble trouble =
        dice.chance(0.3)
            ? Trouble.NONE
            : dice.pick(List.of(Trouble.NONE, Trouble.AWAY, Trouble.SLOW, Trouble.FLAKY));
    for (Machine machine :
        dice.chance(0.2) ? cluster.machines() : List.of(dice.pick(cluster.machines()))) {
      story.tell(machine, () -> "finds the bucket " + trouble);
      site.set(machine.id(), trouble);
    }
  }

  private void restoreSome() {
    Optional<Restored> newest = restore(site.bucket(), this::newestOf);
    if (harmedAt < 0) {
      Optional<Long> unpruned =
          restore(site.bucket().unpruned(), this::newestOf).map(Restored::millis);
      EVERY_MOMENT_RESTORES.check(
          newest.map(Restored::millis).equals(unpruned),
          () -> "the newest moment, " + unpruned + ", has been removed");
      requireNoRetreat(newest);
      newest.filter(_ -> clocks.spreadMillisSince(0) == 0).ifPresent(it -> lags.check(it.millis()));
    }
    newest.ifPresent(restores::add);
    follow(newest);
    newest
        .map(it -> it.millis() - dice.scaled(1, 10_000))
        .ifPresent(earlier ->
            restore(site.bucket(), moments -> moments.at(earlier)).ifPresent(restores::add));
  }

  private void requireNoRetreat(Optional<Restored> newest) {
    List<Restored> earlier = newestByBucket.computeIfAbsent(site.bucket(), _ -> new ArrayList<>());
    for (Restored then : earlier) {
      EVERY_MOMENT_RESTORES.check(
          newest.filter(it -> it.millis() >= then.millis()).isPresent(),
          () -> "the backup once reached " + then.millis() + ", and no longer does");
    }
    newest.ifPresent(earlier::add);
  }

  /** Every moment since the first must be there, unless it has passed out of the retention. */
  private void requireNoGap() {
    List<Restored> earlier = newestByBucket.getOrDefault(site.bucket(), List.of());
    long last = restore(site.bucket(), this::newestOf).orElseThrow().millis();
    MemoryBucket all = site.bucket().unpruned();
    for (Restored from : earlier) {
      long moment = Math.min(last, from.millis() + dice.between(0, 1_000));
      EVERY_MOMENT_RESTORES.check(
          restore(all, moments -> moments.at(moment)).isPresent(),
          () -> "the backup has a gap at " + moment);
    }
  }

  /** A change stream reads on, or now and then resumes from its cursor, or else begins again. */
  private void follow(Optional<Restored> newest) {
    try {
      if (tail == null || followed != site.bucket()) {
        followed = site.bucket();
        tail = newest.map(Restored::tail).orElse(null);
        return;
      }
      Cursor cursor = Cursor.parse(tail.cursor().toText());
      if (dice.chance(0.1)) {
        tail =
            Moments.of(followed.open().orElseThrow())
                .at(cursor.millis())
                .foldTo(cursor, (_, _) -> {});
      }
      long[] last = cursor.places().stream().mapToLong(Cursor.Place::position).toArray();
      long dueMillis = tail.dueMillis();
      tail.advance((shard, first, entries) -> {
        audit.checkFollowed(shard, last[shard], first, entries);
        last[shard] = first + entries.size() - 1;
      });
      Optional<String> loss = tail.hasMore() ? Optional.empty() : tail.lossBefore(dueMillis);
      EVERY_MOMENT_RESTORES.check(loss.isEmpty() || harmedAt >= 0, () -> "a reader says " + loss);
    } catch (BrokenTailException | NoSuchMomentException broken) {
      story.tell("reader", () -> "begins again, since " + broken.getMessage());
      tail = null;
    } catch (DamagedFileException damage) {
      EVERY_MOMENT_RESTORES.check(harmedAt >= 0, damage::toString);
      tail = null;
    } catch (IOException failure) {
      throw EVERY_MOMENT_RESTORES.broken(failure.toString(), failure);
    }
  }

  /** The backup must catch up by itself, with all that the mailboxes end up having. */
  private void awaitWhole() {
    long deadline = scheduler.now() + TIMEOUT;
    while (true) {
      scheduler.runFor(seconds(1));
      SortedMap<String, Mail.Contents> live = clients.readAll();
      live.values().removeIf(it -> it.sent().isEmpty() && it.received().isEmpty());
      Optional<Restored> newest = restore(site.bucket(), this::newestOf);
      follow(newest);
      boolean isFollowed =
          tail != null && tail.cursor().millis() >= newest.map(Restored::millis).orElse(0L);
      if (isFollowed
          && lags.worstMillis() < 20 * settings.periodNanos() / 1_000_000 + 2_000
          && newest.map(RestoreAudit::mailboxesOf).equals(Optional.of(live))
          && new MailAudit().findMissing(live).isEmpty()) {
        return;
      }
      EVERY_MOMENT_RESTORES.check(
          scheduler.now() < deadline,
          () ->
              isFollowed
                  ? "the backup never catches up: " + lags.standings()
                  : "a reader never catches up, from "
                      + (tail == null ? "nowhere" : tail.cursor()));
    }
  }

  /** While a shard lacks a base, an operator takes the moment that the error names. */
  private Moment newestOf(Moments moments) throws IOException {
    try {
      return moments.newest(cluster.wallMillis());
    } catch (NoSuchMomentException refusal) {
      return moments.at(refusal.newestMillis().orElseThrow(() -> refusal));
    }
  }

  /** A moment that is found must be whole, unless files have been lost. */
  private Optional<Restored> restore(MemoryBucket bucket, Archive.Read<Moments, Moment> choice) {
    try {
      Optional<Archive> archive = bucket.open();
      if (archive.isEmpty()) {
        return Optional.empty();
      }
      Moments moments = Moments.of(archive.get());
      Moment moment = choice.of(moments);
      var restored = harmedAt < 0 ? new Restored(moment) : Restored.despiteDamage(moments, moment);
      story.tell("operator", () -> "restores " + restored.millis() + ": " + restored.positions());
      audit.check(restored);
      return Optional.of(restored);
    } catch (NoSuchMomentException refusal) {
      story.tell("operator", () -> "is told that " + refusal.getMessage());
      return Optional.empty();
    } catch (IOException failure) {
      throw EVERY_MOMENT_RESTORES.broken(failure.toString(), failure);
    }
  }

  private void reopen(Restored restored) {
    var time = new Scheduler();
    AppDefinition application = AppDefinition.of(mail, Map.of());
    Layout layout = Layout.ordinary(cluster.layout().shards());
    var next =
        new Cluster(
            layout, time, dice.fork(), new Story(time, null, false), application, (_, _) -> {});
    // The new site's clocks may be behind the backup's time.
    next.requireRestore(
        restored, dice.chance(0.5) ? cluster.wallMillis() : restored.dateMillis() - 600_000);
    var nextSite = new FakeSite(next, dice.fork(), settings.withBacklog(NO_BOUND));
    next.backUpTo(nextSite);
    next.machines().forEach(Machine::start);
    var readers =
        new Correspondents(
            new Internet(next, application.router(), dice.fork()), mailboxes, dice.fork());
    while (next.nodes().stream().mapToInt(it -> it.shards().served().size()).sum()
        < layout.shards()) {
      PROGRESS.check(time.now() < TIMEOUT, () -> "a restored shard never opens");
      restored.loadSomeInto(next);
      time.runFor(millis(100));
    }
    var letters = new MailAudit();
    for (var before = readers.readAll(); ; ) {
      time.runFor(millis(500));
      var now = readers.readAll();
      Optional<Mail.Letter> missing = letters.findMissing(now);
      if (now.equals(before) && missing.isEmpty()) {
        letters.checkReceived(now);
        requireBackedUp(next, nextSite, now);
        return;
      }
      EVERY_MOMENT_RESTORES.check(
          time.now() < TIMEOUT,
          () -> "after a restore to " + restored.millis() + ", " + missing + " never arrives");
      before = now;
    }
  }

  private static void requireBackedUp(
      Cluster restored, FakeSite place, SortedMap<String, Mail.Contents> live) {
    live.values().removeIf(it -> it.sent().isEmpty() && it.received().isEmpty());
    long from = restored.wallMillis();
    for (long deadline = restored.scheduler().now() + TIMEOUT; ; ) {
      restored.scheduler().runFor(seconds(1));
      try {
        Moments moments = Moments.of(place.bucket().open().orElseThrow());
        var newest = new Restored(moments.newest(restored.wallMillis()));
        if (newest.dateMillis() >= from) {
          EVERY_MOMENT_RESTORES.check(
              RestoreAudit.mailboxesOf(newest).equals(live),
              () -> "a restored cluster's backup lacks some of its data");
          return;
        }
      } catch (NoSuchMomentException _) {
        // Its bases are still to come.
      } catch (IOException failure) {
        throw EVERY_MOMENT_RESTORES.broken(failure.toString(), failure);
      }
      EVERY_MOMENT_RESTORES.check(
          restored.scheduler().now() < deadline, () -> "a restored cluster gets no backup");
    }
  }
}
