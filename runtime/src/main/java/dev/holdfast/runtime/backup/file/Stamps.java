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
    return new Changes(24).put(CLOCK, new Encoder(8).number(millis).toBytes());
  }

  /** Returns an entry's stamp, or {@code otherwise}. */
  public static long millisOf(byte[] entry, long otherwise) {
    var first = new ChangeReader(entry);
    if (!beginsWith(first, CLOCK)) {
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

  private static boolean beginsWith(ChangeReader first, byte[] key) {
    return first.next()
        && !first.isDelete()
        && !first.isDeleteRange()
        && first.keyLength() == key.length
        && Arrays.equals(first.key(), key);
  }
}
