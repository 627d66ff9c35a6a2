package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for the text of a request or an answer. It is UTF-8 if it can be, since many
 * programs declare a default that they do not use. Otherwise its {@code Content-Type} decides. So
 * does one that names an East Asian charset, whose short words are often sound UTF-8 by chance.
 */
public final class Charsets {
  private static final Pattern PARAMETER =
      Pattern.compile("(?i);\\s*+charset\\s*+=\\s*+\"?([a-z0-9][\\w.:+-]*+)");

  private Charsets() {}

  /** Returns UTF-8 unless the header names one other charset, which the JDK knows. */
  public static Charset declaredBy(@Nullable String contentType) {
    if (contentType == null || contentType.indexOf(';') < 0) {
      return UTF_8;
    }
    Matcher parameters = PARAMETER.matcher(contentType);
    if (!parameters.find()) {
      return UTF_8;
    }
    String name = parameters.group(1);
    while (parameters.find()) {
      if (!parameters.group(1).equalsIgnoreCase(name)) {
        return UTF_8;
      }
    }
    return Charset.forName(name, UTF_8);
  }

  /** Returns the same array if it is UTF-8 already, or is not in the declared charset either. */
  public static byte[] toUtf8(byte[] body, Charset declared) {
    return declared.equals(UTF_8) || (!isEastAsian(declared) && decode(body, UTF_8).isPresent())
        ? body
        : decode(body, declared).map(text -> text.getBytes(UTF_8)).orElse(body);
  }

  /** Apart from Unicode's own, only these have characters of several bytes. */
  private static boolean isEastAsian(Charset charset) {
    return !charset.name().contains("UTF")
        && (!charset.canEncode() || charset.newEncoder().maxBytesPerChar() > 1);
  }

  /** Strict, because a decoder that replaces what it cannot read makes one text out of several. */
  static Optional<String> decode(byte[] bytes, Charset charset) {
    try {
      return Optional.of(charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException _) {
      return Optional.empty();
    }
  }
}
