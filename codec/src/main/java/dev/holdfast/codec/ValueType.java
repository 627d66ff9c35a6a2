package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One node of a {@link Schema}, which writes and reads the values of its type. A type that was
 * derived from a class deals in Java values, and one that was read from storage only reads trees.
 */
sealed interface ValueType
    permits Scalar,
        EnumType,
        RecordType,
        ValueType.ListOf,
        ValueType.OptionalOf,
        ValueType.MapOf,
        ValueType.JsonOnly {

  /** {@code depth} counts the records around the value. */
  void write(Object value, Encoder out, int depth);

  Object read(Decoder in, int depth);

  /** Returns the type's name, for error messages. */
  String describe();

  private static Object present(Object element) {
    return Objects.requireNonNull(element, "only a record's component may be null");
  }

  record ListOf(ValueType element) implements ValueType {
    @Override
    public void write(Object list, Encoder out, int depth) {
      out.list((List<?>) list, (value, _) -> element.write(present(value), out, depth));
    }

    @Override
    public Object read(Decoder in, int depth) {
      int size = in.length();
      var list = new ArrayList<>(size);
      while (list.size() < size) {
        list.add(element.read(in, depth));
      }
      return Containers.list(list);
    }

    @Override
    public String describe() {
      return "List<" + element.describe() + ">";
    }
  }

  record OptionalOf(ValueType element) implements ValueType {
    @Override
    public void write(Object value, Encoder out, int depth) {
      var optional = (Optional<?>) value;
      out.flag(optional.isPresent());
      optional.ifPresent(content -> element.write(content, out, depth));
    }

    @Override
    public Object read(Decoder in, int depth) {
      return in.flag() ? Optional.of(element.read(in, depth)) : Optional.empty();
    }

    @Override
    public String describe() {
      return "Optional<" + element.describe() + ">";
    }
  }

  record MapOf(ValueType key, ValueType value) implements ValueType {
    @Override
    public void write(Object map, Encoder out, int depth) {
      LooseMap.Mark mark = Lookups.note((Map<?, ?>) map, key);
      if (mark != null) {
        out.number(mark.head);
      }
      out.list(
          ((Map<?, ?>) map).entrySet(),
          (entry, _) -> {
            key.write(present(entry.getKey()), out, depth);
            value.write(present(entry.getValue()), out, depth);
          });
    }

    @Override
    public Object read(Decoder in, int depth) {
      long head = in.number();
      LooseMap.Mark mark = LooseMap.Mark.of(head);
      int size = sizeAfter(head, in);
      var map = new LinkedHashMap<>();
      for (int left = size; left > 0; left--) {
        if (map.put(key.read(in, depth), value.read(in, depth)) != null) {
          throw new MalformedException("a stored map has one key twice");
        }
      }
      return Containers.map(map, mark);
    }

    /** A map's first number is its size, or else a mark that its size follows. */
    static int sizeAfter(long head, Decoder in) {
      long size = LooseMap.Mark.of(head) != null ? in.number() : head;
      if (size < 0 || size > in.remaining()) {
        throw new MalformedException("a stored map is longer than its input");
      }
      return (int) size;
    }

    @Override
    public String describe() {
      return "Map<" + key.describe() + ", " + value.describe() + ">";
    }
  }

  /** A class that only a call's answer may hold. A schema knows nothing of it but its name. */
  record JsonOnly(String className) implements ValueType {
    @Override
    public void write(Object value, Encoder out, int depth) {
      throw new IllegalStateException(className + " has no binary form");
    }

    @Override
    public Object read(Decoder in, int depth) {
      throw new MalformedException(className + " has no binary form");
    }

    @Override
    public String describe() {
      return className;
    }
  }
}
