package dev.holdfast.replication.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;

/**
 * Encodes any Java string without loss, and in the order of its code points. This is WTF-8: UTF-8,
 * except that half of a surrogate pair takes the three bytes that its number would have. The JDK
 * writes such a half as a question mark, which makes different strings equal.
 */
public final class Wtf8 {
  private static final byte SURROGATE_FIRST_BYTE = (byte) 0xED;
  private static final int SURROGATE_BYTES = 3;

  private Wtf8() {}

  public static byte[] encode(String text) {
    int half = nextHalf(text, 0);
    if (half == text.length()) {
      return text.getBytes(UTF_8);
    }
    var out = new ByteArrayOutputStream();
    int start = 0;
    for (; half < text.length(); start = half + 1, half = nextHalf(text, start)) {
      out.writeBytes(text.substring(start, half).getBytes(UTF_8));
      out.write(SURROGATE_FIRST_BYTE);
      out.write(0x80 | (text.charAt(half) >> 6 & 0x3F));
      out.write(0x80 | (text.charAt(half) & 0x3F));
    }
    out.writeBytes(text.substring(start).getBytes(UTF_8));
    return out.toByteArray();
  }

  public static String decode(byte[] bytes, int offset, int length) {
    String wellFormed = new String(bytes, offset, length, UTF_8);
    if (wellFormed.indexOf('\uFFFD') < 0) {
      return wellFormed;
    }
    var text = new StringBuilder(length);
    int start = offset;
    for (int at = offset; at + SURROGATE_BYTES <= offset + length; at++) {
      if (isSurrogateAt(bytes, at)) {
        text.append(new String(bytes, start, at - start, UTF_8));
        text.append((char) (0xD000 | (bytes[at + 1] & 0x3F) << 6 | (bytes[at + 2] & 0x3F)));
        start = at + SURROGATE_BYTES;
      }
    }
    return text.append(new String(bytes, start, offset + length - start, UTF_8)).toString();
  }

  /** Returns the index of the next surrogate that has no partner, or the length of the text. */
  private static int nextHalf(String text, int from) {
    int at = from;
    while (at < text.length()) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        break;
      }
      at += Character.charCount(point);
    }
    return at;
  }

  private static boolean isSurrogateAt(byte[] bytes, int at) {
    return bytes[at] == SURROGATE_FIRST_BYTE
        && (bytes[at + 1] & 0xE0) == 0xA0
        && (bytes[at + 2] & 0xC0) == 0x80;
  }
}
