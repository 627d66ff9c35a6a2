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
 */
public record BackupSettings(
    long retentionMillis, long periodNanos, int fileBytes, long rebaseBytes, long rebaseMillis) {
  private static final long HOUR_MILLIS = 3_600_000;

  /** At this rate a base that is renewed only for its age is paid for by waiting. */
  private static final long AGED_BYTES_PER_MILLI = 16;

  /** Returns the defaults, with a retention. */
  public static BackupSettings keeping(long retentionMillis) {
    return new BackupSettings(retentionMillis, 500_000_000, 8 << 20, 16 << 20, 60_000);
  }

  /** While nobody writes, one file is overwritten so often, to show that nobody has. */
  long idleNanos() {
    return 10 * periodNanos;
  }

  /** A shard that writes little notes its progress in its log only so often. */
  long ledgerNanos() {
    return 10 * periodNanos;
  }

  long rollMillis() {
    return Math.min(LogName.ROLL_MILLIS_MAX, retentionMillis / 8);
  }

  /** A restore reads every file since the oldest change that no base has. */
  long changedMillisMax(long baseBytes) {
    return Math.min(Math.max(HOUR_MILLIS, baseBytes / AGED_BYTES_PER_MILLI), retentionMillis / 2);
  }
}
