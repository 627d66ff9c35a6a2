package dev.holdfast.faults.http;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * A message to a watcher, decoded as the contract describes it.
 *
 * @param from the version that the changes start after, or -1 for a whole map
 * @param states by seat: 0 free, 1 held, 2 sold. A whole map leaves free seats out.
 */
public record MapMessage(int from, int version, Map<Integer, Integer> states) {
  private static final int WHOLE = -1;

  public boolean isWhole() {
    return from == WHOLE;
  }

  /** Decodes a message, or throws {@link IllegalArgumentException}. */
  public static MapMessage decode(byte[] message) {
    var bytes = ByteBuffer.wrap(message);
    try {
      int kind = bytes.get();
      return switch (kind) {
        case 0 -> new MapMessage(WHOLE, varint(bytes), entries(bytes));
        case 1 -> new MapMessage(WHOLE, varint(bytes), packed(bytes));
        case 2 -> new MapMessage(varint(bytes), varint(bytes), entries(bytes));
        default -> throw new IllegalArgumentException("no message starts with " + kind);
      };
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("the message is cut short", e);
    }
  }

  private static Map<Integer, Integer> entries(ByteBuffer bytes) {
    var states = new HashMap<Integer, Integer>();
    int seat = -1;
    while (bytes.hasRemaining()) {
      int entry = varint(bytes);
      seat += 1 + (entry >>> 2);
      states.put(seat, entry & 3);
    }
    return states;
  }

  private static Map<Integer, Integer> packed(ByteBuffer bytes) {
    var states = new HashMap<Integer, Integer>();
    for (int first = 0; bytes.hasRemaining(); first += 4) {
      int four = bytes.get() & 0xff;
      for (int seat = first; four != 0; seat++, four >>>= 2) {
        if ((four & 3) != 0) {
          states.put(seat, four & 3);
        }
      }
    }
    return states;
  }

  private static int varint(ByteBuffer bytes) {
    long value = 0;
    for (int shift = 0; shift < 35; shift += 7) {
      byte next = bytes.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0 && value <= Integer.MAX_VALUE) {
        return (int) value;
      }
    }
    throw new IllegalArgumentException("a number is larger than any version or seat");
  }
}
