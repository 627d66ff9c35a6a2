package dev.holdfast.runtime.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.codec.RecordClass;
import dev.holdfast.runtime.codec.RecordCompiler;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A plain record, as a JSON object with a field for each component. */
final class JsonRecord implements JsonType {
  private final RecordClass javaClass;
  private final Field[] fields;
  private final RecordCompiler.Writer writer;

  /** {@code label} is a comma, the name in quotes, and a colon. */
  @SuppressWarnings("ArrayRecordComponent") // The JIT compiler trusts a record's fields.
  private record Field(byte[] label, boolean isFirst, JsonType type, boolean isPrimitive)
      implements RecordCompiler.ComponentWriter {
    @Override
    public long write(@Nullable Object value, Encoder out, int depth) {
      type.writeNullable(value, writeLabel(out));
      return 0;
    }

    @Override
    public long writeNumber(long value, Encoder out) {
      writeLabel(out).decimal(value);
      return 0;
    }

    private Encoder writeLabel(Encoder out) {
      return isFirst ? out.raw(label, 1, label.length - 1) : out.raw(label);
    }

    boolean takeName(JsonScanner in) {
      return in.take(label, 1, label.length - 1);
    }
  }

  private JsonRecord(RecordClass javaClass, Field[] fields) {
    this.javaClass = javaClass;
    this.fields = fields;
    writer = RecordCompiler.writer(javaClass, List.of(fields));
  }

  static JsonRecord of(
      RecordClass javaClass,
      RecordComponent[] components,
      List<String> names,
      List<JsonType> types) {
    var fields = new Field[components.length];
    for (int i = 0; i < fields.length; i++) {
      byte[] label = (",\"" + names.get(i) + "\":").getBytes(US_ASCII);
      fields[i] = new Field(label, i == 0, types.get(i), components[i].getType().isPrimitive());
    }
    return new JsonRecord(javaClass, fields);
  }

  @Override
  public void write(Object record, Encoder out) {
    writer.write(record, out.tag('{'), 0);
    out.tag('}');
  }

  @Override
  public Object read(JsonScanner in) {
    @Nullable Object[] values = new Object[fields.length];
    long seen = 0;
    Set<String> unknown = null;
    int index = -1;
    for (boolean more = in.open('{', '}'); more; more = in.next('}')) {
      index = takeName(in, index + 1);
      if (index < 0) {
        unknown = unknown == null ? new HashSet<>() : unknown;
        in.skipField(unknown, 0);
      } else if ((seen >>> index & 1) == 0) {
        seen |= 1L << index;
        in.expect(':');
        values[index] = fields[index].type.readNullable(in);
      } else {
        throw new UnusualJson();
      }
    }
    for (int i = 0; i < fields.length; i++) {
      if (values[i] == null && fields[i].isPrimitive) {
        throw new UnusualJson();
      }
    }
    return javaClass.construct(values);
  }

  /** Returns the index of the next field, or -1. Most senders keep to the record's own order. */
  private int takeName(JsonScanner in, int likely) {
    for (int i = likely; i < likely + fields.length; i++) {
      int index = i < fields.length ? i : i - fields.length;
      if (fields[index].takeName(in)) {
        return index;
      }
    }
    return -1;
  }
}
