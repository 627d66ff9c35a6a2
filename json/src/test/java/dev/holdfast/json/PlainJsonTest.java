package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.holdfast.api.StoredAs;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

/** Jackson is the judge here. It gets any value that is wrapped in an array. */
@SuppressWarnings({"ArrayRecordComponent", "unused"})
class PlainJsonTest {
  enum Size {
    SMALL,
    large
  }

  record Line(String name, int count) {}

  record Order(
      @Nullable String zone,
      int[] seats,
      long price,
      boolean isPaid,
      @Nullable Long paidAt,
      @Nullable Size size,
      List<@Nullable Line> lines,
      List<List<Integer>> xPos,
      @Nullable Boolean get_it) {}

  record Positive(int number) {
    Positive {
      if (number < 1) {
        throw new IllegalArgumentException("It must be positive.");
      }
    }
  }

  record Unwritable(String text) {
    @Override
    public String text() {
      throw new UnsupportedOperationException("no");
    }
  }

  record Annotated(@JsonProperty("other") int number) {}

  record Renamed(@StoredAs("other") int number) {}

  record Helped(int number) {
    public int getDouble() {
      return 2 * number;
    }
  }

  record Masked(String card) {
    String getCard() {
      return "*";
    }
  }

  record Made(int number) {
    @JsonCreator
    static Made of(String text) {
      return new Made(text.length());
    }
  }

  interface Described {
    default String getKind() {
      return "kind";
    }
  }

  record Inheriting(int number) implements Described {}

  enum Shy {
    ONE;

    @Override
    public String toString() {
      return "one";
    }
  }

  record Spelled(Shy shy) {}

  record Tree(List<Tree> children) {}

  record Box<T>(T content) {}

  private static final String ORDER =
      """
      {"zone":"a b","seats":[0,-7,2147483647,4,5],"price":922337203685477580,"isPaid":true, \
      "paidAt":null,"size":"large","lines":[{"count":10,"name":""},null],"xPos":[[],[1]],\
      "get_it":false}\
      """;

  private static final PlainJson ORDERS = requireNonNull(JsonShapes.ofRecord(Order.class));

  @Test
  void everyValueIsWrittenAsJacksonWritesIt() {
    var random = new Random(1);
    for (int i = 0; i < 5_000; i++) {
      var order =
          new Order(
              i % 7 == 0 ? null : textOf(random),
              random.ints(i % 4).toArray(),
              i == 0 ? Long.MIN_VALUE : random.nextLong() >> (i % 64),
              random.nextBoolean(),
              i % 3 == 0 ? null : Long.MAX_VALUE >> (i % 64),
              i % 5 == 0 ? null : Size.values()[i % 2],
              Arrays.asList(new Line(textOf(random), i), null).subList(0, i % 3),
              List.of(List.of(), List.of(i, -i)),
              i % 3 == 1 ? null : i % 2 == 0);
      String direct = "[" + new String(ORDERS.write(order), ISO_8859_1) + "]";

      assertThat(Json.write(List.of(order))).asString(ISO_8859_1).isEqualTo(direct);
      assertThat(Json.writeForCall(List.of(order))).asString(ISO_8859_1).isEqualTo(direct);
    }
  }

  @Test
  void whateverItAcceptsJacksonReadsAsTheSameValue() {
    var random = new Random(1);
    List<String> pieces =
        List.of(
            "{",
            "}",
            "[",
            "]",
            "\"",
            ",",
            ":",
            " ",
            "\n",
            "\f",
            "0",
            "9",
            "e",
            ".",
            "-",
            "+",
            "\\",
            "\0",
            "\u007f",
            "\u00ff",
            "null",
            "true",
            "\"price\":1,",
            "\"zone\":null,",
            "\"x\":1,");
    int accepted = 0;
    for (int i = 0; i < 200_000; i++) {
      var text = new StringBuilder(ORDER);
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int at = random.nextInt(text.length() + 1);
        String piece = random.nextBoolean() ? "" : pieces.get(random.nextInt(pieces.size()));
        text.replace(at, at + (random.nextBoolean() ? 0 : random.nextInt(1 << (i % 6))), piece);
      }
      Object direct = ORDERS.read(text.toString().getBytes(ISO_8859_1));
      if (direct != null && !ORDER.contentEquals(text)) {
        accepted++;
        byte[] wrapped = ("[" + text + "]").getBytes(ISO_8859_1);
        byte[] expected = Json.write(List.of(direct));
        assertThat(Json.write(Json.read(wrapped, Order[].class)))
            .as("%s", text)
            .isEqualTo(expected);
        assertThat(Json.write(Json.readAnswer(wrapped, Order[].class, Set.of())))
            .isEqualTo(expected);
      }
    }
    assertThat(accepted).isGreaterThan(2_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"name\":\"\\u0061\",\"count\":1}",
        "{\"name\" :\"a\",\"count\":1}",
        "{\"name\":\"a\",\"count\":1,\"more\":[1.5]}"
      })
  void whatItLeavesJacksonStillReads(String json) {
    assertThat(Json.read(json.getBytes(UTF_8), Line.class)).isEqualTo(new Line("a", 1));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Annotated.class,
        Renamed.class,
        Helped.class,
        Masked.class,
        Made.class,
        Inheriting.class,
        Spelled.class,
        Tree.class,
        Box.class
      })
  void aRecordThatJacksonMayTreatOtherwiseIsNotPlain(Class<?> type) {
    assertThat(JsonShapes.ofRecord(type)).isNull();
  }

  @Test
  void aConstructorsRefusalReachesTheClient() {
    assertThatThrownBy(() -> Json.read("{\"number\":0}".getBytes(UTF_8), Positive.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("It must be positive.");
  }

  @Test
  void anAccessorThatThrowsFailsAsUnderJackson() {
    assertThatThrownBy(() -> Json.write(new Unwritable("")))
        .isInstanceOf(JacksonException.class)
        .hasRootCauseMessage("no");
  }

  private static String textOf(Random random) {
    var text = new StringBuilder();
    for (int left = random.nextInt(4); left > 0; left--) {
      text.appendCodePoint(random.nextInt(random.nextInt(8) == 0 ? 0xD000 : 0x81));
    }
    return random.nextInt(20) == 0 ? text + "😀" : text.toString();
  }
}
