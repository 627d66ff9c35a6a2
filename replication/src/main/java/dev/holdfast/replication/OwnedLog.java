package dev.holdfast.replication;

import dev.holdfast.replication.log.Entry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The log of one {@link Ownership}, as a backup reads it. Use it only on the loop. */
public interface OwnedLog {
  /** What {@link #wrapWith} may add to the largest entry. */
  int WRAPPING_BYTES_MAX = 64;

  /** Returns whether no entry has ever changed anything. It may be false all the same. */
  boolean isBlank();

  /** The entries up to this position are gone. */
  long base();

  /** The position of the last entry, which need not be committed. */
  long end();

  /**
   * Asks every replica to keep the entries after this position, as for a follower that lags. They
   * do so only within their bounds, and never slow a write for it.
   */
  void keepAfter(long position);

  /**
   * Reads applied entries: those that follow {@code after}, for about {@code bytes}. It gives none
   * if they are gone, and may answer inline.
   */
  void read(long after, long bytes, Consumer<List<Entry>> done);

  /** Has each later entry begin with the encoded changes that {@code preface} gives, if any. */
  void prefaceWith(Supplier<byte[]> preface);

  /**
   * Has each later entry, with its preface, pass through {@code wrapping} just before it is added.
   */
  void wrapWith(UnaryOperator<byte[]> wrapping);

  /** As {@link Ownership#appendLingering}, without the preface and the wrapping. */
  long appendBare(byte[] changes);
}
