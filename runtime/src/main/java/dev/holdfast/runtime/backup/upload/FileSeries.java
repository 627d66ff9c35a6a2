package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Notice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names and heads the files that one run of a node writes into one backup. For the loop only. */
final class FileSeries {
  /** A reader needs at most so many files before the ones that it is after. */
  private static final int FILES_PER_ROLL = 300;

  private static final byte[] UNCHANGED = {};

  private final Marker backup;
  private final String run;
  private final Site site;
  private final Witness witness;
  private final List<Integer> released = new ArrayList<>();
  private @Nullable LogName last;
  private @Nullable LogName lastRoll;
  private boolean mayOverwrite;
  private byte[] schemas = UNCHANGED;
  private int format;
  private long frontierMillis;
  private long composedMillis;

  /** A file that is ready to be encoded. */
  record Draft(LogName name, LogFile.Header header, List<LogFile.Filled> spans) {}

  /** {@code earlier} counts this run's series so far. Each has its own folder and numbers. */
  FileSeries(Marker backup, Peer self, int earlier, Site site) {
    this.backup = backup;
    this.site = site;
    run =
        self.node().name()
            + "-"
            + self.run()
            + (earlier == 0 ? "" : "." + earlier)
            + LogName.CONFIRMED
            + backup.suffix();
    witness = new Witness(run, site.settings());
  }

  Witness witness() {
    return witness;
  }

  Marker backup() {
    return backup;
  }

  void release(int shard) {
    released.add(shard);
  }

  void advanceTo(long millis) {
    frontierMillis = millis;
  }

  /** The put may yet arrive, and would then undo whatever had taken that file's place. */
  void onFailure() {
    mayOverwrite = false;
  }

  /** A reader has lost track of the run's claims by this file, so they must be repeated. */
  void rollAfter(LogName read) {
    if (read.run().equals(run) && lastRoll != null && lastRoll.number() <= read.number()) {
      lastRoll = null;
    }
  }

  /** Whether it has files, and all are of eras before that of a time. */
  boolean endsBeforeEraOf(long millis) {
    return last != null && Eras.of(last.millis()) < Eras.of(millis);
  }

  boolean isRollDue(long nowMillis) {
    return last == null
        || lastRoll == null
        || last.number() - lastRoll.number() >= FILES_PER_ROLL
        || nowMillis - lastRoll.millis() >= site.settings().rollMillis();
  }

  /** A file that only moves the frontier takes the place of the one before, if that did no more. */
  Draft next(
      long nowMillis,
      int nowFormat,
      List<Notice> notices,
      List<Claim> claims,
      List<LogFile.Filled> spans) {
    boolean isRoll = isRollDue(nowMillis);
    byte[] known = site.schemas().get();
    boolean hasSchemas = isRoll || !Arrays.equals(known, schemas);
    var header =
        new LogFile.Header(
            frontierMillis,
            nowFormat,
            hasSchemas ? known : UNCHANGED,
            composedMillis == 0 ? nowMillis : composedMillis,
            notices,
            List.copyOf(released),
            claims);
    boolean isEmpty =
        !hasSchemas
            && format == nowFormat
            && Stream.of(notices, released, claims, spans).allMatch(List::isEmpty);
    LogName name = last;
    // Some stores take only one write a second for each name.
    boolean isSoon =
        TimeUnit.MILLISECONDS.toNanos(nowMillis - composedMillis)
            < 3 * site.settings().periodNanos();
    if (name == null || !isEmpty || !mayOverwrite || isSoon) {
      name = new LogName(run, nowMillis, name == null ? 0 : name.number() + 1, isRoll);
    }
    last = name;
    lastRoll = isRoll ? name : lastRoll;
    mayOverwrite = isEmpty;
    schemas = known;
    format = nowFormat;
    composedMillis = nowMillis;
    released.clear();
    return new Draft(name, header, spans);
  }
}
