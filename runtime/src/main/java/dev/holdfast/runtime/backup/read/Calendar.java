package dev.holdfast.runtime.backup.read;

import static dev.holdfast.runtime.backup.file.Eras.STEP_MILLIS;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the moment that a date stands for. Wrong clocks may have left a date out, or shown it
 * twice. It refuses such a date, since the moment that bears it may lack writes that were saved by
 * then.
 */
public final class Calendar {
  private static final int RUNS_AT_ONCE = 16;
  private static final long NEVER = Long.MAX_VALUE;

  /** Up to this format, one fast clock could make the time leap, and leave no trace of that. */
  private static final int LAST_FORMAT_THAT_LEAPT = 12;

  private final Archive archive;
  private final List<String> runs;

  /** The time of each era's first file. */
  private final List<Long> starts = new ArrayList<>();

  /** Reads which eras the backup has. */
  public Calendar(Archive archive) throws IOException {
    this.archive = archive;
    runs = archive.runs();
    for (Optional<LogName> first = fileFrom(0); first.isPresent(); ) {
      starts.add(first.get().millis());
      long nextEra = Eras.timeOf(Eras.of(first.get().millis()) + 1, 0);
      first = earliest(run -> entryOf(run, nextEra));
    }
  }

  /** Returns a date, after the year 2108, that stands for this moment whatever the clocks did. */
  public static long nameOf(long millis) {
    return millis + Eras.MILLIS;
  }

  /** Returns the time that has this date in the last era. */
  long latest(long dateMillis) {
    return starts.isEmpty() ? dateMillis : inEraOf(starts.getLast(), dateMillis);
  }

  /** Takes a date or a {@linkplain #nameOf name}. {@code nowMillis} is the reader's own date. */
  public long timeOf(long dateMillis, long nowMillis) throws IOException {
    if (dateMillis >= Eras.MILLIS) {
      return dateMillis - Eras.MILLIS;
    } else if (starts.isEmpty() || dateMillis < 0) {
      return dateMillis;
    }
    var bearers = new ArrayList<Long>();
    var trusted = new ArrayList<Long>();
    boolean isNextUndone = false;
    boolean isSkipped = false;
    // For a while after a step, the clocks show the next era's dates, and not the last one's.
    boolean isUnfollowed =
        isShortlyBefore(dateMillis, nowMillis) && reaches(latest(nowMillis + STEP_MILLIS));
    for (int i = starts.size() - 1; i >= 0; i--) {
      boolean isLast = i == starts.size() - 1;
      boolean isUndone = !isNextUndone && i > 0 && !isLast && isSetBack(i) != isSetBack(i + 1);
      long millis = inEraOf(starts.get(i), dateMillis);
      List<Long> laterDates =
          Stream.concat(starts.stream().skip(i + 1L).map(Eras::dateOf), Stream.of(nowMillis))
              .toList();
      isUnfollowed |= i > 0 && !isUndone && isShortlyBefore(millis, starts.get(i));
      // A shard may be older than the first file.
      isSkipped |= i == 0 && millis < starts.get(i) && isLeaptOver(millis, laterDates);
      if (millis >= starts.get(i) && (starts.size() == 1 || reaches(millis))) {
        if (isLeaptOver(millis, laterDates)) {
          isSkipped = true;
        } else if (mayBeLeaptOver(millis)) {
          throw refusal(dateMillis, "may have been", List.of(millis));
        } else {
          bearers.addFirst(millis);
          boolean mayBeLeftOut =
              !isLast && !isNextUndone && !reaches(millis + Eras.DELAY_MILLIS_MAX);
          if (!isUndone && !mayBeLeftOut && (starts.size() == 1 || !isSplit(millis))) {
            trusted.add(millis);
          }
        }
      }
      isNextUndone = isUndone;
    }
    if (trusted.size() == 1 && !isUnfollowed) {
      return trusted.getFirst();
    } else if (bearers.isEmpty() && !isSkipped && !isUnfollowed) {
      // Beyond either end, the search for the moment says what the backup has.
      if (latest(dateMillis) >= starts.getLast()) {
        return latest(dateMillis);
      } else if (dateMillis < Eras.dateOf(starts.getFirst())) {
        return inEraOf(starts.getFirst(), dateMillis);
      }
    }
    throw refusal(dateMillis, "were", bearers);
  }

  static NoSuchMomentException refusal(long dateMillis, String were, List<Long> bearers) {
    String way =
        bearers.isEmpty()
            ? "No moment bears that date. The writes of that time bear the date that the clocks"
                + " showed"
            : "To take a moment that bears that date all the same, give "
                + bearers.stream()
                    .map(it -> Instant.ofEpochMilli(nameOf(it)).toString())
                    .collect(Collectors.joining(", or for a later one "));
    return new NoSuchMomentException(
        "the backup cannot tell which moment %s was, since the cluster's clocks %s wrong. %s"
            .formatted(Moments.textOf(dateMillis), were, way),
        ShardChain.NONE);
  }

  private static boolean isShortlyBefore(long millis, long laterMillis) {
    return millis < laterMillis && millis >= laterMillis - Eras.DELAY_MILLIS_MAX;
  }

  /** Whether an era began at a date that the one before it had passed. */
  private boolean isSetBack(int index) throws IOException {
    return reaches(inEraOf(starts.get(index - 1), Eras.dateOf(starts.get(index))));
  }

