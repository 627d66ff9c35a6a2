package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.Changes;
import org.jspecify.annotations.Nullable;

/** One change that a turn has made to a key. A null value deletes the key. */
final class Write {
  final Key key;
  final int hash;

  /** Whether a turn may ask for this key by itself. If not, only scans and the log see it. */
  final boolean isIndexed;

  byte @Nullable [] value;

  /** How much it adds to an entry. */
  int entryBytes;

  /** The write to the same key by an earlier turn of the batch, if there is one. */
  @Nullable Write earlier;

  /** The next older write in the same bucket of {@link Writes}. */
  @Nullable Write next;

  // The batch's lock guards these three, which are for the EntryBuilder.
  @Nullable Write nextInTable;
  boolean isLogged;

  /** Whether a later turn that has ended wrote the same key. */
  boolean isReplaced;

  boolean isOfPresentTurn = true;

  Write(Key key, int hash, boolean isIndexed, byte @Nullable [] value) {
    this.key = key;
    this.hash = hash;
    this.isIndexed = isIndexed;
    this.value = value;
    entryBytes = (int) Changes.sizeOf(key.bytes(), value);
  }
}
