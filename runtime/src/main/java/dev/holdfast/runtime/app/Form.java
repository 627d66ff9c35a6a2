package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads a body in {@code application/x-www-form-urlencoded}. */
public final class Form {
  /** Browsers escape such bytes, but {@code curl -d} sends them as they are. */
  private static final Pattern BEYOND_ASCII = Pattern.compile("\\P{ASCII}");

  private Form() {}

  /**
   * Returns the values of a field. JSON or a multipart body must not pass for a form without it.
   */
  public static List<String> values(byte[] body, String name) {
    return values(body, name, UTF_8);
  }

  static List<String> values(byte[] body, String name, Charset declared) {
    String text =
        BEYOND_ASCII
            .matcher(new String(body, ISO_8859_1))
            .replaceAll(it -> "%" + Integer.toHexString(it.group().charAt(0)))
            .strip();
    if (text.startsWith("{")
        || (text.startsWith("[") && text.endsWith("]"))
        || text.contains("\n")) {
      throw malformed();
    }
    var values = new ArrayList<String>();
    try {
      for (String pair : text.split("&", -1)) {
        String[] parts = pair.split("=", 2);
        if (Target.decode(parts[0], declared).equals(name)) {
          values.add(parts.length == 1 ? "" : Target.decode(parts[1], declared));
        }
      }
    } catch (BadRequest _) {
      throw malformed();
    }
    return values;
  }

  private static BadRequest malformed() {
    return new BadRequest(
        "The body must be application/x-www-form-urlencoded, in UTF-8 or its declared charset.");
  }
}
