package dev.holdfast.runtime.codec;

import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Compares a JSON value with what came of reading it and writing it again. Annotations can give a
 * record any form, so only that shows what the reading passed over. Nulls do not count.
 */
final class RoundTrip {
  private RoundTrip() {}

  /** Returns whether each field is still there, with the value that it had. */
  static boolean keepsAll(JsonNode sent, JsonNode echo) {
    return keeps(sent, echo, true);
  }

  /** The same, but fields may have been passed over. */
  static boolean keepsValues(JsonNode sent, JsonNode echo) {
    return keeps(sent, echo, false);
  }

  private static boolean keeps(JsonNode sent, JsonNode echo, boolean allFields) {
    if (sent.isObject()) {
      // A map's key may be a constant, so a field that has turned into another counts as changed.
      boolean required = allFields || !hasOnlyFieldsOf(echo, sent);
      return sent.propertyStream()
          .filter(it -> required || echo.has(it.getKey()))
          .allMatch(it -> keeps(it.getValue(), echo.path(it.getKey()), allFields));
    }
    if (sent.isArray()) {
      return IntStream.range(0, sent.size())
          .allMatch(i -> keeps(sent.get(i), echo.path(i), allFields));
    }
    if (sent.isNumber() && echo.isNumber()) {
      return sent.decimalValue().compareTo(echo.decimalValue()) == 0;
    }
    return sent.isNull() || sent.equals(echo);
  }

  private static boolean hasOnlyFieldsOf(JsonNode echo, JsonNode sent) {
    return echo.propertyStream().allMatch(it -> it.getValue().isNull() || sent.has(it.getKey()));
  }
}
