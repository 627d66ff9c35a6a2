package dev.holdfast.json;

import java.util.IllformedLocaleException;
import java.util.Locale;
import java.util.regex.Pattern;

/** Jackson makes a locale of any text, and silently leaves out what it cannot understand. */
final class LocaleText {
  private static final Pattern JAVA_FORM = Pattern.compile("\\p{Alpha}*_[\\w-]*\\p{Alnum}");

  /**
   * The JDK's one locale whose tag names another, so that as a key it is written in Java's form.
   */
  private static final Locale NYNORSK = Locale.of("no", "NO", "NY");

  private LocaleText() {}

  /**
   * Returns whether the text that was read as {@code read} is like "de-DE" or "de_DE", or empty.
   */
  static boolean isWellFormed(String text, Locale read) {
    if (text.isEmpty()) {
      return true;
    }
    if (JAVA_FORM.matcher(text).matches()) {
      return read.equals(NYNORSK) || read.equals(Locale.forLanguageTag(read.toLanguageTag()));
    }
    try {
      var _ = new Locale.Builder().setLanguageTag(text);
      return true;
    } catch (IllformedLocaleException _) {
      return false;
    }
  }
}
