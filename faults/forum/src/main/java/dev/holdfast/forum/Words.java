package dev.holdfast.forum;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import java.util.List;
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

  public static final String FORM_TYPE = "application/x-www-form-urlencoded";

  // The fields of a question that is asked as a form, and which its call to the oracle repeats.
  static final String NAME_FIELD = "name";
  static final String TAG_FIELD = "tags[]";
  static final List<String> TAGS = List.of("a&b=c", "1 + 1%", "", "{zwölf\r\n€\uD83C\uDFAB");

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
            .formatted(forum, name, millis(random), millis(random), millis(random))
        + (isForm(name) ? "&form" : "");
  }

  /** Returns whether a question is asked as a form, as one in three is. */
  public static boolean isForm(String name) {
    return name.hashCode() % 3 == 0;
  }

  /** Returns the body with which a question is asked. */
  public static String bodyOf(String name) {
    return isForm(name)
        ? TAGS.stream()
            .map(tag -> pair(TAG_FIELD, tag))
            .collect(joining("&", pair(NAME_FIELD, name) + "&", ""))
        : name;
  }

  /** Returns the content type of a question's answer, which repeats what its handler has read. */
  static String contentTypeOf(String keyHeader, String body) {
    return "text/plain; key=" + keyHeader + "; body=" + body;
  }

  /** Returns whether the oracle declines a question for good, and so never acts on it. */
  public static boolean isDeclined(String name) {
    return name.endsWith("7");
  }

  private static String pair(String field, String value) {
    return URLEncoder.encode(field, UTF_8) + "=" + URLEncoder.encode(value, UTF_8);
  }

  private static int millis(RandomGenerator random) {
    return random.nextInt(1, random.nextInt(4) == 0 ? 50 : 5000);
  }
}
