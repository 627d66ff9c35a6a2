package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What evicted objects have left for their next loads, which then need no seek in the store. An
 * image is one array, a twentieth of an activation's size, and costs the collector almost nothing.
 * See journal/loading-without-the-store.md. For the loop only.
 *
 * <p>An image is right only until its object is written again. So a load takes it away, and no
 * later ownership of its shard finds it.
 */
final class EvictedImages {
  /** An array's header, a name, and their entry. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int USUAL_BYTES = 384;

  private final long bytesMax;
  private final SequencedMap<Name, byte[]> oldestFirst;
  private long bytes;
  private long hosts;

  /** Objects with one hash share a name, and an image says whose it is. */
  private record Name(long host, long objectHash) implements Comparable<Name> {
    /** Keeps the map quick even if clients choose ids whose hash codes collide. */
    @Override
    public int compareTo(Name other) {
      int order = Long.compare(objectHash, other.objectHash);
      return order != 0 ? order : Long.compare(host, other.host);
    }
  }

  EvictedImages(long bytesMax) {
    this.bytesMax = bytesMax;
    // Growing a large table would stop the loop for milliseconds.
    oldestFirst = LinkedHashMap.newLinkedHashMap(Math.clamp(bytesMax / USUAL_BYTES, 1, 1 << 20));
  }

  /** Returns a number that no other {@link ObjectHost} of this node has. */
  long nextHostNumber() {
    return ++hosts;
  }

  void put(long host, ObjectAddress object, byte[] image) {
    bytes +=
        weightOf(image) - weightOf(oldestFirst.put(new Name(host, object.stableHash()), image));
    trimTo(bytesMax);
  }

  byte @Nullable [] take(long host, ObjectAddress object) {
    byte[] image = oldestFirst.remove(new Name(host, object.stableHash()));
    bytes -= weightOf(image);
    return image;
  }

  long bytes() {
    return bytes;
  }

  void trimTo(long keptBytesMax) {
    while (bytes > Math.max(0, keptBytesMax)) {
      bytes -= weightOf(oldestFirst.pollFirstEntry().getValue());
    }
  }

  private static long weightOf(byte @Nullable [] image) {
    return image == null ? 0 : OVERHEAD_BYTES + image.length;
  }
}
