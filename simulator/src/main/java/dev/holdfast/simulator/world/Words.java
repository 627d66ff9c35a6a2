package dev.holdfast.simulator.world;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import java.util.List;

/** Short forms for the trace. */
public final class Words {
  private Words() {}

  /** Such as 3.17, for position 17 written in epoch 3. */
  public static String of(LogPoint point) {
    return point.epoch() + "." + point.position();
  }

  static String of(ShardMetadata record) {
    return "shard %d v%d, epoch %d of %s, voters %s%s%s"
        .formatted(
            record.shard(),
            record.version(),
            record.epoch(),
            record.owner() == null ? "nobody" : record.owner().node(),
            of(record.voters()),
            record.planned().isEmpty() ? "" : ", planned " + of(record.planned()),
            record.next().isEmpty() ? "" : ", next " + of(record.next()));
  }

  static String of(List<ReplicaId> replicas) {
    return replicas.stream().map(seat -> seat.node() + "/" + seat.disk()).toList().toString();
  }

  static String of(ShardStatus status) {
    return "knows v%d, %s, ends at %s, durable to %d%s"
        .formatted(
            status.record().version(),
            status.trust(),
            of(status.end()),
            status.committed(),
            status.serving() ? ", serving with " + status.inSync() : "");
  }

  static String ofFrame(byte[] frame) {
    if (frame[0] != Replicator.PROTOCOL) {
      return frame.length + " bytes of protocol " + frame[0];
    }
    return switch (MessageCodec.decode(frame)) {
      case Message.Append m ->
          "Append[shard %d, epoch %d, %d after %s, durable %d, round %d]"
              .formatted(
                  m.shard(),
                  m.epoch(),
                  m.entries().size(),
                  of(m.previous()),
                  m.committed(),
                  m.round());
      case Message.Tail m ->
          "Tail[shard %d, epoch %d, %d after %s]"
              .formatted(m.shard(), m.epoch(), m.entries().size(), of(m.previous()));
      case Message.SnapshotPart m ->
          "SnapshotPart[shard %d, epoch %d, transfer %d, part %d, last %s]"
              .formatted(m.shard(), m.epoch(), m.transfer(), m.sequence(), m.last());
      case Message.PreVote m ->
          "PreVote[%s, %s, %s]".formatted(of(m.record()), of(m.end()), m.trust());
      case Message.WithRecord m -> m.getClass().getSimpleName() + "[" + of(m.record()) + "]";
      case Message m -> m.toString();
    };
  }
}
