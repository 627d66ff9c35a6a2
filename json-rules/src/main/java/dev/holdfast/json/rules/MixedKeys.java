package dev.holdfast.json.rules;

import java.io.Writer;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.StreamWriteException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/**
 * Writes the keys of a map that declares no type for them. It refuses two that have one text, such
 * as 1 and "1", since a reader would keep only one of their values.
 */
final class MixedKeys extends DelegatingSerializer {
  private static final JsonFactory STRICT =
      JsonFactory.builder().enable(StreamWriteFeature.STRICT_DUPLICATE_DETECTION).build();

  MixedKeys(ValueSerializer<?> usual) {
    super(usual);
  }

  @Override
  protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> usual) {
    return new MixedKeys(usual);
  }

  @Override
  public void serialize(Object key, JsonGenerator out, SerializationContext context) {
    boolean isFirst = !out.streamWriteContext().hasCurrentName();
    if (isFirst && out.currentValue() instanceof Map<?, ?> map && hasOtherThan(key, map)) {
      requireDistinctNames(map, context);
    }
    super.serialize(key, out, context);
  }

  private static boolean hasOtherThan(Object key, Map<?, ?> map) {
    return map.keySet().stream().anyMatch(it -> it != null && it.getClass() != key.getClass());
  }

  private void requireDistinctNames(Map<?, ?> map, SerializationContext context) {
    try (JsonGenerator trial =
        STRICT.createGenerator(ObjectWriteContext.empty(), Writer.nullWriter())) {
      trial.writeStartObject();
      for (Object key : map.keySet()) {
        if (key != null) {
          super.serialize(key, trial, context);
          trial.writeNull();
        }
      }
    } catch (StreamWriteException ignored) {
      // Jackson's own words show the key, which may be a secret.
      throw new JsonTypes.Refused(
          "Two keys of a map would have the same name in JSON, as 1 and \"1\" do. Use one type for"
              + " all its keys.");
    }
  }
}
