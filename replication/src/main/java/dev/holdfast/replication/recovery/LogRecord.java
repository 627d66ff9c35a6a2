package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.List;

/** One record of the node's write-ahead log. Promises need none: see {@link Recovery}. */
public sealed interface LogRecord {
  /** A change to this node's copy of one shard. */
  sealed interface OfCopy extends LogRecord {
    int shard();
  }

  /** Entries from position {@code after + 1} on. A checkpoint repeats some that came earlier. */
  record Appended(int shard, long after, List<Entry> entries) implements OfCopy {}

  record Truncated(int shard, long after) implements OfCopy {}

  record TrustChanged(int shard, Trust trust) implements OfCopy {}

  /** The store holds a snapshot through {@code position}, unless it has been rolled back. */
  record Installed(int shard, long position) implements OfCopy {}

  record Dropped(int shard) implements OfCopy {}

  /** The entries up to {@code through} are being applied, so a restart may apply them too (D8). */
  record Committed(int shard, LogPoint through) implements OfCopy {}

  /** Kept for a rebuild of the coordinator (R1). */
  record RecordSeen(ShardMetadata record) implements LogRecord {}

  /** Kept for a rebuild of the coordinator (R1). */
  record RosterSeen(List<Member> members) implements LogRecord {}

  default byte[] encode() {
    var out =
        this instanceof Appended r
            ? new Encoder(Entry.encodedBytes(r.entries, r.shard, 0, r.after))
            : new Encoder();
    switch (this) {
      case Appended r -> out.tag(0).number(r.shard).number(r.after).list(r.entries, Entry::write);
      case Truncated r -> out.tag(1).number(r.shard).number(r.after);
      case TrustChanged r -> out.tag(2).number(r.shard).choice(r.trust);
      case Installed r -> out.tag(3).number(r.shard).number(r.position);
      case Dropped r -> out.tag(4).number(r.shard);
      case RecordSeen r -> r.record.write(out.tag(5));
      case RosterSeen r -> out.tag(6).list(r.members, Member::write);
      case Committed r -> r.through.write(out.tag(7).number(r.shard));
    }
    return out.toBytes();
  }

  static LogRecord decode(byte[] bytes) {
    var in = new Decoder(bytes);
    LogRecord record =
        switch (in.tag()) {
          case 0 -> new Appended(in.count(), in.number(), in.list(Entry::read));
          case 1 -> new Truncated(in.count(), in.number());
          case 2 -> new TrustChanged(in.count(), in.choice(Trust.values()));
          case 3 -> new Installed(in.count(), in.number());
          case 4 -> new Dropped(in.count());
          case 5 -> new RecordSeen(ShardMetadata.read(in));
          case 6 -> new RosterSeen(in.list(Member::read));
          case 7 -> new Committed(in.count(), LogPoint.read(in));
          default -> throw new MalformedException("unknown kind of log record");
        };
    in.expectEnd();
    return record;
  }
}
