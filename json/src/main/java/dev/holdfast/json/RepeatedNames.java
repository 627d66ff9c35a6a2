package dev.holdfast.json;

import dev.holdfast.json.rules.HalfPairs;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.ObjectReader;

/**
 * Reads JSON in which an object has a name more than once, if nothing reads that name: Jackson must
 * skip each of its values, alone or within a larger one. What is read is never compared, since an
 * author's {@code equals} may leave out the very field.
 */
final class RepeatedNames extends BoundedNumbers {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** These only pass a skip on. */
  private static final Set<Class<?>> PARSERS =
      Set.of(RepeatedNames.class, OtherNames.Watcher.class, JsonParserDelegate.class);

  /** Where each value of a repeated name begins, until it has been skipped. */
  private final BitSet unskipped;

  private RepeatedNames(JsonParser parser, BitSet values) {
    super(parser);
    unskipped = values;
  }

  /**
   * Reads again what a strict parser has refused, if that was for a repeat.
   *
   * @throws IllegalArgumentException if a repeated name is read
   */
  static <V> V readAfter(
      StreamReadException refusal, byte[] json, Class<V> type, ObjectReader reader) {
    if (!String.valueOf(refusal.getOriginalMessage()).startsWith("Duplicate")) {
      throw refusal;
    }
    return HalfPairs.read(
        json,
        () -> read(() -> JsonParsers.allowingRepeats(json), type, reader),
        text -> read(() -> JsonParsers.allowingRepeats(text), type, reader));
  }

  private static <V> V read(Supplier<JsonParser> parsers, Class<V> type, ObjectReader reader) {
    BitSet values = valuesOfRepeats(parsers.get());
    try (var parser = new RepeatedNames(parsers.get(), values)) {
      try {
        V value = parser.readWith(reader.forType(type));
        parser.requireSkippedBefore(Integer.MAX_VALUE);
        return value;
      } catch (JacksonException e) {
        parser.requireSkippedBefore(offsetOfToken(parser));
        throw e;
      }
    }
  }

  /** An author's deserializer may call this after it has read the value, so that does not count. */
  @Override
  public JsonParser skipChildren() {
    int first = offsetOfToken(this);
    super.skipChildren();
    int last = offsetOfToken(this);
    if (!unskipped.get(first, last + 1).isEmpty() && isSkippedByJackson()) {
      unskipped.clear(first, last + 1);
    }
    return this;
  }

  private static boolean isSkippedByJackson() {
    return STACK.walk(frames ->
        frames
            .map(StackWalker.StackFrame::getDeclaringClass)
            .dropWhile(PARSERS::contains)
            .limit(1)
            .anyMatch(it -> it.getName().startsWith("tools.jackson.databind.")));
  }

  private void requireSkippedBefore(int offset) {
    if (unskipped.previousSetBit(offset - 1) >= 0) {
      throw new IllegalArgumentException("The body has a field twice. Send each name only once.");
    }
  }

  private static BitSet valuesOfRepeats(JsonParser in) {
    var values = new BitSet();
    var open = new ArrayDeque<Map<String, Integer>>();
    try (in) {
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        if (token != JsonToken.PROPERTY_NAME) {
          track(token, open);
          continue;
        }
        String name = in.currentName();
        JsonToken value = in.nextToken();
        Integer earlier = open.element().put(name, offsetOfToken(in));
        if (earlier != null) {
          values.set(earlier);
          values.set(offsetOfToken(in));
        }
        track(value, open);
      }
    }
    return values;
  }

  private static void track(JsonToken token, ArrayDeque<Map<String, Integer>> open) {
    if (token == JsonToken.START_OBJECT) {
      open.push(new HashMap<>());
    } else if (token == JsonToken.END_OBJECT) {
      open.pop();
    }
  }

  /** A parser counts either bytes or characters, and gives -1 for the other. */
  private static int offsetOfToken(JsonParser in) {
    TokenStreamLocation at = in.currentTokenLocation();
    return Math.toIntExact(Math.max(0, Math.max(at.getByteOffset(), at.getCharOffset())));
  }
}
