package dev.holdfast.runtime.json;

import dev.holdfast.replication.wire.Encoder;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads and writes the JSON of plain classes, or gives up. Any thread may use it. */
public final class PlainJson {
  /** Below all of Jackson's limits on length. It also bounds the work that giving up wastes. */
  private static final int INPUT_BYTES_MAX = 32 << 10;

  private final ClassValue<Optional<JsonType>> types;

  /** Makes the fast path of a mapper that names things as {@code naming} says. */
  public PlainJson(Naming naming) {
    types =
        new ClassValue<>() {
          @Override
          protected Optional<JsonType> computeValue(Class<?> type) {
            return PlainTypes.derive(type, naming);
          }
        };
  }

  /** Appends the JSON of a value, or appends nothing and returns false if Jackson must write it. */
  public boolean write(Object value, Encoder out) {
    JsonType type = types.get(value.getClass()).orElse(null);
    if (type == null) {
      return false;
    }
    int start = out.size();
    try {
      type.write(value, out);
      return true;
    } catch (RuntimeException _) {
      out.truncate(start);
      return false;
    }
  }

  /** Returns the value of a document, or null if Jackson must read it or say what is wrong. */
  public <V> @Nullable V read(byte[] json, Class<V> javaClass) {
    JsonType type = types.get(javaClass).orElse(null);
    if (type == null || json.length > INPUT_BYTES_MAX || javaClass.isPrimitive()) {
      return null;
    }
    var in = new JsonScanner(json);
    try {
      Object value = type.read(in);
      return in.isAtEnd() ? javaClass.cast(value) : null;
    } catch (RuntimeException _) {
      return null;
    }
  }
}
