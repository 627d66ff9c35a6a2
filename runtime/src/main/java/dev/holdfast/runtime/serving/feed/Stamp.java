package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * A feed's validator, like an entity tag in HTTP. While it stays the same, the view changes only by
 * what is published. So a relay folds a change only onto a copy with the change's own stamp, and an
 * owner sends the view anew to a relay whose copy has another.
 *
 * @param revision how many turns have changed the object's state and published nothing to the feed,
 *     or have been found to withdraw the view
 */
record Stamp(Lineage lineage, long revision) {
  static Stamp read(Decoder in) {
    return new Stamp(Lineage.read(in), in.number());
  }

  /** Returns whether the two differ in nothing but their builds. */
  boolean isKinOf(Stamp other) {
    return revision == other.revision && lineage.isKinOf(other.lineage);
  }

  Encoder write(Encoder out) {
    return lineage.write(out).number(revision);
  }
}
