package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.codec.RecordCompiler;
import dev.holdfast.replication.wire.Encoder;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.exc.ValueInstantiationException;

/**
 * Writes and reads one {@linkplain JsonShapes plain} record class as Jackson would, but touches a
 * fraction of the memory. It refuses no document: whatever is unusual or wrong in one, such as an
 * escape or an unknown field, is left for Jackson to read, so there is only one set of rules.
 */
final class PlainJson implements JsonShape {
  private static final int EXPECTED_BYTES_MAX = 1024;

  private final Field[] fields;
  private final RecordCompiler.Writer writer;
  private final Constructor<?> constructor;

  /** The primitives, as bits. */
  private final long required;

  /**
   * Only a hint, so threads may race for it. It never falls, or they would share its cache line.
   */
  private int expectedBytes = 16;

  /**
   * One component.
   *
   * @param prefix the brace or comma before it, and its name with quotes and a colon
   */
  @SuppressWarnings("ArrayRecordComponent") // Only a record's fields are constants to the compiler.
  record Field(byte[] prefix, JsonShape shape, boolean isPrimitive)
      implements RecordCompiler.ComponentWriter {
    static Field of(int index, String name, JsonShape shape, boolean isPrimitive) {
      String prefix = (index == 0 ? "{\"" : ",\"") + name + "\":";
      return new Field(prefix.getBytes(US_ASCII), shape, isPrimitive);
    }

    /** The first two need no dispatch. */
    @Nullable Object read(JsonCursor in) {
      if (shape == Simple.TEXT) {
        return in.text();
      }
      return shape instanceof Simple simple ? simple.read(in) : shape.read(in);
    }

    @Override
    public long write(@Nullable Object value, Encoder out, int depth) {
      shape.writeOrNull(value, out.raw(prefix));
      return 0;
    }

    @Override
    public long writeNumber(long value, Encoder out) {
      JsonShape.writeNumber(value, out.raw(prefix));
      return 0;
    }
  }

  PlainJson(Constructor<?> constructor, List<Field> fields) {
    this.constructor = constructor;
    this.fields = fields.toArray(Field[]::new);
    writer = RecordCompiler.writer(constructor.getDeclaringClass(), fields);
    long primitives = 0;
    for (int i = 0; i < fields.size(); i++) {
      primitives |= fields.get(i).isPrimitive ? 1L << i : 0;
    }
    required = primitives;
  }

  byte[] write(Object record) {
    var out = new Encoder(expectedBytes);
    try {
      write(record, out);
    } catch (IllegalStateException accessorThrew) {
      if (accessorThrew.getCause() instanceof Error error) {
        throw error;
      }
      throw DatabindException.from((JsonGenerator) null, accessorThrew.getMessage(), accessorThrew);
    }
    if (out.size() > expectedBytes && out.size() <= EXPECTED_BYTES_MAX) {
      expectedBytes = out.size();
    }
    return out.toBytes();
  }

  /** Returns null if Jackson must read the document. */
  @Nullable Object read(byte[] json) {
    var in = new JsonCursor(json);
    Object record = read(in);
    return in.isAtEnd() ? record : null;
  }

  @Override
  public void write(Object record, Encoder out) {
    var _ = writer.write(record, out, 0);
    out.tag('}');
  }

  @Override
  public @Nullable Object read(JsonCursor in) {
    var values = new @Nullable Object[fields.length];
    long given = 0;
    int index = -1;
    for (boolean more = in.opens('{', '}'); more; more = in.goesOnTo('}')) {
      index = readName(in, index);
      in.require((given & 1L << index) == 0);
      given |= 1L << index;
      Field field = fields[index];
      values[index] = !field.isPrimitive && in.takesNull() ? null : field.read(in);
    }
    in.require((given & required) == required);
    return in.hasGivenUp() ? null : construct(values);
  }

  /** Most documents keep the record's order, so the search begins after the last field. */
  private int readName(JsonCursor in, int last) {
    int index = last;
    for (int left = fields.length; left > 0; left--) {
      index = index + 1 == fields.length ? 0 : index + 1;
      if (in.takes(fields[index].prefix, 1)) {
        return index;
      }
    }
    in.require(false);
    return 0;
  }

  private Object construct(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw ValueInstantiationException.from(
          (JsonParser) null,
          "cannot make a " + constructor.getName(),
          (JavaType) null,
          e instanceof InvocationTargetException ? e.getCause() : e);
    }
  }
}
