package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.Arrays;

/**
 * The time with which an entry may begin. One that has none is of the same moment as the entry
 * before it. The stamp is an ordinary put, so a shard's next owner finds the last in its head.
 */
public final class Stamps {
  private static final byte[] CLOCK = Layout.BACKUP_CLOCK.bytes();

  private Stamps() {}

  /** Begins an entry with a stamp. */
  public static Changes of(long millis) {
    return of(millis, false);
  }

  /**
   * {@code isInDoubt} says that its date, or an earlier entry's, may be wrong. Builds before format
   * 15 read no further than the time.
   */
  public static Changes of(long millis, boolean isInDoubt) {
    Encoder stamp = new Encoder(9).number(millis);
    return new Changes(24).put(CLOCK, (isInDoubt ? stamp.flag(true) : stamp).toBytes());
  }

  /** Reads the row of a stamp. */
  public static boolean isInDoubt(Decoder row) {
    var _ = row.number();
    return row.hasMore() && row.flag();
  }

  /**
   * Returns whether the stamp in an entry or in a base's rows is in doubt, or {@code otherwise}.
   */
  public static boolean isInDoubt(byte[] changes, boolean otherwise) {
    for (var change = new ChangeReader(changes); change.next(); ) {
      if (isStamp(change)) {
        int start = change.valueStart();
        return isInDoubt(
            new Decoder(Arrays.copyOfRange(changes, start, start + change.valueLength())));
      }
    }
    return otherwise;
  }

  /** Returns an entry's stamp, or {@code otherwise}. */
  public static long millisOf(byte[] entry, long otherwise) {
    var first = new ChangeReader(entry);
    if (!first.next() || !isStamp(first)) {
      return otherwise;
    }
    var in = new Decoder(entry);
    in.skip(first.valueStart());
    return in.number();
  }

  /** Returns whether an entry holds nothing but the backup's own bookkeeping, and no stamp. */
  public static boolean isVoid(byte[] entry) {
    for (var change = new ChangeReader(entry); change.next(); ) {
      var key = new Key(change.key());
      if (key.equals(Layout.BACKUP_CLOCK)
          || !(key.startsWith(Layout.BACKUP) || key.startsWith(Layout.UNSENT))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isStamp(ChangeReader change) {
    return !change.isDelete()
        && !change.isDeleteRange()
        && change.keyLength() == CLOCK.length
        && Arrays.equals(change.key(), CLOCK);
  }
}
