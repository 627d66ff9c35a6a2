package dev.holdfast.replication.log;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;

/** Steps through encoded {@link Changes} where they lie, and allocates nothing unless asked to. */
public final class ChangeReader {
  private final byte[] changes;
  private final Decoder in;
  private int operation;
  private int labelStart;
  private int labelLength;
  private int keyStart;
  private int keyLength;
  private int valueStart;
  private int valueLength;

  public ChangeReader(byte[] changes) {
    this.changes = changes;
    in = new Decoder(changes);
  }

  /** Moves to the next change, and returns false if there is none. */
  public boolean next() {
    while (in.hasMore()) {
      operation = in.tag();
      if (operation > Changes.KEEP) {
        throw new MalformedException("unknown kind of change");
      }
      keyLength = in.count();
      keyStart = in.skip(keyLength);
      if (operation == Changes.SECTION) {
        labelStart = keyStart;
        labelLength = keyLength;
      } else if (operation == Changes.KEEP) {
        valueLength = in.remaining();
        valueStart = in.skip(0);
        return true;
      } else {
        valueLength = isDelete() ? 0 : in.count();
        valueStart = in.skip(valueLength);
        return true;
      }
    }
    return false;
  }

  public boolean isDelete() {
    return operation == Changes.DELETE;
  }

  /** Returns whether the change deletes from {@link #key} up to but not {@link #rangeEnd}. */
  public boolean isDeleteRange() {
    return operation == Changes.DELETE_RANGE;
  }

  /** Returns the length of the whole key, which includes its section's label. */
  public int keyLength() {
    return labelLength + keyLength;
  }

  /** Copies the whole key to {@code target}, from {@code offset} on. */
  public void copyKey(byte[] target, int offset) {
    qualify(keyStart, keyLength, target, offset);
  }

  public byte[] key() {
    var key = new byte[keyLength()];
    copyKey(key, 0);
    return key;
  }

  public byte[] rangeEnd() {
    var end = new byte[labelLength + valueLength];
    qualify(valueStart, valueLength, end, 0);
    return end;
  }

  /** Returns where in the encoded changes a put's value starts. */
  public int valueStart() {
    return valueStart;
  }

  public int valueLength() {
    return valueLength;
  }

  private void qualify(int start, int length, byte[] target, int offset) {
    if (length > 0) {
      target[offset] = changes[start];
      System.arraycopy(changes, labelStart, target, offset + 1, labelLength);
      System.arraycopy(changes, start + 1, target, offset + 1 + labelLength, length - 1);
    } else if (labelLength > 0) {
      throw new MalformedException("a key of a section has no kind");
    }
  }
}
