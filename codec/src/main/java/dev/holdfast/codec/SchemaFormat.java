package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a {@link Schema}. Stored data depends on them. */
final class SchemaFormat {
  private static final int DEPTH_MAX = 256;

  /** The first byte of a type, by position. Any higher byte is a scalar's. */
  private enum Tag {
    RECORD,
    /** A record that has been written already, by its place among those. */
    EARLIER_RECORD,
    ENUM,
    LIST,
    OPTIONAL,
    MAP,
    JSON_ONLY
  }

  private static final int SCALARS = 0x20;
  private static final int PRIMITIVES = 0x40;

  private final List<RecordType> records = new ArrayList<>();

  private SchemaFormat() {}

  static byte[] encode(ValueType type) {
    var out = new Encoder();
    new SchemaFormat().write(type, out);
    return out.toBytes();
  }

  static ValueType decode(byte[] bytes) {
    var in = new Decoder(bytes);
    ValueType type = new SchemaFormat().read(in.tag(), in, 0);
    in.expectEnd();
    return type;
  }

  @SuppressWarnings("EnumOrdinal")
  private void write(ValueType type, Encoder out) {
    switch (type) {
      case Scalar scalar -> out.tag(SCALARS + scalar.ordinal());
      case RecordType record when records.contains(record) ->
          out.choice(Tag.EARLIER_RECORD).number(records.indexOf(record));
      case RecordType record -> {
        records.add(record);
        writeNames(record.retired(), out.choice(Tag.RECORD)).number(record.components().size());
        for (Component component : record.components()) {
          out.text(component.name());
          if (component.primitive()) {
            out.tag(PRIMITIVES + ((Scalar) component.type()).ordinal());
          } else {
            write(component.type(), out);
          }
        }
      }
      case EnumType constants ->
          writeNames(constants.retired(), writeNames(constants.names(), out.choice(Tag.ENUM)));
      case ValueType.ListOf list -> write(list.element(), out.choice(Tag.LIST));
      case ValueType.OptionalOf optional -> write(optional.element(), out.choice(Tag.OPTIONAL));
      case ValueType.MapOf map -> {
        write(map.key(), out.choice(Tag.MAP));
        write(map.value(), out);
      }
      case ValueType.JsonOnly other -> out.choice(Tag.JSON_ONLY).text(other.className());
    }
  }

  private ValueType read(int tag, Decoder in, int depth) {
    if (depth > DEPTH_MAX) {
      throw new MalformedException("a schema nests too deep");
    }
    if (tag >= SCALARS) {
      return choose(List.of(Scalar.values()), tag - (tag >= PRIMITIVES ? PRIMITIVES : SCALARS));
    }
    return switch (choose(List.of(Tag.values()), tag)) {
      case RECORD -> readRecord(in, depth);
      case EARLIER_RECORD -> choose(records, in.count());
      case ENUM -> EnumType.ofTrees(in.list(Decoder::text), in.list(Decoder::text));
      case LIST -> new ValueType.ListOf(read(in.tag(), in, depth + 1));
      case OPTIONAL -> new ValueType.OptionalOf(read(in.tag(), in, depth + 1));
      case MAP -> new ValueType.MapOf(read(in.tag(), in, depth + 1), read(in.tag(), in, depth + 1));
      case JSON_ONLY -> new ValueType.JsonOnly(in.text());
    };
  }

  private RecordType readRecord(Decoder in, int depth) {
    var record = new RecordType(in.list(Decoder::text), null);
    records.add(record);
    for (int left = in.length(); left > 0; left--) {
      String name = in.text();
      int tag = in.tag();
      record.add(new Component(name, read(tag, in, depth + 1), tag >= PRIMITIVES));
    }
    return record;
  }

  private static Encoder writeNames(List<String> names, Encoder out) {
    return out.list(names, (name, _) -> out.text(name));
  }

  private static <T> T choose(List<T> choices, int place) {
    if (place >= choices.size()) {
      throw new MalformedException("a schema has an unknown type");
    }
    return choices.get(place);
  }
}
