package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** One of the things that forwarders say to each other. A frame holds many. */
sealed interface ForwardMessage {
  int shard();

  /** Run this, but only in this epoch. */
  record Run(int shard, long epoch, long attempt, Invocation invocation)
      implements ForwardMessage {}

  /** The answer to {@link Run}. */
  record Done(int shard, long attempt, Outcome outcome) implements ForwardMessage {}

  /** Nobody waits for this attempt any more. It still gets its {@link Done}. */
  record Cancel(int shard, long attempt) implements ForwardMessage {}

  /** Who serves this shard? */
  record Inquiry(int shard) implements ForwardMessage {}

  /**
   * The answer to {@link Inquiry}: the epoch that the sender serves, or 0, and what it has heard.
   */
  record Status(int shard, long servedEpoch, @Nullable ShardMetadata record)
      implements ForwardMessage {}

  static ForwardMessage read(Decoder in, @Nullable ForwardMessage before) {
    int shard = in.count();
    return switch (in.tag()) {
      case 0 ->
          new Run(
              shard,
              in.number(),
              in.number(),
              Invocation.read(in, before instanceof Run run ? run.invocation : null));
      case 1 -> new Done(shard, in.number(), Outcome.read(in));
      case 2 -> new Inquiry(shard);
      case 3 -> new Status(shard, in.number(), in.flag() ? ShardMetadata.read(in) : null);
      case 4 -> new Cancel(shard, in.number());
      default -> throw new MalformedException("unknown kind of forward message");
    };
  }

  default void write(Encoder out) {
    out.number(shard());
    switch (this) {
      case Run run -> run.invocation.write(out.tag(0).number(run.epoch).number(run.attempt));
      case Done done -> done.outcome.write(out.tag(1).number(done.attempt));
      case Cancel cancel -> out.tag(4).number(cancel.attempt);
      case Inquiry _ -> out.tag(2);
      case Status status -> {
        out.tag(3).number(status.servedEpoch).flag(status.record != null);
        if (status.record != null) {
          status.record.write(out);
        }
      }
    }
  }
}
