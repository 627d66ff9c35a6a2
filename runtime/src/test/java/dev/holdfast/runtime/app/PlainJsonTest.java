package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.holdfast.api.StoredAs;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Json.Dialect;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whenever the fast path does not give up, it must do exactly what Jackson does. */
@SuppressWarnings({"ArrayRecordComponent", "UnusedMethod", "UnusedVariable"})
class PlainJsonTest {
  private static final List<Dialect> DIALECTS = List.of(Json.FOR_CLIENTS, Json.FOR_CALLS);

  /** In Latin-1, so that each character is a byte and some are malformed UTF-8. */
  private static final List<String> PIECES =
      List.of(
          ("{|}|[|]|\"|,|:| |\t|\n"
               + "|\f|\0|\177|0|1|00|-|-0|+|.|.5|e|E3|\\|\\n|\\u0061|/|null|true|false|nul|"
               + "2147483648|9223372036854775808|\"x\":1,|\"x\":{\"y\":[1.5,null],\"z\":\"\"},|"
               + "\"x\":{\"y\":1,\"y\":1},|\"x\":[],\"x\":[],|\"text\":null,|\"t\\u0065xt\":\"\",|"
               + "\303\251|\303|\300\242|\355\240\200|\360\237\230\200|\357\273\277|\377")
              .split("\\|"));

  private static final List<String> LETTERS =
      List.of(
          "\"", "\\", "/", "\n", "\b", "\0", "\37", "\177", " ", "é", "\u2028", "\uFFFD", "😀",
          "\uD83D", "\uDE00");

  private static final long[] NUMBERS = {
    0, 1, -1, 9, 10, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private static final double[] REALS = {0, -0.0, 0.1, 2e23, 1e-7, 1e7, Double.NaN, 1 / 0.0};

  enum Size {
    SMALL,
    LARGE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  sealed interface Marker {}

  record Scalars(String text, int small, long big, boolean flag, double real, Size size) {}

  record Boxes(@Nullable Integer small, Long big, Boolean flag, Double real, String text) {}

  record Runs(int[] ints, long[] longs, double[] reals, boolean[] flags, String[] text) {}

  record Nested(List<Single> some, Single one, List<List<Integer>> grid, Empty none, Size[] all) {}

  record Empty() {}

  record Single(String text) implements Marker {
    Single() {
      this("default");
    }

    Single(int number) {
      this("number");
    }

    public static Single valueOf(String text) {
      return new Single("made");
    }

    boolean isShort() {
      return text.length() < 3;
    }
  }

  record Names(
      @StoredAs("zebra") String apple,
      @StoredAs("apple") int mango,
      String text,
      boolean issued,
      int URL,
      int xCoordinate,
      int _under,
      int settings) {}

  record Checked(String text, int small) {
    Checked {
      if (small < 0) {
        throw new IllegalArgumentException("It is negative.");
      }
    }

    public Checked(String text, int small, long extra) {
      this("extra", small);
    }

    @Override
    public String text() {
      return "shown";
    }
  }

  record Renamed(@JsonProperty("other") String text) {}

  record Hidden(String text, @JsonIgnore String secret) {}

  record WithGetter(String text) {
    public int getLength() {
      return 7;
    }
  }

  interface Described {
    default boolean isDescribed() {
      return true;
    }
  }

  record Inherits(String text) implements Described {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  interface Tagged {}

  record Tag(String text) implements Tagged {}

  record Sequence(String text) implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return List.of("a").iterator();
    }
  }

  enum Coded {
    ONE;

    @JsonValue
    int code() {
      return 1;
    }
  }

  record WithCoded(Coded coded) {}

  record BeanLike(boolean isOpen, boolean open) {}

  record Blob(byte[] bytes) {}

  record Chain(@Nullable Chain next) {}

  record Holder(List<Renamed> inner) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(
      classes = {
        Scalars.class, Boxes.class, Runs.class, Nested.class, Empty.class, Single.class,
        Names.class, Checked.class, String.class, Long.class, Size.class, int[].class
      })
  void aPlainValueIsWrittenAndReadAsJacksonDoes(Class<?> type) {
    int written = 0;
    int read = 0;
    int trials = Integer.getInteger("trials", 4_000);
    for (int i = 0; i < trials; i++) {
      Dialect dialect = DIALECTS.get(i % 2);
      Object value = make(type);
      byte[] json = Json.writeByJackson(value, dialect, Integer.MAX_VALUE);
      var out = new Encoder().tag('!');
      boolean isWritten = dialect.plain.write(value, out);
      assertThat(latin(out.toBytes())).isEqualTo("!" + (isWritten ? latin(json) : ""));
      written += isWritten ? 1 : 0;
      for (int edits = 0; edits < 4; edits++) {
        read += readsAsJackson(json, type, dialect) ? 1 : 0;
        json = mutate(json);
      }
    }
    assertThat(written).as("values that took the fast path").isGreaterThan(trials / 2);
    assertThat(read).as("documents that took the fast path").isGreaterThan(trials / 4);
  }

  @Test
  void numbersOfEveryLengthAreWrittenInFull() {
    for (int base : List.of(2, 10)) {
      for (long power = 1; power < Long.MAX_VALUE / base; power *= base) {
        for (long number : List.of(power, power * base - 1, power * base, -power)) {
          assertThat(latin(Json.write(number))).isEqualTo(Long.toString(number));
        }
      }
    }
  }

  @Test
  void numbersAtTheEdgesOfTheGrammarAreReadAsJacksonDoes() {
    for (String number :
        "-0 -0.0 0.0 00 -00 -01 1. .1 1e1 - 9007199254740993 0.10".split(" ", -1)) {
      for (Class<?> type : List.of(Double.class, Long.class, Integer.class)) {
        readsAsJackson(number.getBytes(ISO_8859_1), type, Json.FOR_CLIENTS);
      }
    }
  }

  @Test
  void aClassThatJacksonMayTreatInItsOwnWayIsLeftToIt() {
    Stream.of(
            new Renamed("a"),
            new Hidden("a", "b"),
            new WithGetter("a"),
            new Inherits("a"),
            new Tag("a"),
            new Sequence("a"),
            new WithCoded(Coded.ONE),
            new BeanLike(true, false),
            new Blob(new byte[1]),
            new Chain(null),
            new Holder(List.of()))
        .forEach(value ->
            assertThat(DIALECTS)
                .as("%s", value)
                .noneMatch(it -> it.plain.write(value, new Encoder())));
  }

  @Test
  void aProblemIsWhatJacksonMakesOfItsFields() {
    for (int i = 0; i < 500; i++) {
      Map<String, Object> fields = Map.of("x" + text(), i % 2 == 0 ? text() : Map.of("a", i));
      var whole = new LinkedHashMap<String, Object>(Map.of("status", 409));
      whole.put("code", "taken");
      whole.put("detail", text());
      whole.putAll(fields);

      assertThat(Problems.of(409, "taken", "" + whole.get("detail"), fields).body())
          .isEqualTo(Json.writeByJackson(whole, Json.FOR_CLIENTS, Integer.MAX_VALUE));
    }
  }

  private static boolean readsAsJackson(byte[] json, Class<?> type, Dialect dialect) {
    Object fast = dialect.plain.read(json, type);
    if (fast == null) {
      return false;
    }
    try {
      Object expected = Json.readByJackson(json, type, dialect, Set.of());
      assertThat(describe(fast)).as(() -> latin(json)).isEqualTo(describe(expected));
    } catch (IllegalArgumentException e) {
      throw new AssertionError("only Jackson refuses " + latin(json), e);
    }
    return true;
  }

  /** Shows the classes of lists, and what a record holds rather than what its accessors return. */
  private static String describe(@Nullable Object value) {
    if (value == null) {
      return "null";
    }
    var parts = new ArrayList<@Nullable Object>();
    if (value instanceof List<?> list) {
      parts.addAll(list);
    } else if (value.getClass().isArray()) {
      for (int i = 0; i < Array.getLength(value); i++) {
        parts.add(Array.get(value, i));
      }
    } else if (value instanceof Runs || value instanceof Nested) {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        try {
          parts.add(component.getAccessor().invoke(value));
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(component.toString(), e);
        }
      }
    } else {
      return value.getClass() + " " + value;
    }
    return value.getClass() + " " + parts.stream().map(PlainJsonTest::describe).toList();
  }

