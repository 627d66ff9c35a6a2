package dev.holdfast.server.store.buffer;

import static dev.holdfast.replication.port.StoreReader.PREFIX_BYTES;

import java.util.Arrays;

/**
 * A Bloom filter of key prefixes. One probe spares the load of a cold object a search of every run
 * or table. Any thread may add to it, and a reader sees what was added before the rows that it has
 * in hand were published.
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

  /** Returns false only if no key from {@code from} to {@code to}, inclusive, has been added. */
  public boolean mayHave(byte[] from, byte[] to) {
    return isSaturated
        || !isOnePrefix(from, to)
        || prefixes.mayContain(RunFilter.hash(from, PREFIX_BYTES));
  }

  public void add(Row row) {
    addKey(row.key, row.keyLength);
  }

  private void addKey(byte[] key, int length) {
    if (length >= PREFIX_BYTES) {
      prefixes.addAtomically(RunFilter.hash(key, PREFIX_BYTES));
    }
  }

  void addRange(byte[] from, byte[] to) {
    isSaturated |= !isOnePrefix(from, to);
    addKey(from, from.length);
  }
}
