package dev.holdfast.runtime.json;

import dev.holdfast.replication.wire.Encoder;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes and reads the JSON of one plain type, or throws {@link UnusualJson}. */
interface JsonType {
  void write(Object value, Encoder out);

  Object read(JsonScanner in);

  default void writeNullable(@Nullable Object value, Encoder out) {
    if (value == null) {
      out.ascii("null");
    } else {
      write(value, out);
    }
  }

  default @Nullable Object readNullable(JsonScanner in) {
    return in.take("null") ? null : read(in);
  }

  record ListOf(JsonType element) implements JsonType {
    @Override
    public void write(Object list, Encoder out) {
      if (!list.getClass().getModule().isNamed()) {
        throw new UnusualJson(); // A list that is not the JDK's may have Jackson's annotations.
      }
      int start = out.tag('[').size();
      for (Object value : (List<?>) list) {
        element.writeNullable(value, out.size() == start ? out : out.tag(','));
      }
      out.tag(']');
    }

    @Override
    public List<@Nullable Object> read(JsonScanner in) {
      var list = new ArrayList<@Nullable Object>();
      for (boolean more = in.open('[', ']'); more; more = in.next(']')) {
        list.add(element.readNullable(in));
      }
      return list;
    }
  }

  record ArrayOf(Class<?> elementClass, JsonType element) implements JsonType {
    @Override
    public void write(Object array, Encoder out) {
      out.tag('[');
      for (int i = 0; i < Array.getLength(array); i++) {
        element.writeNullable(elementOf(array, i), i == 0 ? out : out.tag(','));
      }
      out.tag(']');
    }

    @Override
    public Object read(JsonScanner in) {
      List<@Nullable Object> list = new ListOf(element).read(in);
      Object array = Array.newInstance(elementClass, list.size());
      for (int i = 0; i < list.size(); i++) {
        Array.set(array, i, list.get(i));
      }
      return array;
    }

    private static @Nullable Object elementOf(Object array, int index) {
      return switch (array) {
        case long[] longs -> longs[index];
        case double[] doubles -> doubles[index];
        case boolean[] flags -> flags[index];
        default -> ((Object[]) array)[index];
      };
    }
  }

  /** An {@code int[]}, without boxing. */
  record Ints() implements JsonType {
    @Override
    public void write(Object array, Encoder out) {
      var values = (int[]) array;
      out.tag('[');
      for (int i = 0; i < values.length; i++) {
        (i == 0 ? out : out.tag(',')).decimal(values[i]);
      }
      out.tag(']');
    }

    @Override
    public Object read(JsonScanner in) {
      var values = new int[4];
      int count = 0;
      for (boolean more = in.open('[', ']'); more; more = in.next(']')) {
        values = count < values.length ? values : Arrays.copyOf(values, 2 * count);
        values[count++] = Math.toIntExact(in.integer());
      }
      return Arrays.copyOf(values, count);
    }
  }

  record EnumOf(List<Enum<?>> constants, List<String> names) implements JsonType {
    @Override
    @SuppressWarnings("EnumOrdinal") // The names were taken from the same class, in its order.
    public void write(Object constant, Encoder out) {
      out.tag('"').ascii(names.get(((Enum<?>) constant).ordinal())).tag('"');
    }

    @Override
    public Object read(JsonScanner in) {
      int index = names.indexOf(in.string());
      if (index < 0) {
        throw new UnusualJson();
      }
      return constants.get(index);
    }
  }
}
