package dev.holdfast.runtime.node.inspect;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.SchemaTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What it takes to read the rows of a type's objects. Each object has its schemas in the order in
 * which it first used them, so there may be as many descriptions as objects. But they are made of
 * few parts, and an object needs to keep only the numbers of its own.
 */
final class Descriptions {
  private static final long CACHE_BYTES = 8 << 20;
  private static final int BYTES_PER_DESCRIPTION = 500;
  private static final int BYTES_PER_PART = 100;

  private final ObjectAddress any;
  private final Numbering<SchemaTable.Entry> schemas = new Numbering<>();
  private final Numbering<Key> marks = new Numbering<>();
  private final SequencedMap<ByteBuffer, Description> recent = new LinkedHashMap<>(16, 0.75f, true);
  private long recentBytes;

  /** An object's schemas and the marks of its feeds, with a decoder that has seen them. */
  static final class Description {
    /** The numbers of its parts, from which it can be made again. */
    final byte[] code;

    final List<SchemaTable.Entry> schemas;
    final SortedSet<Key> marks;
    final StateDecoder decoder;

    private Description(
        byte[] code, List<SchemaTable.Entry> schemas, SortedSet<Key> marks, StateDecoder decoder) {
      this.code = code;
      this.schemas = schemas;
      this.marks = marks;
      this.decoder = decoder;
    }

    private long weightBytes() {
      return BYTES_PER_DESCRIPTION + (long) BYTES_PER_PART * code.length;
    }
  }

  private static final class Numbering<T> {
    final List<T> parts = new ArrayList<>();
    final Map<T, Integer> numbers = new HashMap<>();

    void write(T part, Encoder out) {
      int number = numbers.computeIfAbsent(part, _ -> parts.size());
      if (number == parts.size()) {
        parts.add(part);
      }
      out.number(number);
    }

    T read(Decoder in) {
      return parts.get(in.count());
    }
  }

  Descriptions(String type) {
    any = new ObjectAddress(type, "any");
  }

  Description of(List<SchemaTable.Entry> itsSchemas, SortedSet<Key> itsMarks) {
    return of(
        new Encoder().list(itsSchemas, schemas::write).list(itsMarks, marks::write).toBytes());
  }

  Description of(byte[] code) {
    Description found = recent.get(ByteBuffer.wrap(code));
    if (found == null) {
      found = make(code);
      recent.put(ByteBuffer.wrap(code), found);
      recentBytes += found.weightBytes();
      while (recentBytes > CACHE_BYTES) {
        recentBytes -= recent.pollFirstEntry().getValue().weightBytes();
      }
    }
    return found;
  }

  private Description make(byte[] code) {
    var in = new Decoder(code);
    var made =
        new Description(
            code,
            in.list(schemas::read),
            new TreeSet<>(in.list(marks::read)),
            new StateDecoder(any));
    made.decoder.useSchemas(made.schemas);
    for (Key mark : made.marks) {
      var _ = made.decoder.decode(mark, new byte[0]);
    }
    return made;
  }
}
