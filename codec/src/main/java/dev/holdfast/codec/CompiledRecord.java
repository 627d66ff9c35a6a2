package dev.holdfast.codec;

import dev.holdfast.codec.RecordCompiler.ComponentReader;
import dev.holdfast.codec.RecordCompiler.ComponentWriter;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Writes and reads the Java values of one {@link RecordType}, with generated code. */
record CompiledRecord(RecordCompiler.Writer writer, RecordCompiler.Reader reader) {
  static CompiledRecord of(RecordType type) {
    var slots = new ArrayList<Slot>();
    for (RecordType.Component component : type.components()) {
      slots.add(new Slot(type, slots.size(), component.type(), component.absent()));
    }
    return new CompiledRecord(
        RecordCompiler.fieldWriter(type.javaClass(), slots),
        RecordCompiler.reader(type.javaClass(), slots));
  }

  static ComponentWriter writerOf(RecordType type, int index) {
    RecordType.Component component = type.components().get(index);
    return new Slot(type, index, component.type(), component.absent());
  }

  /** The mask comes first, but is known only when each component has been written. */
  void write(Object record, Encoder out, int depth) {
    int mask = out.size();
    out.setNumber(mask, writer.write(record, out.tag(0), depth + 1));
  }

  Object read(Decoder in, int depth) {
    return reader.read(in, in.number(), depth + 1);
  }

  /** One component, which is written only if its value is not {@code absent}. */
  private record Slot(RecordType owner, int index, ValueType type, @Nullable Object absent)
      implements ComponentWriter, ComponentReader {
    @Override
    public long write(@Nullable Object value, Encoder out, int depth) {
      if (value == null && absent != null) {
        throw owner.nullOptional(index);
      }
      if (value == null || (absent != null && absent.equals(value))) {
        return 0;
      }
      Scalar.write(type, value, out, depth);
      return bit();
    }

    @Override
    public long writeNumber(long value, Encoder out) {
      if (value == 0) {
        return 0;
      }
      Scalar.signed(out, value);
      return bit();
    }

    @Override
    public @Nullable Object read(Decoder in, long present, int depth) {
      return (present & bit()) == 0 ? absent : Scalar.read(type, in, depth);
    }

    @Override
    public long readNumber(Decoder in, long present) {
      long value = (present & bit()) == 0 ? 0 : Scalar.signed(in);
      return type == Scalar.INT ? Math.toIntExact(value) : value;
    }

    private long bit() {
      return 1L << index;
    }
  }
}
