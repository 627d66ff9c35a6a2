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
 * @param backup the {@link Marker#id}, or 0 if the first place that is found will do
 * @param saved the position of the last entry that was uploaded
 * @param cursor the entries from there up to this position are {@linkplain Stamps#isVoid void}
 * @param wholeSinceMillis see {@link Claim#wholeSinceMillis}
 * @param loggedBytes how much has been uploaded since the base
 * @param changedMillis see {@link Claim#changedMillis}
 */
record Ledger(
    long backup,
    long timeline,
    long saved,
    long cursor,
    @Nullable Base base,
    long wholeSinceMillis,
    long loggedBytes,
    long changedMillis) {
  static Ledger read(Decoder in) {
    return new Ledger(
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        Base.read(in),
        in.number(),
        in.number(),
        in.number());
  }

  /** Nothing has been uploaded, and nothing up to that position will be but in a base. */
  static Ledger lackingUpTo(long backup, long timeline, long position) {
    return new Ledger(backup, timeline, position, position, null, 0, 0, 0);
  }

  Changes toEntry() {
    var out = new Encoder().number(backup).number(timeline).number(saved).number(cursor);
    Base.write(base, out).number(wholeSinceMillis).number(loggedBytes).number(changedMillis);
    return new Changes().put(Layout.BACKUP_LEDGER.bytes(), out.toBytes());
  }

  /** Whether there is no base, or entries since then were lost before they could be uploaded. */
  boolean isBroken() {
    return wholeSinceMillis == 0;
  }

  Ledger passing(long position) {
    return new Ledger(
        backup, timeline, saved, position, base, wholeSinceMillis, loggedBytes, changedMillis);
  }

  Ledger saving(long position, long bytes, long millis) {
    boolean isAfterBase = base == null || position > base.position();
    long changed = changedMillis == 0 && isAfterBase ? millis : changedMillis;
    return new Ledger(
        backup, timeline, position, position, base, wholeSinceMillis, loggedBytes + bytes, changed);
  }

  Ledger in(long marker) {
    return new Ledger(
        marker, timeline, saved, cursor, base, wholeSinceMillis, loggedBytes, changedMillis);
  }

  Ledger broken() {
    return new Ledger(backup, timeline, saved, cursor, base, 0, loggedBytes, changedMillis);
  }

  Ledger brokenUpTo(long position) {
    return new Ledger(backup, timeline, position, position, base, 0, loggedBytes, changedMillis);
  }

  /** {@code atStart} is this ledger as it was when the base was asked for. */
  Ledger basedOn(Base next, Ledger atStart) {
    long changed = saved > next.position() ? next.millis() : 0;
    return new Ledger(
        backup,
        timeline,
        saved,
        cursor,
        next,
        isBroken() ? next.millis() : wholeSinceMillis,
        loggedBytes - atStart.loggedBytes,
        changed);
  }
}
