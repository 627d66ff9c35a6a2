package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.state.Layout;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard's backup has got. The owner keeps it in the shard's head, so the next one goes on
 * without asking the bucket. One that is out of date costs only a repeated upload.
 *
 * @param backup the {@link Marker#id}
 * @param saved the position of the last entry that was uploaded
 * @param cursor the entries from there up to this position are {@linkplain Stamps#isVoid void}
 * @param isBroken whether entries since the base were lost before they could be uploaded
 * @param loggedBytes how much has been uploaded since the base
 * @param changedMillis see {@link Claim#changedMillis}
 */
record Ledger(
    long backup,
    long timeline,
    long saved,
    long cursor,
    @Nullable Base base,
    boolean isBroken,
    long loggedBytes,
    long changedMillis) {
  static Ledger read(Decoder in) {
    return new Ledger(
        in.number(), in.number(), in.number(), in.number(), Base.read(in), in.flag(), in.number(), in.number());
  }

  Changes toEntry() {
    var out = new Encoder().number(backup).number(timeline).number(saved).number(cursor);
    Base.write(base, out).flag(isBroken).number(loggedBytes).number(changedMillis);
    return new Changes().put(Layout.BACKUP_LEDGER.bytes(), out.toBytes());
  }

  Ledger passing(long position) {
    return new Ledger(backup, timeline, saved, position, base, isBroken, loggedBytes, changedMillis);
  }

  Ledger saving(long position, long bytes, long millis) {
    boolean isAfterBase = base == null || position > base.position();
    long changed = changedMillis == 0 && isAfterBase ? millis : changedMillis;
    return new Ledger(backup, timeline, position, position, base, isBroken, loggedBytes + bytes, changed);
  }

  Ledger brokenUpTo(long position) {
    return new Ledger(backup, timeline, position, position, base, true, loggedBytes, changedMillis);
  }

  /** {@code atStart} is this ledger as it was when the base was asked for. */
  Ledger basedOn(Base next, Ledger atStart) {
    long changed = saved > next.position() ? next.millis() : 0;
    return new Ledger(backup, timeline, saved, cursor, next, false, loggedBytes - atStart.loggedBytes, changed);
  }
}
