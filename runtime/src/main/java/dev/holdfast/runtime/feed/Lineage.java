package dev.holdfast.runtime.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * One unbroken line of a feed's versions. A version number can be compared with another, and a
 * change applied to a view, only within one lineage.
 *
 * @param build the fingerprint of the owner's code and settings, which turn state into a view
 * @param lossEpoch the shard's last accepted loss (D4), after which versions are used again
 * @param life how often the object has been deleted
 */
public record Lineage(long build, long lossEpoch, long life) {
  static Lineage read(Decoder in) {
    return new Lineage(in.number(), in.number(), in.number());
  }

  Encoder write(Encoder out) {
    return out.number(build).number(lossEpoch).number(life);
  }
}
