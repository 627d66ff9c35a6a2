package dev.holdfast.runtime.backup.file;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * An owner's word that a shard's log has nothing beyond a position that is dated up to the file's
 * frontier. It carries over to the run's later files, and moves with their spans, until one
 * releases the shard. So an idle shard needs no mention.
 *
 * @param timeline the epoch from which positions count: an accepted loss uses them again
 * @param ordinal see {@link dev.holdfast.runtime.state.Origin#ordinalOf}
 * @param base the newest, if there is one
 * @param changedMillis the time of the first file that has an entry after the base, or 0
 * @param wholeSinceMillis every moment of the shard from then on has been uploaded. It is 0 while a
 *     base is lacking.
 */
public record Claim(
    int shard,
    long timeline,
    long epoch,
    long ordinal,
    long position,
    @Nullable Base base,
    long changedMillis,
    long wholeSinceMillis) {
  static Claim read(Decoder in) {
    return new Claim(
        in.count(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        Base.read(in),
        in.number(),
        in.number());
  }

  void write(Encoder out) {
    out.number(shard).number(timeline).number(epoch).number(ordinal).number(position);
    Base.write(base, out).number(changedMillis).number(wholeSinceMillis);
  }
}