  private byte[] mutate(byte[] json) {
    var text = new StringBuilder(latin(json));
    int at = random.nextInt(text.length() + 1);
    int comma = text.indexOf(",\"", at);
    int nextComma = comma < 0 ? -1 : text.indexOf(",\"", comma + 1);
    String piece = PIECES.get(random.nextInt(PIECES.size()));
    switch (random.nextInt(nextComma < 0 ? 4 : 8)) {
      case 0 -> text.delete(at, at + 1 + random.nextInt(2));
      case 1 -> text.insert(at, piece);
      case 2 -> text.insert(Math.min(1, text.length()), piece);
      case 3 -> text.replace(at, at + 1, piece);
      case 4 -> text.delete(comma, nextComma);
      case 5 -> text.insert(1, text.substring(comma + 1, nextComma + 1));
      case 6 -> text.replace(Math.min(text.indexOf(":", comma) + 1, nextComma), nextComma, piece);
      default -> {
        String field = text.substring(comma + 1, nextComma + 1);
        text.delete(comma, nextComma).insert(Math.min(1, text.length()), field);
      }
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private @Nullable Object makeOrNull(Type type) {
    boolean isPrimitive = type instanceof Class<?> plain && plain.isPrimitive();
    return !isPrimitive && random.nextInt(8) == 0 ? null : make(type);
  }

  private Object make(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> makeOrNull(list.getActualTypeArguments()[0]))
          .limit(random.nextInt(4))
          .toList();
    }
    var plain = (Class<?>) type;
    if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), random.nextInt(6));
      for (int i = 0; i < Array.getLength(array); i++) {
        Array.set(array, i, makeOrNull(plain.getComponentType()));
      }
      return array;
    }
    boolean isRare = random.nextInt(12) == 0;
    long number = isRare ? NUMBERS[random.nextInt(NUMBERS.length)] : random.nextInt(-20, 2_000);
    return switch (plain.getSimpleName()) {
      case "String" -> text();
      case "int", "Integer" -> (int) number;
      case "long", "Long" -> number;
      case "boolean", "Boolean" -> random.nextBoolean();
      case "double", "Double" -> isRare ? REALS[random.nextInt(REALS.length)] : number / 7.0;
      case "Size" -> Size.values()[random.nextInt(2)];
      case "Checked" -> new Checked(text(), random.nextInt(100));
      default -> makeRecord(plain);
    };
  }

  private Object makeRecord(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      return type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(components.stream().map(it -> makeOrNull(it.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type.getName(), e);
    }
  }

  private String text() {
    var text = new StringBuilder();
    for (int left = random.nextInt(6); left > 0; left--) {
      text.append(random.nextInt(12) == 0 ? LETTERS.get(random.nextInt(LETTERS.size())) : "a");
    }
    return text.toString();
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
