package dev.holdfast.runtime.backup.read;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Deflated;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.Base64;
import java.util.List;

/**
 * How far a reader has got in each shard's log.
 *
 * @param backup see {@link Marker#id}
 * @param millis the moment that the positions make up
 */
public record Cursor(String cluster, long backup, long millis, List<Place> places) {
  /** The last entry that has been read, in a {@linkplain Claim#timeline timeline}. */
  public record Place(long timeline, long position) {}

  /** Reads what {@link #toText} gave. */
  public static Cursor parse(String text) {
    try {
      var in = new Decoder(Deflated.inflate(Base64.getUrlDecoder().decode(text.strip())));
      var cursor =
          new Cursor(
              in.text(),
              in.number(),
              in.number(),
              in.list(it -> new Place(it.number(), it.number())));
      in.expectEnd();
      return cursor;
    } catch (IllegalArgumentException | MalformedException _) {
      throw new IllegalArgumentException("the cursor is damaged");
    }
  }

  /** Returns it as one word, which has a checksum. */
  public String toText() {
    var out = new Encoder().text(cluster).number(backup).number(millis);
    out.list(places, (it, to) -> to.number(it.timeline).number(it.position));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Deflated.of(out.toBytes()));
  }
}
