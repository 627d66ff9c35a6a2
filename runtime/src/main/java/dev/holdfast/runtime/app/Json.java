package dev.holdfast.runtime.app;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** JSON as the API describes it: unknown fields are ignored, and nothing is coerced. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .annotationIntrospector(new PrimitivesAreRequired())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  /** Otherwise a missing number would pass for 0. */
  private static final class PrimitivesAreRequired extends JacksonAnnotationIntrospector {
    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return member.getRawType().isPrimitive()
          ? Boolean.TRUE
          : super.hasRequiredMarker(config, member);
    }
  }

  private Json() {}

  /** Encodes a value. */
  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /**
   * Decodes a value.
   *
   * @throws IllegalArgumentException with a reason that names no Java class, fit for a client
   */
  public static <V> V read(byte[] json, Class<V> type) {
    V value;
    try {
      value = MAPPER.readValue(json, type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(explain(e), e);
    }
    if (value == null) {
      throw new IllegalArgumentException("The body must not be null.");
    }
    return value;
  }

  private static String explain(JacksonException e) {
    if (e instanceof ValueInstantiationException) {
      return e.getCause() instanceof IllegalArgumentException invalid
              && invalid.getMessage() != null
          ? invalid.getMessage()
          : "A field of the body is missing or not allowed.";
    }
    if (e.getPath().isEmpty()) {
      return e instanceof StreamReadException
          ? "The body is not valid JSON."
          : "The body is not JSON of the expected shape.";
    }
    String field =
        e.getPath().stream()
            .map(at -> at.getIndex() >= 0 ? "[" + at.getIndex() + "]" : "." + at.getPropertyName())
            .collect(Collectors.joining());
    return "The body's $" + field + " is missing, malformed or of the wrong type.";
  }
}