  /** Whether a node vouched for this time before its era ended. One that is cut off names files. */
  private boolean reaches(long millis) throws IOException {
    for (String run : runs) {
      if (reaches(run, millis)) {
        return true;
      }
    }
    return false;
  }

  private boolean reaches(String run, long millis) throws IOException {
    List<LogName> later =
        LogName.page(archive.bucket(), run, millis, null).stream()
            .filter(it -> Eras.of(it.millis()) == Eras.of(millis))
            .toList();
    return lastFrontierOf(later) >= millis || isWitnessedBy(run, millis);
  }

  /** Nodes that are cut off from each other may change eras at different times. */
  private boolean isSplit(long millis) throws IOException {
    long eraBegins = inEraOf(millis, 0);
    for (String run : runs.stream().filter(it -> !LogName.isWitness(it)).toList()) {
      long began = timeFrom(run, 0);
      long entered = entryOf(run, eraBegins).map(LogName::millis).orElse(NEVER);
      boolean hasLeft = entryOf(run, eraBegins + Eras.MILLIS).isPresent();
      if ((began < eraBegins && entered != NEVER && entered > millis)
          || (began <= millis
              && hasLeft
              && !reaches(run, millis)
              && !reaches(LogName.witnessOf(run), millis))) {
        return true;
      }
    }
    return false;
  }

  private long timeFrom(String run, long millis) throws IOException {
    return LogName.first(archive.bucket(), run, millis).map(LogName::millis).orElse(NEVER);
  }

  private boolean isWitnessed(long millis) throws IOException {
    for (String run : runs) {
      if (isWitnessedBy(run, millis)) {
        return true;
      }
    }
    return false;
  }

  /** An idle node overwrites its last file, whose name then says nothing of how far it reaches. */
  private boolean isWitnessedBy(String run, long millis) throws IOException {
    long fromMillis = millis - 2 * LogName.ROLL_MILLIS_MAX;
    return lastFrontierOf(LogName.list(archive.bucket(), run, fromMillis, millis)) >= millis;
  }

  /**
   * A stretch with no files is an outage, unless the clocks have since shown a date before its end,
   * or a node saw the time leap.
   */
  private boolean isLeaptOver(long millis, List<Long> laterDates) throws IOException {
    Optional<LogName> next = fileAfterSilence(millis);
    for (int i = 0; next.isPresent() && i < laterDates.size(); i++) {
      long laterMillis = inEraOf(millis, laterDates.get(i));
      if (next.get().millis() - laterMillis > STEP_MILLIS
          && (laterMillis >= millis || next.equals(fileFrom(laterMillis)))) {
        return !isWitnessed(millis);
      }
    }
    return next.isPresent() && wasSeenToLeap(millis) && !isWitnessed(millis);
  }

  private boolean wasSeenToLeap(long millis) throws IOException {
    for (String run : runs.stream().filter(LogName::isWitness).toList()) {
      List<LogName> leap =
          LogName.first(archive.bucket(), run, millis).filter(it -> !it.isRoll()).stream().toList();
      if (!leap.isEmpty() && lastFrontierOf(leap) < millis) {
        return true;
      }
    }
    return false;
  }

  /** In an old format, such a stretch may be a leap though nothing refutes it. */
  private boolean mayBeLeaptOver(long millis) throws IOException {
    Optional<LogName> next = fileAfterSilence(millis);
    return next.isPresent()
        && headerOf(next.get()).filter(it -> it.format() <= LAST_FORMAT_THAT_LEAPT).isPresent()
        && !isWitnessed(millis);
  }

  private Optional<LogName> fileAfterSilence(long millis) throws IOException {
    return fileFrom(millis)
        .filter(
            it -> Eras.of(it.millis()) == Eras.of(millis) && it.millis() - millis > STEP_MILLIS);
  }

  private long lastFrontierOf(List<LogName> files) throws IOException {
    for (LogName name : files.reversed()) {
      Optional<LogFile.Header> header = headerOf(name);
      if (header.isPresent()) {
        return header.get().frontierMillis();
      }
    }
    return ShardChain.NONE;
  }

  private Optional<LogFile.Header> headerOf(LogName name) throws IOException {
    try {
      return Optional.of(LogFile.read(archive.bucket(), name, archive.compression()).header());
    } catch (DamagedFileException _) {
      return Optional.empty(); // The search for the moment reports it, if it matters.
    }
  }

  private Optional<LogName> fileFrom(long millis) throws IOException {
    return earliest(run -> LogName.first(archive.bucket(), run, millis));
  }

  /**
   * Returns a run's first file from an era's beginning on. A node may die as it begins an era that
   * the others never hear of, so files that vouch for none of it do not count.
   */
  private Optional<LogName> entryOf(String run, long eraBegins) throws IOException {
    List<LogName> files = LogName.page(archive.bucket(), run, eraBegins, null);
    return files.size() >= Bucket.PAGE || lastFrontierOf(files) >= eraBegins
        ? Optional.of(files.getFirst())
        : Optional.empty();
  }

  private Optional<LogName> earliest(Archive.Read<String, Optional<LogName>> ofRun)
      throws IOException {
    var firsts = new ArrayList<LogName>();
    archive.readAll(runs, RUNS_AT_ONCE, ofRun, (_, first) -> first.ifPresent(firsts::add));
    return firsts.stream().min(Comparator.comparingLong(LogName::millis));
  }

  private static long inEraOf(long millis, long dateMillis) {
    return Eras.timeOf(Eras.of(millis), dateMillis);
  }
}
