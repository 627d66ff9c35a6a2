package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What a node has found by reading a backup back.
 *
 * @param backup the marker's id, or 0 if nothing is known
 * @param millis when it looked. A later verdict counts, even if its moment is older.
 * @param momentMillis the newest moment that can be restored. If none can, it is when the backup
 *     began.
 */
record Verdict(long backup, long millis, long momentMillis) {
  static final Verdict NONE = new Verdict(0, 0, 0);

  static Verdict read(Decoder in) {
    return new Verdict(in.number(), in.number(), in.number());
  }

  Encoder write(Encoder out) {
    return out.number(backup).number(millis).number(momentMillis);
  }
}
