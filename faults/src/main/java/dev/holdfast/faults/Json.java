package dev.holdfast.faults;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON strictly, so that a missing field is never mistaken for a zero. */
public final class Json {
  private Json() {}

  public static JsonNode parse(String text) {
    return JsonMapper.shared().readTree(text);
  }

  public static int integer(JsonNode object, String field) {
    return object.required(field).intValue();
  }

  public static String text(JsonNode object, String field) {
    return object.required(field).stringValue();
  }
}
