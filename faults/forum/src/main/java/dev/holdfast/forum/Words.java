package dev.holdfast.forum;

import java.util.random.RandomGenerator;

/** What a forum and its clients say to each other, besides its lines. */
public final class Words {
  /** A message that writes nothing. */
  public static final String GLANCE = "glance";

  /** A message that has the forum close its socket. */
  public static final String KICK = "kick";

  /** The header that a question's handler reads. It and the body hold the question's name. */
  public static final String KEY_HEADER = "Idempotency-Key";

  /** The header in which a call to the oracle repeats its question's name. */
  public static final String QUESTION_HEADER = "Forum-Question";

  // The answers to a question.
  static final String DONE = "done";
  static final String DECLINED = "declined";
  static final String NOT_DONE = "not done";
  static final String UNKNOWN = "unknown";
  static final String LATE = "late";

  private Words() {}

  /** Returns the path of a question whose deadlines and cancellation race with its answer. */
  public static String question(String forum, String name, RandomGenerator random) {
    return "/forums/%s/questions/%s?reply=%d&call=%d&cancel=%d"
        .formatted(forum, name, millis(random), millis(random), millis(random));
  }

  /** Returns the content type of a question's answer, which repeats what its handler has read. */
  static String contentTypeOf(String keyHeader, String body) {
    return "text/plain; key=" + keyHeader + "; body=" + body;
  }

  /** Returns whether the oracle declines a question for good, and so never acts on it. */
  public static boolean isDeclined(String name) {
    return name.endsWith("7");
  }

  private static int millis(RandomGenerator random) {
    return random.nextInt(1, random.nextInt(4) == 0 ? 50 : 5000);
  }
}
