package dev.holdfast.replication.recovery;

/** What a replica's log is worth as evidence in a takeover (D2, D3), from most to least. */
public enum Trust {
  /** It holds all that it ever acknowledged. */
  TRUSTED,
  /** Nothing looks wrong, but there is no proof, as after a reboot. */
  UNPROVEN,
  /** It is known to be new, behind or damaged. */
  LOST;

  public Trust atMost(Trust other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
