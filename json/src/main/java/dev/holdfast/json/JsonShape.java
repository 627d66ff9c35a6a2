package dev.holdfast.json;

import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How {@link PlainJson} writes and reads the values of one type. */
public interface JsonShape {
  /** Writes a value that is not null. */
  void write(Object value, Encoder out);

  /** Reads a value that is not null. The result means nothing if {@code in} has given up. */
  @Nullable Object read(JsonCursor in);

  default void writeOrNull(@Nullable Object value, Encoder out) {
    if (value == null) {
      writeAscii("null", out);
    } else {
      write(value, out);
    }
  }

  default @Nullable Object readOrNull(JsonCursor in) {
    return in.takesNull() ? null : read(in);
  }

  static void writeAscii(String text, Encoder out) {
    for (int i = 0; i < text.length(); i++) {
      out.tag(text.charAt(i));
    }
  }

  static void writeNumber(long value, Encoder out) {
    if (value < 0) {
      writeAscii(Long.toString(value), out);
    } else {
      out.digits(value);
    }
  }

  /** The types that hold no others. */
  enum Simple implements JsonShape {
    TEXT {
      @Override
      public void write(Object value, Encoder out) {
        var text = (String) value;
        if (!out.tryQuoted(text)) {
          out.raw(Json.document(jackson -> jackson.writeString(text)));
        }
      }

      @Override
      public Object read(JsonCursor in) {
        return in.text();
      }
    },
    INT {
      @Override
      public void write(Object value, Encoder out) {
        JsonShape.writeNumber((Integer) value, out);
      }

      @Override
      public Object read(JsonCursor in) {
        return in.intNumber();
      }
    },
    LONG {
      @Override
      public void write(Object value, Encoder out) {
        JsonShape.writeNumber((Long) value, out);
      }

      @Override
      public Object read(JsonCursor in) {
        return in.longNumber();
      }
    },
    FLAG {
      @Override
      public void write(Object value, Encoder out) {
        JsonShape.writeAscii(value.toString(), out);
      }

      @Override
      public Object read(JsonCursor in) {
        return in.flag();
      }
    },
    INTS {
      @Override
      public void write(Object value, Encoder out) {
        var numbers = (int[]) value;
        out.tag('[');
        for (int i = 0; i < numbers.length; i++) {
          JsonShape.writeNumber(numbers[i], i == 0 ? out : out.tag(','));
        }
        out.tag(']');
      }

      @Override
      public Object read(JsonCursor in) {
        var numbers = new int[4];
        int count = 0;
        for (boolean more = in.opens('[', ']'); more; more = in.goesOnTo(']')) {
          numbers = count < numbers.length ? numbers : Arrays.copyOf(numbers, 2 * count);
          numbers[count++] = in.intNumber();
        }
        return count == numbers.length ? numbers : Arrays.copyOf(numbers, count);
      }
    }
  }

  /** An enum whose constants are known by their names. */
  record Constants(Map<String, Object> byName) implements JsonShape {
    @Override
    public void write(Object value, Encoder out) {
      Simple.TEXT.write(((Enum<?>) value).name(), out);
    }

    @Override
    public @Nullable Object read(JsonCursor in) {
      Object constant = byName.get(in.text());
      in.require(constant != null);
      return constant;
    }
  }

  /** A {@link List}. */
  record Elements(JsonShape each) implements JsonShape {
    @Override
    public void write(Object value, Encoder out) {
      out.tag('[');
      boolean first = true;
      for (Object element : (List<?>) value) {
        each.writeOrNull(element, first ? out : out.tag(','));
        first = false;
      }
      out.tag(']');
    }

    @Override
    public Object read(JsonCursor in) {
      var elements = new ArrayList<@Nullable Object>();
      for (boolean more = in.opens('[', ']'); more; more = in.goesOnTo(']')) {
        elements.add(each.readOrNull(in));
      }
      return elements;
    }
  }
}
