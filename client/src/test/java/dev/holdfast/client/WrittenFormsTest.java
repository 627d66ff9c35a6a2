package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.holdfast.json.Json;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ValueNode;

/** What one end writes, the other reads as the same value. */
class WrittenFormsTest {
  private static final ZonedDateTime IN_PARIS =
      ZonedDateTime.parse("2026-10-25T02:30+01:00[Europe/Paris]");

  record Patch(
      Optional<Optional<String>> note, Optional<OptionalLong> cap, Optional<JsonNode> raw) {}

  record Patches(List<Optional<Optional<String>>> notes) {}

  record Cents(@JsonValue long value) {}

  record Euros(@JsonValue BigDecimal value) {}

  record Id(@JsonValue @JsonFormat(shape = Shape.STRING) long value) {}

  record Quoted(
      @JsonFormat(shape = Shape.STRING) List<Cents> cents,
      @JsonFormat(shape = Shape.STRING) Euros euros) {}

  record Named(Id id) {}

  enum Size {
    SMALL,
    LARGE
  }

  @JsonFormat(shape = Shape.NUMBER)
  enum Level {
    LOW,
    HIGH
  }

  record Numbered(@JsonFormat(shape = Shape.NUMBER) Size size, Level level, Size plain) {}

  record Sku(String code) {}

  record Label(@JsonValue String text) {}

  record Stock(Map<Sku, Integer> bySku, Map<Label, Integer> byLabel) {}

  record Zoned(ZonedDateTime at) {}

  record Regional(
      @JsonFormat(with = JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID) ZonedDateTime at) {}

  record Patterned(@JsonFormat(pattern = "yyyy-MM-dd HH:mm:ssXXX") ZonedDateTime at) {}

  record Marked(@JsonProperty("code") String code) {}

  record Prefixed(String code) {
    @Override
    public String toString() {
      return "SKU-" + code;
    }
  }

  record Masked(String card) {
    @Override
    public String toString() {
      return "****";
    }
  }

  record Sized(String code, int size) {
    public Sized(String code) {
      this(code, 0);
    }
  }

  record Keyed(
      Map<Marked, Integer> marked, Map<Prefixed, Integer> prefixed, Map<Sized, Integer> sized) {}

  record Row(Optional<JsonNode> extra, Optional<ValueNode> scalar) {
    public Optional<JsonNode> getExtra() {
      return extra;
    }
  }

  record Tally(Map<String, Integer> byName) {}

  record Untyped(Map<String, Object> fields, Number number, Object any) {}

  static Stream<Record> values() {
    var fine = new BigDecimal("1.000000000000000001");
    return Stream.of(
        new Tally(Map.of("cut \ud83d", 1, "\ude00 and \\ud83d", 2, "\ud83d\ude00", 3)),
        new Patterned(IN_PARIS.withFixedOffsetZone()),
        new Keyed(
            Map.of(new Marked("a"), 1),
            Map.of(new Prefixed("a"), 1, new Prefixed("SKU-a"), 2),
            Map.of(new Sized("a"), 1)),
        new Row(Optional.empty(), Optional.empty()),
        new Untyped(Map.of("amount", fine), fine, new BigDecimal("1E-400")),
        new Patch(Optional.empty(), Optional.empty(), Optional.empty()),
        new Patch(
            Optional.of(Optional.empty()),
            Optional.of(OptionalLong.empty()),
            Optional.of(NullNode.getInstance())),
        new Patches(List.of(Optional.of(Optional.of("a")), Optional.of(Optional.empty()))),
        new Quoted(List.of(new Cents(Long.MAX_VALUE)), new Euros(new BigDecimal("1.10"))),
        new Id(5),
        new Named(new Id(5)),
        new Numbered(Size.LARGE, Level.HIGH, Size.LARGE),
        new Stock(
            Map.of(new Sku("a"), 1, new Sku("Sku[code=a]"), 2),
            Map.of(new Label("Label[text=a]"), 3)),
        new Regional(IN_PARIS));
  }

  @ParameterizedTest
  @MethodSource("values")
  void aNodeReadsWhatTheClientWrites(Record value) {
    assertThat(atNode(value)).isEqualTo(value);
  }

  @ParameterizedTest
  @MethodSource("values")
  void theClientReadsWhatANodeWrites(Record value) {
    assertThat(atClient(value)).isEqualTo(value);
  }

  @Test
  void anEmptyOptionalThatCannotBeLeftOutIsNotSentAsAFullOne() {
    var value = new Patches(List.of(Optional.empty()));

    assertThatThrownBy(() -> atNode(value)).hasMessageContaining("would be read as a full one");
    assertThatThrownBy(() -> atClient(value)).hasMessageContaining("would be read as a full one");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'plain':1}", "{'size':2}", "{'size':-1}", "{'size':1.0}"})
  void noOtherNumberIsAConstant(String text) {
    byte[] json = text.replace('\'', '"').getBytes(UTF_8);

    assertThatIllegalArgumentException().isThrownBy(() -> Json.read(json, Numbered.class));
    assertThatThrownBy(() -> Holdfast.JSON.readValue(json, Numbered.class))
        .isInstanceOf(JacksonException.class);
  }

  @Test
  void aRecordsOneComponentStillServesAsItsKey() {
    assertThat(Json.read("{\"bySku\":{\"a\":1}}".getBytes(UTF_8), Stock.class).bySku())
        .containsOnlyKeys(new Sku("a"));
  }

