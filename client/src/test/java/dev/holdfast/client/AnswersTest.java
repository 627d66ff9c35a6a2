package dev.holdfast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.holdfast.json.Json;
import java.time.OffsetDateTime;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class AnswersTest {
  record Answer(TimeUnit unit, long cents, boolean paid, double rate, OffsetDateTime at) {}

  @ParameterizedTest
  @ValueSource(strings = {"{'unit':0}", "{'unit':'0'}", "{'cents':7.5}", "{'paid':2}"})
  void aValueOfAnotherTypeIsNotGuessedAt(String json) {
    assertThatThrownBy(() -> read(json)).isInstanceOf(JacksonException.class);
  }

  @Test
  void whatANodeWritesIsReadUnchangedThoughFieldsAreMissing() {
    String at = "2020-01-01T00:00:00+02:00";

    assertThat(read("{'rate':'NaN','at':'" + at + "'}"))
        .isEqualTo(new Answer(null, 0, false, Double.NaN, OffsetDateTime.parse(at)));
  }

  @Test
  void aDecimalWithNoDeclaredTypeKeepsItsDigits() {
    String json = "[1234.567890123456789012]";

    assertThat(Holdfast.JSON.readValue(json, Object.class)).hasToString(json);
    assertThat(Holdfast.JSON.readTree(json).toString()).isEqualTo(json);
  }

  @Test
  void aNumberThatItsAuthorHasWrittenAsTextIsRead() {
    record Quoted(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long id,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) boolean paid) {}
    byte[] written = Json.write(new Quoted(5, true));

    assertThat(Holdfast.JSON.readValue(written, Quoted.class)).isEqualTo(new Quoted(5, true));
    assertThatThrownBy(() -> Holdfast.JSON.readValue("{\"id\":\"5.5\"}", Quoted.class))
        .isInstanceOf(JacksonException.class);
  }

  private static Answer read(String json) {
    return Holdfast.JSON.readValue(json.replace('\'', '"'), Answer.class);
  }
}
