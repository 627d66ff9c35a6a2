package dev.holdfast.forum;

import java.util.List;
import java.util.stream.Stream;

/**
 * One entry of a forum's log, which has a line for every turn that writes.
 *
 * @param name that of the socket or the question, which its client has chosen
 */
public record Line(long number, Kind kind, String name, String detail) {
  /** It is no line feed, which a check's record cannot hold. */
  public static final String SEPARATOR = ";";

  /** What happened. */
  public enum Kind {
    OPENED,
    /** The detail counts its socket's sayings from 1. */
    SAID,
    CLOSED,
    ASKED,
    /** The question's call has ended, and its client was told the detail. */
    REPLIED,
    /** The question's call has ended as the detail says, after the reply's deadline. */
    ENDED_LATE,
    MARKED,
    /** It is not stored: a turn that wrote nothing has seen the log this long. */
    GLANCED
  }

  /** Reads what {@link #toString} gives. */
  public static Line parse(String text) {
    String[] words = text.split(" ", 4);
    if (words.length < 4) {
      throw new IllegalArgumentException("not a line: " + text);
    }
    return new Line(Long.parseLong(words[0]), Kind.valueOf(words[1]), words[2], words[3]);
  }

  /** Reads lines that were joined by {@link #SEPARATOR}. */
  public static List<Line> parseAll(String text) {
    return text.isEmpty()
        ? List.of()
        : Stream.of(text.split(SEPARATOR, -1)).map(Line::parse).toList();
  }

  @Override
  public String toString() {
    return number + " " + kind + " " + name + " " + detail;
  }
}
