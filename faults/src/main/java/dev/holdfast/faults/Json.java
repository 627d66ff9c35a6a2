package dev.holdfast.faults;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON strictly, so that a missing field is never mistaken for a zero. */
public final class Json {
  /** Escapes all but ASCII, since half a surrogate pair would not survive a file or a pipe. */
  private static final JsonMapper ASCII =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private Json() {}

  public static String write(@Nullable Object value) {
    return ASCII.writeValueAsString(value);
  }

  public static JsonNode parse(String text) {
    return JsonMapper.shared().readTree(text);
  }

  public static int integer(JsonNode object, String field) {
    return object.required(field).intValue();
  }

  public static long number(JsonNode object, String field) {
    return object.required(field).longValue();
  }

  public static String text(JsonNode object, String field) {
    return object.required(field).stringValue();
  }
}
