package dev.holdfast.runtime.state;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;

/**
 * The backup that a shard was restored from, as its head records it.
 *
 * @param backup its id, or empty for a shard that began empty
 * @param epochs how many the shard had been through in earlier clusters
 */
public record Origin(String backup, long epochs) {
  /** Reads a shard's origin. */
  public static Origin of(Head head) {
    return head.recordOf(Layout.HEAD)
        .map(in -> new Origin(in.text(), in.number()))
        .orElse(new Origin("", 0));
  }

  /**
   * Numbers a tenure among all that the shard's data has had. A new cluster's epochs begin at 1
   * again, and rows that were filed under those alone would overwrite the restored ones.
   */
  public long ordinalOf(Tenure tenure) {
    return epochs + tenure.epoch();
  }

  /** Returns the log entry that records this origin. */
  public byte[] toEntry() {
    byte[] record = new Encoder().text(backup).number(epochs).toBytes();
    return new Changes().put(Layout.headOf(Layout.HEAD).bytes(), record).toBytes();
  }
}
