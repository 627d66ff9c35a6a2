package dev.holdfast.testkit;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes random values of any stored type, with many of the awkward ones. */
final class Generator {
  private static final String AWKWARD_CHARS =
      "?a/\"\\\0\n"
          + "\u007F\u0080\u07FF\u0800\uD7FF\uD800\uD83D\uDBFF\uDC00\uDE00\uDFFF\uE000\uFEFF\uFFFD\uFFFF";
  private static final String ID_CHARS = "aAzZ09._-";
  private static final int DEPTH_MAX = 4;

  private final Random random;

  Generator(long seed) {
    random = new Random(seed);
  }

  <V> V next(Class<V> type) {
    return type.cast(next(type, 0));
  }

  /** Returns an object's id. Many differ only in case or in length. */
  String nextId() {
    String id = text(ID_CHARS, oneOf(1, 2, 3, 127, 128));
    return id.equals(".") || id.equals("..") ? nextId() : id;
  }

  private Object next(Type type, int depth) {
    if (type instanceof ParameterizedType generic) {
      return container(generic, depth + 1);
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return record(plain, depth + 1);
    }
    if (plain.isEnum()) {
      return oneOf(plain.getEnumConstants());
    }
    return switch (plain.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> oneOf(Integer.MIN_VALUE, Integer.MAX_VALUE, (int) number());
      case "long", "Long" -> number();
      case "double", "Double" ->
          oneOf(
              0.0,
              -0.0,
              Double.NaN,
              Double.NEGATIVE_INFINITY,
              Double.MIN_VALUE,
              Double.longBitsToDouble(random.nextLong()));
      case "String" -> text(AWKWARD_CHARS, oneOf(0, 1, 1, 2, 3, 5, 130));
      case "byte[]" -> bytes();
      case "int[]" -> IntStream.generate(() -> (int) number()).limit(size()).toArray();
      case "long[]" -> Stream.generate(this::number).limit(size()).mapToLong(n -> n).toArray();
      case "Instant" ->
          oneOf(Instant.MIN, Instant.MAX, Instant.ofEpochSecond(number() >> 12, nanos()));
      case "Duration" -> Duration.ofSeconds(number(), nanos());
      case "BigDecimal" ->
          BigDecimal.valueOf(number(), (int) number()).multiply(BigDecimal.valueOf(number()));
      case "UUID" -> new UUID(number(), number());
      default -> throw new AssertionError("no values of " + type);
    };
  }

  private Object container(ParameterizedType type, int depth) {
    Type[] arguments = type.getActualTypeArguments();
    var elements = new ArrayList<>();
    for (int left = depth > DEPTH_MAX ? 0 : size(); left > 0; left--) {
      elements.add(next(arguments[arguments.length - 1], depth));
    }
    if (type.getRawType() == Map.class) {
      var map = new LinkedHashMap<>();
      elements.forEach(value -> map.put(next(arguments[0], depth), value));
      return map;
    }
    return type.getRawType() == List.class ? elements : elements.stream().findFirst();
  }

  private Object record(Class<?> type, int depth) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
    var values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      boolean mayBeNull = !types[i].isPrimitive() && types[i] != Optional.class;
      values[i] =
          mayBeNull && random.nextInt(5) == 0 ? null : next(components[i].getGenericType(), depth);
    }
    try {
      return type.getDeclaredConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + type, e);
    }
  }

  private long number() {
    return oneOf(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong() >> random.nextInt(64));
  }

  private int nanos() {
    return oneOf(0, 1, 999_999_999);
  }

  private int size() {
    return random.nextInt(4);
  }

  private byte[] bytes() {
    var bytes = new byte[size()];
    random.nextBytes(bytes);
    return bytes;
  }

  private String text(String alphabet, int length) {
    var text = new StringBuilder();
    while (text.length() < length) {
      text.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return text.toString();
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
