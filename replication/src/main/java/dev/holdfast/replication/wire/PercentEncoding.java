package dev.holdfast.replication.wire;

import java.util.HexFormat;

/** Turns any text into visible ASCII, even text that holds half a surrogate pair. */
public final class PercentEncoding {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private PercentEncoding() {}

  /** Returns a form that differs for any two texts. */
  public static String encode(String text) {
    return encode(text, '%');
  }

  /** Escapes {@code also}, and all that is not visible ASCII. */
  public static String encode(String text, char also) {
    int plain = 0;
    while (plain < text.length() && isPlain(text.charAt(plain), also)) {
      plain++;
    }
    if (plain == text.length()) {
      return text;
    }
    var escaped = new StringBuilder();
    for (byte next : Wtf8.encode(text)) {
      if (isPlain(next, also)) {
        escaped.append((char) next);
      } else {
        escaped.append('%').append(HEX.toHexDigits(next));
      }
    }
    return escaped.toString();
  }

  private static boolean isPlain(int character, char except) {
    return character > ' ' && character < 0x7F && character != except;
  }
}
