package dev.holdfast.simulator.backup;

import static dev.holdfast.simulator.core.Promise.EVERY_MOMENT_RESTORES;

import dev.holdfast.json.Json;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.upload.Backlog;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.mail.Mail;
import dev.holdfast.simulator.mail.Mail.Letter;
import dev.holdfast.simulator.mail.MailAudit;
import dev.holdfast.simulator.world.Cluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares a restored moment with the shards' true logs, and its mailboxes with each other. */
public final class RestoreAudit {
  /**
   * Each cut moves the backup's time on by a millisecond, even while that is ahead of all clocks.
   */
  private static final long CUTS_AHEAD_MILLIS = 500;

  private final Cluster cluster;
  private final Oracle oracle;
  private final Clocks clocks;

  /** By true time: the last letter that had been written. */
  private final NavigableMap<Long, Long> serials = new TreeMap<>();

  public RestoreAudit(Cluster cluster, Oracle oracle, Clocks clocks) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.clocks = clocks;
  }

  public void note(long lastSerial) {
    serials.put(cluster.wallMillis(), lastSerial);
  }

  /** For a moment after the storm, when every new owner hears its voters' time. */
  public void checkShards(Restored restored) {
    restored.positions().forEach((shard, position) -> checkShard(restored, shard, position, false));
  }

  public void check(Restored restored) {
    restored.positions().forEach((shard, position) -> checkShard(restored, shard, position, true));
    SortedMap<String, Mail.Contents> mailboxes = mailboxesOf(restored);
    try {
      new MailAudit().checkReceived(mailboxes);
    } catch (Promise.Broken broken) {
      throw EVERY_MOMENT_RESTORES.broken(
          "at " + restored.millis() + ", " + broken.getMessage(), broken);
    }
    var later = serials.higherEntry(restored.dateMillis() + earlinessMillis(restored) + 1);
    boolean hasNoDate = hasNoDate(restored);
    for (Mail.Contents contents : mailboxes.values()) {
      for (Letter letter : contents.sent()) {
        EVERY_MOMENT_RESTORES.check(
            later == null || hasNoDate || letter.serial() <= later.getValue(),
            () -> letter + " was written after " + restored.millis());
      }
    }
  }

  /** A reader that was at {@code last} must be given the true log's next entries, and skip none. */
  public void checkFollowed(int shard, long last, long first, List<byte[]> entries) {
    List<Entry> log = oracle.committedLog(shard);
    boolean isRight = first > last && first - 1 + entries.size() <= log.size();
    for (long position = last + 1; isRight && position < first + entries.size(); position++) {
      byte[] changes = Backlog.unwrap(log.get((int) position - 1).changes());
      byte[] given = position < first ? new byte[0] : entries.get((int) (position - first));
      isRight = given.length == 0 ? Stamps.isVoid(changes) : Arrays.equals(changes, given);
    }
    EVERY_MOMENT_RESTORES.check(
        isRight, () -> "a reader of shard %d went from %d to %d".formatted(shard, last, first));
  }

  /** Returns what each mailbox had sent and received. */
  public static SortedMap<String, Mail.Contents> mailboxesOf(Restored restored) {
    var all = new TreeMap<String, Mail.Contents>();
    for (StoredValue value : restored.values()) {
      if (value.value() instanceof Map<?, ?> fields) {
        Mail.Contents contents =
            all.computeIfAbsent(
                value.object().id(), _ -> new Mail.Contents(new ArrayList<>(), new ArrayList<>()));
        (value.name().equals("sent") ? contents.sent() : contents.received())
            .add(Json.read(Json.write(fields), Letter.class));
      }
    }
    return all;
  }

  /**
   * Only an owner whom the backup has not heard of yet may have written what the moment lacks, and
   * only if the moment had passed by some clock when it began.
   */
  private void checkShard(Restored restored, int shard, long position, boolean mayHaveMissedTime) {
    List<Entry> log = oracle.committedLog(shard);
    EVERY_MOMENT_RESTORES.check(
        position <= log.size(), () -> "shard " + shard + " has entries that were never committed");
    var truth = new ShardState();
    log.subList(0, (int) position).forEach(entry -> truth.apply(entry.changes()));
    EVERY_MOMENT_RESTORES.check(
        digestOf(truth) == digestOf(restored.stateOf(shard)),
        () ->
            "shard %d at %d is not what its log says at %d"
                .formatted(shard, restored.millis(), position));
    long millis = 0;
    for (int at = 0; at < log.size() && millis <= restored.millis(); at++) {
      byte[] changes = Backlog.unwrap(log.get(at).changes());
      millis = Stamps.millisOf(changes, millis);
      boolean isDue = millis <= restored.millis();
      boolean isExcused =
          Stamps.isVoid(changes)
              || (mayHaveMissedTime
                  && isDue
                  && log.get(at).epoch() > restored.epochOf(shard)
                  && isSucceededLate(restored, shard));
      int next = at + 1;
      EVERY_MOMENT_RESTORES.check(
          isDue == (at < position) || isExcused,
          () ->
              "shard %d at %d is cut at %d, on the wrong side of %d"
                  .formatted(shard, restored.millis(), position, next));
    }
  }

  private boolean isSucceededLate(Restored restored, int shard) {
    long fastestMillis =
        Math.max(
            0,
            errorsByMachine(restored).mapToLong(LongSummaryStatistics::getMax).max().orElseThrow());
    long beganNanos = oracle.succeededAt(shard, restored.epochOf(shard)).orElseThrow();
    return wallMillisAt(beganNanos) + fastestMillis + CUTS_AHEAD_MILLIS >= restored.dateMillis();
  }

  /**
   * An owner has dated its writes before it heard of an era, or while the clocks disagreed. No date
   * may stand for such a moment, so {@link DateAudit} makes no such exception.
   */
  private static boolean hasNoDate(Restored restored) {
    return restored
        .stamps()
        .anyMatch(it ->
            Eras.of(new Decoder(it).number()) < Eras.of(restored.millis())
                || Stamps.isInDoubt(new Decoder(it)));
  }

  /**
   * The time goes by most clocks, so never by the slowest alone. As the manual says, a wrong one
   * moves it by a second at most: its node goes by its peers' readings, which come late.
   */
  private long earlinessMillis(Restored restored) {
    long worstMillis =
        cluster.machines().stream().flatMapToLong(clocks::errorsOf).map(Math::abs).max().orElse(0);
    long wrongMillis =
        Math.min(Math.min(worstMillis, clocks.spreadMillisSince(0)), DateAudit.SLACK_MILLIS);
    long secondSlowestMillis =
        errorsByMachine(restored)
            .mapToLong(LongSummaryStatistics::getMin)
            .sorted()
            .skip(1)
            .findFirst()
            .orElseThrow();
    return wrongMillis - Math.min(0, secondSlowestMillis);
  }

  /**
   * In a moment whose dates are not days off, a clock that is counts as the nearest that is not.
   */
  private Stream<LongSummaryStatistics> errorsByMachine(Restored restored) {
    boolean isPlausible =
        DateAudit.isPlausible(restored.dateMillis() - cluster.wallMillis())
            && !restored.hasWritesDatedLongBefore(cluster.wallMillis());
    LongSummaryStatistics bounds =
        cluster.machines().stream()
            .flatMapToLong(clocks::errorsOf)
            .filter(it -> !isPlausible || DateAudit.isPlausible(it))
            .summaryStatistics();
    return cluster.machines().stream()
        .map(machine ->
            clocks
                .errorsOf(machine)
                .map(it -> Math.clamp(it, bounds.getMin(), bounds.getMax()))
                .summaryStatistics());
  }

  private long wallMillisAt(long nanos) {
    return cluster.wallMillis() - cluster.scheduler().now() / 1_000_000 + nanos / 1_000_000;
  }

  /** The backup's own rows change in entries that it does not upload. */
  private static long digestOf(ShardState state) {
    var copy = new ShardState();
    state.rows().forEach(copy::put);
    copy.deleteRange(Layout.BACKUP.bytes(), Layout.BACKUP.end().bytes());
    copy.deleteRange(Layout.UNSENT.bytes(), Layout.UNSENT.end().bytes());
    return copy.digest();
  }
}
