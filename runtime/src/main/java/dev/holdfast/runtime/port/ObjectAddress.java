package dev.holdfast.runtime.port;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;

/** Names an object. Both parts are valid {@linkplain #isName names}, and so are ASCII. */
public record ObjectAddress(String type, String id) implements Comparable<ObjectAddress> {
  /** What {@link #isName} accepts, for error messages. */
  public static final String NAME_RULE = "1 to 128 of A-Z a-z 0-9 . _ - and not . or ..";

  public ObjectAddress {
    requireName(type);
    requireName(id);
  }

  /** Reads what {@link #write} wrote. */
  public static ObjectAddress read(Decoder in) {
    return checked(in.text(), in.text());
  }

  /** Reads an address, and returns {@code likely} itself if it is that. */
  public static ObjectAddress read(Decoder in, ObjectAddress likely) {
    String type = in.text(likely.type);
    String id = in.text(likely.id);
    return type.equals(likely.type) && id.equals(likely.id) ? likely : checked(type, id);
  }

  private static ObjectAddress checked(String type, String id) {
    if (!isName(type) || !isName(id)) {
      throw new MalformedException("not an object's address");
    }
    return new ObjectAddress(type, id);
  }

  /** Writes the address, so that none is a prefix of another. */
  public void write(Encoder out) {
    out.text(type).text(id);
  }

  /** Returns whether {@code text} may be an id, or the name of anything an application declares. */
  public static boolean isName(String text) {
    if (text.isEmpty() || text.length() > 128 || text.equals(".") || text.equals("..")) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean letter = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
      if (!letter && (c < '0' || c > '9') && c != '.' && c != '_' && c != '-') {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code text}, or throws {@link IllegalArgumentException} if it is not a name. */
  public static String requireName(String text) {
    if (!isName(text)) {
      throw new IllegalArgumentException("a name must be " + NAME_RULE + ", not '" + text + "'");
    }
    return text;
  }

  /** Returns the object's shard. */
  public int shard(ShardMap map) {
    return map.shardOf(stableHash());
  }

  /** Returns the hash that places the object. Stored data depends on it, so it can never change. */
  public long stableHash() {
    long hash = 0xcbf29ce484222325L;
    hash = mix(mix(mix(hash, type), "/"), id);
    // FNV-1a barely stirs the high bits for ids that differ at the end, and the range is cut there.
    hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
    return (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
  }

  private static long mix(long hash, String text) {
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
    }
    return hash;
  }

  /**
   * Clients choose ids, and can make thousands with one hash code. A hash map then falls back on
   * this order, and without it would compare each with all the others.
   */
  @Override
  public int compareTo(ObjectAddress other) {
    int order = type.compareTo(other.type);
    return order != 0 ? order : id.compareTo(other.id);
  }

  @Override
  public String toString() {
    return type + "/" + id;
  }
}