  record Code(String text) {
    Code {
      if (!text.startsWith("S")) {
        throw new IllegalArgumentException("no code: " + text);
      }
    }

    @Override
    public String toString() {
      return "S" + text;
    }
  }

  record Tag(String name) {
    @Override
    public String toString() {
      return "#" + name;
    }
  }

  @Test
  void aKeyIsTakenWholeIfItsRecordRefusesAPartOfIt() {
    record Coded(Map<Code, Integer> counts) {}

    assertThat(Json.read("{\"counts\":{\"S1\":1}}".getBytes(UTF_8), Coded.class).counts())
        .containsOnlyKeys(new Code("S1"));
  }

  @Test
  void twoTextsOfOneKeyAreRefused() {
    record Tagged(Map<Tag, Integer> counts) {}
    byte[] json = "{\"counts\":{\"#a\":1,\"a\":2}}".getBytes(UTF_8);

    assertThatIllegalArgumentException().isThrownBy(() -> Json.read(json, Tagged.class));
  }

  @Test
  void aKeyThatCannotBeMadeAgainIsNotTakenForAnother() {
    byte[] json = "{\"sized\":{\"Sized[code=a, size=3]\":1}}".getBytes(UTF_8);

    assertThatIllegalArgumentException().isThrownBy(() -> Json.read(json, Keyed.class));
    assertThatThrownBy(() -> Holdfast.read(json, Keyed.class)).isInstanceOf(JacksonException.class);
  }

  @Test
  void anyClassLeavesOutAnEmptyOptionalThatMayHoldNull() {
    class Profile {
      @SuppressWarnings("EffectivelyPrivate") // Jackson finds only public getters.
      public Optional<JsonNode> getExtra() {
        return Optional.empty();
      }
    }
    var profile = new Profile();

    assertThat(profile.getExtra()).isEmpty();
    assertThat(Json.write(profile)).asString(UTF_8).isEqualTo("{}");
    assertThat(Holdfast.JSON.writeValueAsString(profile)).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1", "1.50", "0.10000000000000001", "-0.0", "5e-324", "2e23"})
  void aDoubleStaysOneWhereNoTypeIsDeclared(String text) {
    byte[] json = "{\"number\":%s,\"any\":%s}".formatted(text, text).getBytes(UTF_8);

    Untyped read = Json.read(json, Untyped.class);

    assertThat(List.of(read.number, read.any)).containsOnly(Double.valueOf(text));
  }

  @Test
  void aTimeKeepsItsRegionOnItsWayToANode() {
    assertThat(atNode(new Zoned(IN_PARIS))).isEqualTo(new Zoned(IN_PARIS));
  }

  @Test
  void aTimeKeepsItsRegionOnItsWayToTheClient() {
    record ByTime(Map<ZonedDateTime, Integer> counts) {}
    var keyed = new ByTime(Map.of(IN_PARIS, 1));

    assertThat(atClient(new Zoned(IN_PARIS))).isEqualTo(new Zoned(IN_PARIS));
    assertThat(atClient(keyed)).isEqualTo(keyed);
  }

  @Test
  void aTimeHasNoRegionIfItHadNoneOrItsAuthorSaysSo() {
    record ForPages(
        @JsonFormat(without = JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID) ZonedDateTime at) {}

    for (Object value :
        List.of(new ForPages(IN_PARIS), new Zoned(IN_PARIS.withFixedOffsetZone()))) {
      assertThat(Json.write(value))
          .asString(UTF_8)
          .isEqualTo("{\"at\":\"2026-10-25T02:30:00+01:00\"}");
    }
  }

  @Test
  void aKeyThatItsTextDoesNotGiveBackIsNotSent() {
    for (Object key : List.of(new Masked("4111"), new Sized("a", 3), Optional.of("a"))) {
      assertThatThrownBy(() -> atNode(Map.of(key, 1))).hasMessageContaining("@JsonKey");
      assertThatThrownBy(() -> atClient(Map.of(key, 1))).hasMessageContaining("@JsonKey");
    }
  }

  /** Expected to fail. 0.1.0 wrote only an instant and an offset, which a page can read. */
  @Test
  void aTimeReachesAPageInTheFormThatItsDateReads() {
    String written = Json.read(Json.write(IN_PARIS), String.class);

    assertThatThrownBy(() -> OffsetDateTime.parse(written), "the known bug is gone")
        .isInstanceOf(DateTimeParseException.class);
    Assumptions.abort("known bug: journal/bugs/three-values-changed-in-json.md");
  }

  /** Expected to fail. A node answers another body under the same key with 422. */
  @Test
  void aRepeatHasTheBytesThatTheClientOfTheFirstReleaseSent() {
    assertThat(Holdfast.JSON.writeValueAsString(new Zoned(IN_PARIS)))
        .as("the known bug is gone")
        .isNotEqualTo("{\"at\":\"2026-10-25T02:30:00+01:00\"}");
    Assumptions.abort("known bug: journal/bugs/three-values-changed-in-json.md");
  }

  private static Object atNode(Object value) {
    return Json.read(Holdfast.JSON.writeValueAsBytes(value), value.getClass());
  }

  private static Object atClient(Object value) {
    return Holdfast.read(Json.write(value), value.getClass());
  }
}
