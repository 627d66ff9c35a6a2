package dev.holdfast.server.call;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a service that is full from one that hangs up on certain calls. Either closes a new
 * connection with no word, but the second does so again and again for one path, while it answers
 * another. For the pool's thread only.
 */
final class HangUps {
  private static final int PATHS_MAX = 16;

  /** A query, and any segment with a digit, differs from call to call. */
  private static final Pattern VARYING = Pattern.compile("\\?.*|/[^/?\\d]*+\\d[^/?]*+");

  /** The paths that have had no answer since a connection was closed on them. */
  private final SequencedSet<String> unanswered = new LinkedHashSet<>();

  private @Nullable String lastAnswered;

  void onAnswer(String path) {
    lastAnswered = path;
    if (!unanswered.isEmpty()) {
      unanswered.remove(shapeOf(path));
    }
  }

  /**
   * A new connection has been closed with no word. Returns whether its call is the likely cause.
   */
  boolean isToBlame(String path) {
    String shape = shapeOf(path);
    boolean again = !unanswered.add(shape);
    if (unanswered.size() > PATHS_MAX) {
      unanswered.removeFirst();
    }
    return again && lastAnswered != null && !shapeOf(lastAnswered).equals(shape);
  }

  /** Returns whether a connection was closed on such a path, which has had no answer since. */
  boolean hasMet(String path) {
    return unanswered.contains(shapeOf(path));
  }

  private static String shapeOf(String path) {
    return VARYING.matcher(path).replaceAll("");
  }
}
