package dev.holdfast.faults.history;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Writes an event as one line, for grep: its kind and then its fields, with tabs between. */
final class Lines {
  private record Shape(Constructor<?> constructor, List<Method> fields) {
    static Shape of(Class<?> type) {
      return new Shape(
          type.getConstructors()[0],
          Arrays.stream(type.getRecordComponents()).map(RecordComponent::getAccessor).toList());
    }
  }

  private static final Map<String, Shape> SHAPES =
      Arrays.stream(Event.class.getPermittedSubclasses())
          .collect(toUnmodifiableMap(Class::getSimpleName, Shape::of));

  private Lines() {}

  static String write(Event event) {
    String kind = event.getClass().getSimpleName();
    var line = new StringBuilder(kind);
    try {
      for (Method field : shape(kind).fields()) {
        line.append('\t').append(text(field.invoke(event)));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    return line.append('\n').toString();
  }

  static Event read(String line) {
    String[] words = line.split("\t", -1);
    Shape shape = shape(words[0]);
    var values = new Object[shape.fields().size()];
    if (words.length != values.length + 1) {
      throw new IllegalArgumentException("a " + words[0] + " has " + values.length + " fields");
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = value(shape.fields().get(i).getReturnType(), words[i + 1]);
    }
    try {
      return (Event) shape.constructor().newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Shape shape(String kind) {
    Shape shape = SHAPES.get(kind);
    if (shape == null) {
      throw new IllegalArgumentException("no kind of event is called " + kind);
    }
    return shape;
  }

  private static String text(Object value) {
    return switch (value) {
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      // In JSON these three can only be white space.
      case String text -> text.replace('\t', ' ').replace('\n', ' ').replace('\r', ' ');
      default -> value.toString();
    };
  }

  private static Object value(Class<?> type, String text) {
    return switch (type.getSimpleName()) {
      case "long" -> Long.valueOf(text);
      case "int" -> Integer.valueOf(text);
      case "boolean" -> Boolean.valueOf(text);
      case "byte[]" -> HexFormat.of().parseHex(text);
      case "Operation" -> Operation.valueOf(text);
      case "Outcome" -> Outcome.valueOf(text);
      default -> text;
    };
  }
}
