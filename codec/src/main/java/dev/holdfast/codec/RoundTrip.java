package dev.holdfast.codec;

import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Compares a JSON value with what came of reading it and writing it again. Annotations can give a
 * record any form, so only that shows what the reading passed over. Nulls do not count.
 */
final class RoundTrip {
  private RoundTrip() {}

  /** Returns whether each field is still there, with the value that it had. */
  static boolean keeps(JsonNode sent, JsonNode echo) {
    if (sent.isObject()) {
      return echo.isObject()
          && sent.propertyStream().allMatch(it -> keeps(it.getValue(), echo.path(it.getKey())));
    }
    if (sent.isArray()) {
      return echo.isArray()
          && IntStream.range(0, sent.size()).allMatch(i -> keeps(sent.get(i), echo.path(i)));
    }
    if (sent.isNumber() && echo.isNumber()) {
      return sent.decimalValue().compareTo(echo.decimalValue()) == 0;
    }
    return sent.isNull() || sent.equals(echo);
  }
}
