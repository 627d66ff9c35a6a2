package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** One of the things that forwarders say to each other. A frame holds many. */
sealed interface ForwardMessage {
  /** From this version on, a {@link Run} may have a demand, and a {@link Done} credits. */
  int CREDITS_LINK_VERSION = 13;

  int shard();

  /**
   * Run this, but only in this epoch.
   *
   * @param demand how many the sender has under way or in line for that object, or 0 if no line
   */
  record Run(int shard, long epoch, long attempt, int demand, Invocation invocation)
      implements ForwardMessage {}

  /**
   * The answer to {@link Run}.
   *
   * @param credits how many the receiver may have under way to that object, or 0 for no limit
   */
  record Done(int shard, long attempt, int credits, Outcome outcome) implements ForwardMessage {}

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
    int tag = in.tag();
    return switch (tag) {
      case 0, 5 ->
          new Run(
              shard,
              in.number(),
              in.number(),
              tag == 0 ? 0 : in.count(),
              Invocation.read(in, before instanceof Run run ? run.invocation : null));
      case 1, 6 -> new Done(shard, in.number(), tag == 1 ? 0 : in.count(), Outcome.read(in));
      case 2 -> new Inquiry(shard);
      case 3 -> new Status(shard, in.number(), in.flag() ? ShardMetadata.read(in) : null);
      case 4 -> new Cancel(shard, in.number());
      default -> throw new MalformedException("unknown kind of forward message");
    };
  }

  default void write(Encoder out) {
    out.number(shard());
    switch (this) {
      case Run run -> {
        out.tag(run.demand == 0 ? 0 : 5).number(run.epoch).number(run.attempt);
        run.invocation.write(run.demand == 0 ? out : out.number(run.demand));
      }
      case Done done -> {
        out.tag(done.credits == 0 ? 1 : 6).number(done.attempt);
        done.outcome.write(done.credits == 0 ? out : out.number(done.credits));
      }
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
