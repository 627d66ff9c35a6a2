package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds, and reads back, a list of changes to a shard's keys. They apply in order, and none
 * depends on what it replaces. Keys are ordered as unsigned bytes.
 *
 * <p>The list is made of <em>sections</em>, each of which belongs to one object. A section's label
 * names that object, and is left out of the section's keys: it belongs after their first byte,
 * which is the kind of row. Changes before any label, or under an empty one, have whole keys.
 */
public final class Changes {
  static final int PUT = 0;
  static final int DELETE = 1;
  static final int DELETE_RANGE = 2;
  static final int SECTION = 3;
  static final int KEEP = 4;

  private static final byte[] UNLABELLED_SECTION = {SECTION, 0};

  private final Encoder out;

  /** Receives each change in turn. */
  public interface Visitor {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** From {@code from}, inclusive, to {@code to}, exclusive. */
    void deleteRange(byte[] from, byte[] to);
  }

  public Changes() {
    this(256);
  }

  public Changes(int expectedBytes) {
    out = new Encoder(expectedBytes);
  }

  /** Returns how many bytes it takes to put a key, or to delete it if {@code value} is null. */
  public static long sizeOf(byte[] key, byte @Nullable [] value) {
    return value == null ? sizeOfDelete(key.length) : sizeOfPut(key.length, value.length);
  }

  /** Returns how many bytes it takes to put a key and a value of these lengths. */
  public static int sizeOfPut(int keyLength, int valueLength) {
    return sizeOfDelete(keyLength) + Encoder.sizeOfBytes(valueLength);
  }

  /** Returns how many bytes it takes to delete a key of this length. */
  public static int sizeOfDelete(int keyLength) {
    return 1 + Encoder.sizeOfBytes(keyLength);
  }

  /** Returns how far into its change a key of this length lies. A value lies at the very end. */
  public static int keyOffset(int keyLength) {
    return 1 + Encoder.sizeOf(keyLength);
  }

  /** Returns the whole key that {@code key} stands for in a section with this label. */
  public static byte[] qualify(byte[] label, byte[] key) {
    if (label.length == 0) {
      return key;
    }
    var whole = new byte[label.length + key.length];
    whole[0] = key[0];
    System.arraycopy(label, 0, whole, 1, label.length);
    System.arraycopy(key, 1, whole, 1 + label.length, key.length - 1);
    return whole;
  }

  /** Returns one list that does what {@code lists} do in turn. No label reaches past its list. */
  public static byte[] join(List<byte[]> lists) {
    if (lists.size() == 1) {
      return lists.getFirst();
    }
    int bytes = 0;
    for (byte[] list : lists) {
      bytes += list.length + (startsUnlabelled(list) ? UNLABELLED_SECTION.length : 0);
    }
    var joined = new Encoder(bytes);
    for (byte[] list : lists) {
      if (startsUnlabelled(list)) {
        joined.raw(UNLABELLED_SECTION);
      }
      joined.raw(list);
    }
    return joined.toBytes();
  }

  private static boolean startsUnlabelled(byte[] list) {
    return list.length > 0 && list[0] != SECTION;
  }

  /** Begins a section, which lasts until the next one. */
  public Changes section(byte[] label) {
    out.tag(SECTION).bytes(label);
    return this;
  }

  public Changes put(byte[] key, byte[] value) {
    return put(key, 0, key.length, value, 0, value.length);
  }

  /** Puts a key and a value that lie within larger arrays. */
  public Changes put(
      byte[] keys, int keyStart, int keyLength, byte[] values, int valueStart, int valueLength) {
    beginPut(keyLength).raw(keys, keyStart, keyLength);
    out.number(valueLength).raw(values, valueStart, valueLength);
    return this;
  }

  /**
   * Begins to put a key that lies in no array. The caller must write all of it to the result, and
   * then the value's length and the value.
   */
  public Encoder beginPut(int keyLength) {
    return out.tag(PUT).number(keyLength);
  }

  /** Begins to delete a key, all of which the caller must write to the result. */
  public Encoder beginDelete(int keyLength) {
    return out.tag(DELETE).number(keyLength);
  }

  /** Puts a key of up to sixteen bytes, which lie in two words with the first byte highest. */
  public Changes put(long firstWord, long secondWord, int keyLength, byte[] value) {
    out.tag(PUT).tag(keyLength).words(firstWord, secondWord, keyLength).bytes(value);
    return this;
  }

  public Changes delete(byte[] key) {
    return delete(key, 0, key.length);
  }

  /** Deletes a key that lies within a larger array. */
  public Changes delete(byte[] keys, int keyStart, int keyLength) {
    beginDelete(keyLength).raw(keys, keyStart, keyLength);
    return this;
  }

  public Changes deleteRange(byte[] from, byte[] to) {
    out.tag(DELETE_RANGE).bytes(from).bytes(to);
    return this;
  }

  /** Adds the changes of another list, which are under the present label until they have one. */
  public Changes add(Changes more) {
    out.raw(more.out);
    return this;
  }

  /**
   * Returns these changes and then {@code rest}, whose own bytes also become the value of {@code
   * key}. They are not repeated for that. Nothing may be joined to the result.
   */
  public byte[] keeping(byte[] key, byte[] rest) {
    return new Encoder(out.size() + Changes.sizeOfDelete(key.length) + rest.length)
        .raw(out)
        .tag(KEEP)
        .bytes(key)
        .raw(rest)
        .take();
  }

  public int sizeBytes() {
    return out.size();
  }

  /** See {@link Encoder#buffer}. */
  public byte[] buffer() {
    return out.buffer();
  }

  /** See {@link Encoder#clear}. */
  public void clear() {
    out.clear();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  /** Visits each change, with its whole key. */
  public static void read(byte[] changes, Visitor visitor) {
    var change = new ChangeReader(changes);
    while (change.next()) {
      if (change.isDeleteRange()) {
        visitor.deleteRange(change.key(), change.rangeEnd());
      } else if (change.isDelete()) {
        visitor.delete(change.key());
      } else {
        int start = change.valueStart();
        visitor.put(change.key(), Arrays.copyOfRange(changes, start, start + change.valueLength()));
      }
    }
  }
}
