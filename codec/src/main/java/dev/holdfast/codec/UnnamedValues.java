package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.List;

/**
 * Rewrites the values of backup format 1, which had no schemas. A record's components were known
 * only by their order, a record within a value had a length, and an enum's constant was its name.
 */
public final class UnnamedValues {
  private UnnamedValues() {}

  /** Writes a value as {@code schema} lays it out, with no header, and returns {@code out}. */
  public static Encoder rewrite(byte[] value, Schema schema, Encoder out) {
    var in = new Decoder(value);
    if (schema.type() instanceof RecordType record) {
      copyComponents(record, in, out);
    } else {
      copy(schema.type(), in, out);
      in.expectEnd();
    }
    return out;
  }

  private static void copy(ValueType type, Decoder in, Encoder out) {
    switch (type) {
      case RecordType record -> copyComponents(record, new Decoder(in.bytes()), out);
      case EnumType constants -> out.number(placeOf(in.text(), constants));
      case ValueType.ListOf list -> copyEach(List.of(list.element()), in, out);
      case ValueType.OptionalOf optional -> copyEach(List.of(optional.element()), in, out);
      case ValueType.MapOf map -> copyEach(List.of(map.key(), map.value()), in, out);
      default -> type.write(type.read(in, 0), out, 0);
    }
  }

  private static void copyEach(List<ValueType> parts, Decoder in, Encoder out) {
    int count = in.length();
    out.number(count);
    for (int i = 0; i < count; i++) {
      parts.forEach(part -> copy(part, in, out));
    }
  }

  private static void copyComponents(RecordType record, Decoder in, Encoder out) {
    long present = in.number();
    out.number(present);
    for (int i = 0; i < record.components().size(); i++) {
      if ((present >>> i & 1) != 0) {
        copy(record.components().get(i).type(), in, out);
      }
    }
    if (in.hasMore()) {
      throw new MalformedException("a stored record has more components than this jar's");
    }
  }

  private static int placeOf(String constant, EnumType constants) {
    int place = constants.names().indexOf(constant);
    if (place < 0) {
      throw new MalformedException(constants.whyUnknown(constant));
    }
    return place;
  }
}
