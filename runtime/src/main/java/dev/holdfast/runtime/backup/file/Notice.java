package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Word that a shard has had a new owner. A deposed owner may not know it, and go on saying that the
 * shard has nothing new. A notice ends the claims of all earlier epochs.
 *
 * @param sinceMillis nothing that the notice's bearer has from that owner is dated earlier
 */
public record Notice(int shard, long epoch, long sinceMillis) {
  /** Reads what {@link #write} wrote. */
  public static Notice read(Decoder in) {
    return new Notice(in.count(), in.number(), in.number());
  }

  /** Writes what {@link #read} reads. */
  public void write(Encoder out) {
    out.number(shard).number(epoch).number(sinceMillis);
  }
}
