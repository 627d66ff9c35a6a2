package dev.holdfast.simulator.backup;

import static dev.holdfast.simulator.core.Promise.DATES_ARE_TRUE;

import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.upload.Backlog;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Compares the backup's dates with the true time, which no node knows. */
public final class DateAudit {
  /** A greater error is longer than any seed, so its dates cannot pass for true ones. */
  public static final long PLAUSIBLE_MILLIS_MAX = 1_000_000;

  /**
   * A node goes by its own clock while that is so near to the majority's, in whole milliseconds.
   */
  static final long SLACK_MILLIS = 1_002;

  private final Cluster cluster;
  private final Oracle oracle;
  private final Clocks clocks;
  private final Supplier<MemoryBucket> place;

  /** By true time: how many entries each shard had committed. */
  private final NavigableMap<Long, List<Integer>> committed = new TreeMap<>();

  /** By true time: the last letter that had been written. */
  private final NavigableMap<Long, Long> serials = new TreeMap<>();

  /**
   * The last true time at which no process was left running, and the newest file was dated days
   * before.
   */
  private long stoppedBehindMillis;

  private long startsWhileBehind;
  private boolean isCalm;
  private List<NodeProcess> firstProcesses = List.of();
  private List<NodeProcess> running = List.of();

  public DateAudit(Cluster cluster, Oracle oracle, Clocks clocks, Supplier<MemoryBucket> place) {
    this.place = place;
    this.cluster = cluster;
    this.oracle = oracle;
    this.clocks = clocks;
  }

  public void note(long lastSerial) {
    serials.put(cluster.wallMillis(), lastSerial);
    List<NodeProcess> before = running;
    running = cluster.nodes();
    if (firstProcesses.isEmpty()) {
      firstProcesses = running;
    } else if (!before.equals(running) && isBackupDaysBehind()) {
      if (Collections.disjoint(before, running)) {
        stoppedBehindMillis = cluster.wallMillis();
      }
      startsWhileBehind += running.stream().filter(it -> !before.contains(it)).count();
    }
    committed.put(
        cluster.wallMillis(),
        IntStream.range(0, cluster.layout().shards())
            .mapToObj(shard -> oracle.committedLog(shard).size())
            .toList());
  }

  /** Every node has since had the time to upload all that it knows, and none of that was lost. */
  public void onCalm() {
    isCalm = true;
  }

  /** Returns a true time since the first note. */
  public long drawDate(Dice dice) {
    return dice.between(committed.firstKey(), cluster.wallMillis());
  }

  /**
   * The moment that was given for a date has all that was committed by then, and no later letter.
   */
  public void check(long dateMillis, Restored restored) {
    Map.Entry<Long, Long> later = serials.higherEntry(dateMillis + slackMillis(-1));
    boolean wasLikeAnOutage = wasLikeAnOutage(dateMillis, restored);
    for (Mail.Contents contents : RestoreAudit.mailboxesOf(restored).values()) {
      for (Mail.Letter letter : contents.sent()) {
        DATES_ARE_TRUE.check(
            later == null || wasLikeAnOutage || letter.serial() <= later.getValue(),
            () -> letter + " was written after " + dateMillis);
      }
    }
    Map.Entry<Long, List<Integer>> due = committed.floorEntry(dateMillis - slackMillis(1));
    if (due == null) {
      return;
    }
    restored
        .positions()
        .forEach((shard, position) -> {
          for (int at = position.intValue(); at < due.getValue().get(shard); at++) {
            DATES_ARE_TRUE.check(
                Stamps.isVoid(Backlog.unwrap(oracle.committedLog(shard).get(at).changes())),
                () ->
                    "at %d, shard %d lacks what it had committed by %d"
                        .formatted(dateMillis, shard, due.getKey()));
          }
        });
  }

  /** Returns whether a true time is younger than the retention, by all plausible clocks. */
  public boolean isRetained(long dateMillis, long retentionMillis) {
    var errors =
        cluster.machines().stream().flatMapToLong(this::plausibleErrorsOf).summaryStatistics();
    long spreadMillis = errors.getMax() - errors.getMin();
    return cluster.wallMillis() - dateMillis + spreadMillis + SLACK_MILLIS < retentionMillis;
  }

  /**
   * Most clocks were days slow, and left this date out. Nodes that then start, and hear of no step,
   * see just what they would after an outage of as many days. So all must have been down, or else
   * two must have started while those that ran on have not been able to tell of the leap.
   */
  private boolean wasLikeAnOutage(long dateMillis, Restored restored) {
    boolean hasWitness = isCalm && !Collections.disjoint(firstProcesses, cluster.nodes());
    long slow =
        cluster.machines().stream()
            .filter(it -> clocks.errorsOf(it).anyMatch(error -> error < -PLAUSIBLE_MILLIS_MAX))
            .count();
    return slow > cluster.machines().size() / 2
        && restored.hasWritesDatedLongBefore(dateMillis)
        && (dateMillis <= stoppedBehindMillis || (startsWhileBehind >= 2 && !hasWitness));
  }

  private boolean isBackupDaysBehind() {
    return place.get().files().keySet().stream()
        .flatMap(name -> LogName.parse(name).stream())
        .map(LogName::millis)
        .max(Comparator.naturalOrder())
        .filter(it -> Eras.dateOf(it) < cluster.wallMillis() - PLAUSIBLE_MILLIS_MAX)
        .isPresent();
  }

  private LongStream plausibleErrorsOf(Machine machine) {
    return clocks.errorsOf(machine).filter(DateAudit::isPlausible);
  }

  static boolean isPlausible(long errorMillis) {
    return Math.abs(errorMillis) <= PLAUSIBLE_MILLIS_MAX;
  }

  /** One clock alone, however wrong, gives no slack. {@code sign} is 1 for the fast ones. */
  private long slackMillis(int sign) {
    long plausible =
        cluster.machines().stream()
            .flatMapToLong(this::plausibleErrorsOf)
            .map(it -> sign * it)
            .max()
            .orElse(0);
    long[] errors =
        cluster.machines().stream()
            .mapToLong(it ->
                Math.min(
                    plausible, clocks.errorsOf(it).map(error -> sign * error).max().orElseThrow()))
            .sorted()
            .toArray();
    return SLACK_MILLIS + Math.max(0, errors[errors.length - 2]);
  }
}
