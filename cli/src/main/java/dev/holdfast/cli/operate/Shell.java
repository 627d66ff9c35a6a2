package dev.holdfast.cli.operate;

/** Writes the words of commands that a person will paste into a shell. */
public final class Shell {
  private Shell() {}

  public static String word(Object value) {
    String text = value.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
