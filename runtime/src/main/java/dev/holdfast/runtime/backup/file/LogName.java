package dev.holdfast.runtime.backup.file;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a {@link LogFile}. Those of one run sort in their order.
 *
 * @param run the folder of one run of one node
 * @param millis no entry in the file is dated later
 * @param number counts the run's files, so that a missing one shows
 * @param isRoll whether the file repeats all the run's claims, so that a reader may begin with it
 */
public record LogName(String run, long millis, long number, boolean isRoll) {
  /** Holds a folder for each run. */
  public static final String FOLDER = "log";

  /** Comes before the marker's id in the run of a node that has its frontiers confirmed. */
  public static final String CONFIRMED = ".c";

  /** A run that can upload at all writes a roll at least so often. */
  public static final long ROLL_MILLIS_MAX = 3_600_000;

  private static final String WITNESS = ".w";

  /** A folder holds about a quarter of an hour's files. */
  private static final long FOLDER_MILLIS = 1_000_000;

  private static final long MILLIS_MAX = 999_999_999 * FOLDER_MILLIS;
  private static final Pattern FORM =
      Pattern.compile(FOLDER + "/([^/]+)/(\\d{9})/(\\d{6})-(\\d{12})(-roll)?");

  /**
   * Returns the folder in which a run says what times it saw pass while it could vouch for none.
   */
  public static String witnessOf(String run) {
    return run.replaceFirst("\\" + CONFIRMED + "-\\p{XDigit}+$", WITNESS + "$0");
  }

  /** Returns whether a folder is {@linkplain #witnessOf such a one}. */
  public static boolean isWitness(String run) {
    return run.matches(".*\\" + WITNESS + "\\" + CONFIRMED + "-\\p{XDigit}+");
  }

  /** Lists a run's files from one moment through another. */
  public static List<LogName> list(Bucket bucket, String run, long fromMillis, long throughMillis)
      throws IOException {
    String before = prefixOf(run, Math.min(throughMillis, MILLIS_MAX) + 1);
    return bucket.listBetween(FOLDER + "/" + run, prefixOf(run, fromMillis), before).stream()
        .flatMap(name -> parse(name).stream())
        .toList();
  }

  /** Returns a run's first file from a moment on. */
  public static Optional<LogName> first(Bucket bucket, String run, long fromMillis)
      throws IOException {
    return page(bucket, run, fromMillis, null).stream().findFirst();
  }

  /** Returns some of a run's next files: after {@code last}, or else from a moment on. */
  public static List<LogName> page(
      Bucket bucket, String run, long fromMillis, @Nullable LogName last) throws IOException {
    String after = last == null ? prefixOf(run, fromMillis) : last.toString();
    return bucket.list(FOLDER + "/" + run, after).stream()
        .flatMap(name -> parse(name).stream())
        .toList();
  }

  /** Returns whether this file of a run comes after another. */
  public boolean isAfter(LogName other) {
    return millis == other.millis ? number > other.number : millis > other.millis;
  }

  @Override
  public String toString() {
    return prefixOf(run, millis)
        + String.format(Locale.ROOT, "-%012d%s", number, isRoll ? "-roll" : "");
  }

  /** Reads a name, if it is that of a log's file. */
  public static Optional<LogName> parse(String name) {
    Matcher parts = FORM.matcher(name);
    return parts.matches()
        ? Optional.of(
            new LogName(
                parts.group(1),
                Long.parseLong(parts.group(2) + parts.group(3)),
                Long.parseLong(parts.group(4)),
                parts.group(5) != null))
        : Optional.empty();
  }

  private static String prefixOf(String run, long millis) {
    long at = Math.clamp(millis, 0, MILLIS_MAX);
    return String.format(
        Locale.ROOT, "%s/%s/%09d/%06d", FOLDER, run, at / FOLDER_MILLIS, at % FOLDER_MILLIS);
  }
}
