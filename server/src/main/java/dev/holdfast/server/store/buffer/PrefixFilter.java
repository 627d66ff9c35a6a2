package dev.holdfast.server.store.buffer;

import static dev.holdfast.replication.port.StoreReader.PREFIX_BYTES;

import java.util.Arrays;

/**
 * A Bloom filter of the key prefixes that some {@link WriteBuffer}s have changed. One probe spares
 * the load of a cold object a search of every run.
 *
 * <p>One thread adds to it, before it publishes a buffer. A reader must take the buffer first and
 * then ask the filter, so that it sees every bit which that buffer needs.
 */
public final class PrefixFilter {
  private final RunFilter prefixes;

  /** Whether a deleted range spans several prefixes, which the filter cannot list. */
  private boolean isSaturated;

  public PrefixFilter(int prefixesExpected) {
    prefixes = new RunFilter(prefixesExpected);
  }

  /** Returns whether all keys from {@code from} to {@code to} have one prefix. */
  public static boolean isOnePrefix(byte[] from, byte[] to) {
    return from.length >= PREFIX_BYTES
        && to.length >= PREFIX_BYTES
        && Arrays.equals(from, 0, PREFIX_BYTES, to, 0, PREFIX_BYTES);
  }

  /** Returns false only if no key from {@code from} to {@code to}, inclusive, has been changed. */
  public boolean mayHaveChanged(byte[] from, byte[] to) {
    return isSaturated
        || !isOnePrefix(from, to)
        || prefixes.mayContain(RunFilter.hash(from, PREFIX_BYTES));
  }

  /** Adds the key that is the first {@code length} bytes of {@code key}. */
  void addKey(byte[] key, int length) {
    if (length >= PREFIX_BYTES) {
      prefixes.add(RunFilter.hash(key, PREFIX_BYTES));
    }
  }

  void addRange(byte[] from, byte[] to) {
    isSaturated |= !isOnePrefix(from, to);
    addKey(from, from.length);
  }
}
