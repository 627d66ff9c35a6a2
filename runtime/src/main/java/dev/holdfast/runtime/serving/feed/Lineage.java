package dev.holdfast.runtime.serving.feed;

import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * One unbroken line of a feed's versions. A version number can be compared with another, and a
 * change applied to a view, only within one lineage.
 *
 * @param build the fingerprint of the owner's code and settings, which turn state into a view
 * @param buildEpoch the {@linkplain Tenures tenure} since which no other build has changed the
 *     object
 * @param lossEpoch the shard's last accepted loss (D4), after which versions are used again
 * @param life how often the object has been deleted
 * @param changes the schema with which the owner encodes changes
 */
public record Lineage(long build, long buildEpoch, long lossEpoch, long life, Schema changes) {
  static Lineage read(Decoder in) {
    return new Lineage(in.number(), in.number(), in.number(), in.number(), Schema.read(in));
  }

  /** Returns whether only their builds part the two, which therefore count the same versions. */
  boolean isKinOf(Lineage other) {
    return lossEpoch == other.lossEpoch && life == other.life && changes.equals(other.changes);
  }

  Encoder write(Encoder out) {
    changes.write(out.number(build).number(buildEpoch).number(lossEpoch).number(life));
    return out;
  }
}
