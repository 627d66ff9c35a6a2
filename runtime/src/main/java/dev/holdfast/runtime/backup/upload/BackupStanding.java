package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * How one node's continuous backup is doing.
 *
 * @param backup the id of the marker that the node has found, or 0
 * @param lagMillis how old the newest moment is that can be restored, as last read back
 * @param shardsWithoutBase how many cannot be restored until a base has been uploaded
 * @param failure why the last attempt failed, or empty
 */
public record BackupStanding(
    long backup, long lagMillis, int shardsWithoutBase, long uploadedBytes, String failure) {
  /** Reads what {@link #write} wrote. */
  public static BackupStanding read(Decoder in) {
    return new BackupStanding(in.number(), in.number(), in.count(), in.number(), in.text());
  }

  /** Writes what {@link #read} reads. */
  public void write(Encoder out) {
    out.number(backup)
        .number(lagMillis)
        .number(shardsWithoutBase)
        .number(uploadedBytes)
        .text(failure);
  }
}
