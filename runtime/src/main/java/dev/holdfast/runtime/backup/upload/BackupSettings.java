package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.LogName;

/**
 * The timings and bounds of a continuous backup.
 *
 * @param retentionMillis how far back moments are kept
 * @param periodNanos how often a node uploads while the cluster is written to
 * @param fileBytes how many bytes of entries, or of a base's rows, go into one file
 * @param rebaseBytes a shard gets a new base after at least so much log
 * @param rebaseMillis and at most so often for that reason
 * @param backlogBytes how much of their entries a node's own shards keep until they are uploaded
 */
public record BackupSettings(
    long retentionMillis,
    long periodNanos,
    int fileBytes,
    long rebaseBytes,
    long rebaseMillis,
    long backlogBytes) {
  private static final long HOUR_MILLIS = 3_600_000;

  /** At this rate a base that is renewed only for its age is paid for by waiting. */
  private static final long AGED_BYTES_PER_MILLI = 16;

  /** With the usual bound on the backlog. */
  public BackupSettings(
      long retentionMillis, long periodNanos, int fileBytes, long rebaseBytes, long rebaseMillis) {
    this(retentionMillis, periodNanos, fileBytes, rebaseBytes, rebaseMillis, 1 << 30);
  }

  /** Returns the defaults, with a retention. */
  public static BackupSettings keeping(long retentionMillis) {
    return new BackupSettings(retentionMillis, 500_000_000, 8 << 20, 16 << 20, 60_000);
  }

  /** Returns the same with another bound on the backlog. */
  public BackupSettings withBacklog(long bytes) {
    return new BackupSettings(
        retentionMillis, periodNanos, fileBytes, rebaseBytes, rebaseMillis, bytes);
  }

  /** A place that has failed for so long is away, and not just unreliable. */
  long awayNanos() {
    return 30 * periodNanos;
  }

  /** All the files that the newest moment needs are looked for so often. */
  long recountNanos() {
    return 60 * periodNanos;
  }

  /** While nobody writes, one file is overwritten so often, to show that nobody has. */
  long idleNanos() {
    return 10 * periodNanos;
  }

  /** A peer that has said nothing for so long is taken to be gone. */
  long silenceNanos() {
    return 25 * periodNanos;
  }

  /** A step of the clocks is followed once it has outlasted every reading from before it. */
  long doubtNanos() {
    return 30 * periodNanos;
  }

  /** A shard that writes little notes its progress in its log only so often. */
  long ledgerNanos() {
    return 10 * periodNanos;
  }

  /** A base is dated a little after the entries that follow it may first be in a file. */
  long slackMillis() {
    return Math.min(60_000, rollMillis());
  }

  long rollMillis() {
    return Math.min(LogName.ROLL_MILLIS_MAX, retentionMillis / 8);
  }

  /** A restore reads every file since the oldest change that no base has. */
  long changedMillisMax(long baseBytes) {
    return Math.min(Math.max(HOUR_MILLIS, baseBytes / AGED_BYTES_PER_MILLI), retentionMillis / 2);
  }
}
