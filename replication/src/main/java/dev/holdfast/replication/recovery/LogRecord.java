package dev.holdfast.replication.recovery;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.List;

/** One record of the node's write-ahead log. Promises need none: see {@link Recovery}. */
public sealed interface LogRecord {
  int shard();

  /** Entries from position {@code after + 1} on. A checkpoint repeats some that came earlier. */
  record Appended(int shard, long after, List<Entry> entries) implements LogRecord {}

  record Truncated(int shard, long after) implements LogRecord {}

  record TrustChanged(int shard, Trust trust) implements LogRecord {}

  /** The store holds a snapshot through {@code position}, unless it has been rolled back. */
  record Installed(int shard, long position) implements LogRecord {}

  record Dropped(int shard) implements LogRecord {}

  default byte[] encode() {
    var out =
        this instanceof Appended r
            ? new Encoder(Entry.encodedBytes(r.entries, r.shard, 0, r.after))
            : new Encoder();
    out.number(shard());
    switch (this) {
      case Appended r -> out.tag(0).number(r.after).list(r.entries, Entry::write);
      case Truncated r -> out.tag(1).number(r.after);
      case TrustChanged r -> out.tag(2).choice(r.trust);
      case Installed r -> out.tag(3).number(r.position);
      case Dropped _ -> out.tag(4);
    }
    return out.toBytes();
  }

  static LogRecord decode(byte[] bytes) {
    var in = new Decoder(bytes);
    int shard = in.count();
    LogRecord record =
        switch (in.tag()) {
          case 0 -> new Appended(shard, in.number(), in.list(Entry::read));
          case 1 -> new Truncated(shard, in.number());
          case 2 -> new TrustChanged(shard, in.choice(Trust.values()));
          case 3 -> new Installed(shard, in.number());
          case 4 -> new Dropped(shard);
          default -> throw new MalformedException("unknown kind of log record");
        };
    in.expectEnd();
    return record;
  }
}
