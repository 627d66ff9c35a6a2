package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.history.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** A notebook as its users know it, and the changes that they ask of it. */
final class Notebook {
  /** Each kind of notebook brings out a different failure. */
  enum Kind {
    /** Is never deleted or hidden, so that relays keep one view of it throughout the upgrade. */
    LASTING,
    /** Fills up, is hidden and shown, and is deleted and made again every few seconds. */
    CHANGING,
    /** Is seldom written, so that what one jar stored is read by the other. */
    IDLE,
    /** Gets only requests that must fail, and so must never be listed. */
    UNMADE
  }

  /**
   * More titles than a notebook has room for. Several become equal if text is normalised, trimmed,
   * cut at a zero, or stored with a question mark for half a surrogate pair.
   */
  private static final List<String> TITLES =
      List.of("", " ", "?", "\ud83d", "\ud83d\ude00", "\ufffd", "\u00e9", "e\u0301", "a", "a\0");

  private static final List<String> TEXTS =
      List.of(
          "plain",
          "",
          "null",
          "\"quoted\" \\ back\tslash\n",
          "\0\u001f\u007f\u2028\uffff",
          "\u65e5\u672c\u8a9e \u05e9\u05dc\u05d5\u05dd \ud83d\udc69\u200d\ud83d\udcbb",
          "\u00df".repeat(100),
          "cut \ud83d",
          "\ude00 cut");

  /** JavaScript's numbers are exact only up to here. */
  private static final long AMOUNT_MAX = 1L << 53;

  private final String name;
  private final Kind kind;
  private final AtomicLong tokens = new AtomicLong();

  Notebook(String name, Kind kind) {
    this.name = name;
    this.kind = kind;
  }

  String name() {
    return name;
  }

  Kind kind() {
    return kind;
  }

  /** Returns a new request for a change that suits this kind of notebook. */
  Request someChange() {
    int dice = ThreadLocalRandom.current().nextInt(100);
    if (kind == Kind.CHANGING || kind == Kind.UNMADE) {
      if (dice < 5) {
        return change(Operation.DELETE, Map.of());
      }
      if (dice < 20) {
        return change(Operation.SET_VISIBILITY, Map.of("hidden", dice < 10));
      }
    }
    String ending =
        kind == Kind.UNMADE || dice == 99 ? "THROW" : dice > 96 ? "COMPLAIN" : "SUCCEED";
    return write(oneOf(TITLES), oneOf(TEXTS), ending);
  }

  /** Returns a write that nothing but a full notebook refuses. */
  Request plainWrite() {
    return write("a", "plain", "SUCCEED");
  }

  Request seal() {
    return change(Operation.SEAL, Map.of());
  }

  String newToken() {
    return name + "." + tokens.incrementAndGet();
  }

  static <T> T oneOf(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  private Request write(String title, String text, String ending) {
    long amount = ThreadLocalRandom.current().nextLong(-AMOUNT_MAX, AMOUNT_MAX);
    return change(
        Operation.WRITE, Map.of("title", title, "text", text, "amount", amount, "ending", ending));
  }

  private Request change(Operation operation, Map<String, Object> fields) {
    var body = new LinkedHashMap<String, Object>();
    body.put("token", newToken());
    body.putAll(new TreeMap<>(fields));
    return Request.change(operation, name, body);
  }
}
