package dev.holdfast.replication.rebuild;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Remembered;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * What a node tells a rebuild. Only a node that has started and not yet joined a coordinator makes
 * one, so no run is changing the disk that it describes.
 *
 * @param self the node, with the disk that it has now
 * @param promised the disk will never again join a generation before this one (R3)
 */
public record DiskReport(Member self, Generation promised, Remembered remembered) {
  /**
   * Answers a rebuild that asks for a promise to {@code asked}. The caller must save the report's
   * promise on the disk before it sends the report.
   */
  public static DiskReport answering(
      Generation asked, Member self, Generation promised, FoundDisk disk) {
    boolean isNewer = asked.mayFollow(promised) && asked.floor() > disk.lastRun();
    return new DiskReport(self, isNewer ? asked : promised, Remembered.on(disk));
  }

  /** The number of the newest generation that the disk has promised or run in. */
  long newestGeneration() {
    return Math.max(promised.number(), Generation.numberOf(remembered.lastRun()));
  }

  public static DiskReport read(Decoder in) {
    return new DiskReport(Member.read(in), Generation.read(in), Remembered.read(in));
  }

  public void write(Encoder out) {
    self.write(out);
    promised.write(out);
    remembered.write(out);
  }
}
