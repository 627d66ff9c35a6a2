package dev.holdfast.runtime.forward;

/**
 * Recognises requests that this node has refused before, by their keys. It forgets old ones and may
 * confuse two, which only changes how soon somebody is refused. For the loop only.
 */
final class Returners {
  /** A few seconds of one node's refusals in a surge. */
  private static final int SLOTS = 1 << 16;

  private int[] hashes = {};

  void onRefused(String key) {
    if (hashes.length == 0) {
      hashes = new int[SLOTS];
    }
    hashes[slotOf(key)] = key.hashCode();
  }

  boolean wasRefused(String key) {
    return hashes.length > 0 && hashes[slotOf(key)] == key.hashCode();
  }

  /** Fibonacci hashing, since keys that count upward have hashes that do. */
  private static int slotOf(String key) {
    return (key.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
  }
}
