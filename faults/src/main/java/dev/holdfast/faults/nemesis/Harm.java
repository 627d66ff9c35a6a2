package dev.holdfast.faults.nemesis;

import java.util.Locale;

/** What can be done to one process. */
public enum Harm {
  KILL(Means.SIGNALS),
  /** SIGTERM, on which a node hands its shards over. */
  TERMINATE(Means.SIGNALS),
  PAUSE(Means.SIGNALS),
  /** A pause of at least 15 seconds. */
  LONG_PAUSE(Means.SIGNALS),
  /** A kill that also takes rule D2's mark. */
  REBOOT(Means.SIGNALS),
  EMPTY_DISK(Means.DESTRUCTION),
  OLD_DISK(Means.DESTRUCTION),
  /** An old disk with no mark to give it away. */
  OLD_DISK_AND_REBOOT(Means.DESTRUCTION),
  /** Cut off from all other processes, though clients still reach it. */
  PARTITION(Means.SHIM),
  /** It hears, but is not heard. */
  MUTE(Means.SHIM),
  /** It is heard, but does not hear. */
  DEAFEN(Means.SHIM),
  /** Cut off from some other processes. */
  PARTIAL_PARTITION(Means.SHIM),
  DELAY(Means.SHIM),
  LOSS(Means.SHIM),
  STALLED_DISK(Means.SHIM),
  FULL_DISK(Means.SHIM),
  FAILING_SYNC(Means.SHIM),
  CLOCK_JUMP(Means.SHIM);

  private enum Means {
    SIGNALS,
    DESTRUCTION,
    SHIM
  }

  private final Means means;

  Harm(Means means) {
    this.means = means;
  }

  /** Returns whether it costs a copy of the data. The promises allow that for only a minority. */
  boolean destroys() {
    return means == Means.DESTRUCTION;
  }

  public boolean needsShim() {
    return means == Means.SHIM;
  }

  /** Only nodes promise anything about a disk that reports errors. */
  boolean suitsCoordinator() {
    return this != FULL_DISK && this != FAILING_SYNC;
  }

  static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
