package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import java.util.TreeMap;

/**
 * What one disk remembers of the coordinator's data (R1). It may be out of date, so only a rebuild
 * acts on it. A starting node reads the coordinator instead (D1), and uses this only to notice a
 * {@link Rollback}.
 *
 * @param lastRun the latest run that saved anything on the disk, or 0
 * @param records the newest of each shard that the disk holds or once held
 * @param members the roster
 */
public record Remembered(long lastRun, List<ShardMetadata> records, List<Member> members) {
  public static Remembered on(FoundDisk disk) {
    var records = new TreeMap<Integer, ShardMetadata>();
    List<Member> members = List.of();
    for (byte[] bytes : disk.records()) {
      switch (LogRecord.decode(bytes)) {
        case LogRecord.RecordSeen(ShardMetadata record) -> records.put(record.shard(), record);
        case LogRecord.RosterSeen seen -> members = seen.members();
        case LogRecord.OfCopy _ -> {}
      }
    }
    return new Remembered(disk.lastRun(), List.copyOf(records.values()), members);
  }

  public static Remembered read(Decoder in) {
    return new Remembered(in.number(), in.list(ShardMetadata::read), in.list(Member::read));
  }

  public void write(Encoder out) {
    out.number(lastRun).list(records, ShardMetadata::write).list(members, Member::write);
  }
}
