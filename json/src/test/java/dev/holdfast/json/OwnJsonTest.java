package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

class OwnJsonTest {
  record Dated(Map<Date, Integer> byDate, Date date) {}

  record Id(@JsonValue long number) {}

  record Price(@JsonValue BigDecimal euros) {}

  record Wrapped(@JsonFormat(shape = Shape.STRING) Id id) {}

  record Priced(@JsonFormat(shape = Shape.STRING) Price price) {}

  record Flagged(
      @JsonFormat(shape = Shape.NUMBER) Boolean flag,
      @JsonFormat(shape = Shape.NUMBER) List<Boolean> flags,
      Boolean bare) {}

  record Bit(@JsonFormat(shape = Shape.NUMBER) boolean bit) {}

  @JsonDeserialize(using = RawReader.class)
  record Raw(String json) {}

  static class RawReader extends ValueDeserializer<Raw> {
    @Override
    public Raw deserialize(JsonParser in, DeserializationContext context) {
      return new Raw(in.<JsonNode>readValueAsTree().toString());
    }
  }

  @JsonDeserialize(using = SumReader.class)
  record Sum(long total) {}

  record Sums(List<Sum> all) {}

  static class SumReader extends ValueDeserializer<Sum> {
    @Override
    public Sum deserialize(JsonParser in, DeserializationContext context) {
      return new Sum(LongStream.of(in.readValueAs(long[].class)).sum());
    }
  }

  static Stream<Record> rareForms() {
    Date ides = Date.from(Instant.parse("-0043-03-15T00:00:00Z"));
    Date yearZero = Date.from(Instant.parse("0000-06-01T01:02:03.004Z"));
    return Stream.of(
        new Dated(Map.of(ides, 1, yearZero, 2), ides),
        new Flagged(true, List.of(false, true), true),
        new Bit(false));
  }

  @ParameterizedTest
  @MethodSource("rareForms")
  void whatANodeWritesItReads(Record value) {
    assertThat(Json.read(Json.write(value), value.getClass())).isEqualTo(value);
    assertThat(Json.readAnswer(Json.writeForCall(value), value.getClass(), Set.of()))
        .isEqualTo(value);
  }

  @Test
  void nothingIsGuessedBesideThoseForms() {
    for (String day : List.of("-0043-02-30", "-0043-13-01", "-0000-01-01", "-43-03-15")) {
      assertRefused("{'date':'" + day + "T00:00:00.000Z'}", Dated.class);
      assertRefused("{'byDate':{'" + day + "T00:00:00.000Z':1}}", Dated.class);
    }
    for (String flag : List.of("2", "-1", "1.0", "'1'", "'true'")) {
      assertRefused("{'flag':" + flag + "}", Flagged.class);
    }
    assertRefused("{'bare':1}", Flagged.class);
  }

  @Test
  void aWrappedNumberThatIsWrittenAsTextIsRead() {
    for (Record value :
        List.<Record>of(new Wrapped(new Id(5)), new Priced(new Price(BigDecimal.TEN)))) {
      byte[] written = Json.write(value);

      assertThat(Json.read(written, value.getClass())).isEqualTo(value);
    }
  }

  @Test
  void anAuthorsDeserializerReadsATreeFromItsParser() {
    assertThat(Json.read(bytes("[[0.12345678901234567890],[2]]"), Raw[].class))
        .containsExactly(new Raw("[0.12345678901234567890]"), new Raw("[2]"));
    assertRefused("[1e-300000000]", Raw.class);
  }

  @Test
  void anAuthorsDeserializerReadsAValueFromItsParserAsStrictlyAsAnyOther() {
    assertThat(Json.read(bytes("[1,2]"), Sum.class)).isEqualTo(new Sum(3));
    assertThat(Json.read(bytes("{'all':[[1,2],[4]]}"), Sums.class).all())
        .containsExactly(new Sum(3), new Sum(4));
    assertRefused("{'all':[[1.5]]}", Sums.class);
  }

  private static void assertRefused(String json, Class<?> type) {
    assertThatIllegalArgumentException().as(json).isThrownBy(() -> Json.read(bytes(json), type));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
