package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

class RepeatedNamesTest {
  record Charge(String status) {}

  record Batch(List<Charge> charges) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Annotated(String status) {}

  record Entity(String id, String status) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Entity it && id.equals(it.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  static final class Plain {
    public String status = "";
  }

  @JsonDeserialize(using = ByHand.class)
  record Handmade(String status) {}

  static final class ByHand extends ValueDeserializer<Handmade> {
    @Override
    public Handmade deserialize(JsonParser in, DeserializationContext context) {
      String status = "";
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        status = name.equals("status") ? in.getString() : status;
        in.skipChildren();
      }
      return new Handmade(status);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1,'status':'ok','id':2}",
        "{'id':1,'id':'a','id':null,'status':'ok'}",
        "{'card':{'a':[1],'a':{'b':1,'b':2,'b':3}},'card':[{'a':1,'a':1}],'status':'ok'}",
        " { 'status' : 'ok' , 'card' : {'status':'no','status':'no'} } ",
        "{'é':'é','\\u00e9':1,'\\ud800':1,'\\ud800':2,'status':'ok'}"
      })
  void aRepeatThatNothingReadsIsTolerated(String json) {
    assertThat(read(json, Charge.class).status()).isEqualTo("ok");
    assertThat(read(json, Annotated.class).status()).isEqualTo("ok");
    assertThat(read(json, Plain.class).status).isEqualTo("ok");
    assertThat(read("{'charges':[" + json + "]}", Batch.class).charges())
        .containsExactly(new Charge("ok"));
    assertThat(Json.readAnswer(bytes(json), Charge.class, Set.of()).status()).isEqualTo("ok");
    assertThat(Json.isOneValue(bytes(json))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','status':'no','status':'ok'}",
        "{'id':'a','status':'ok','status':'ok'}",
        "{'status':'ok','x':1,'status':'no','x':2,'status':'ok','x':3,'id':'a'}",
        "{'id':'a','status':null,'st\\u0061tus':'ok'}"
      })
  void oneThatIsReadIsRefusedWhateverItsTypeTakesForEqual(String json) {
    for (Class<?> type :
        List.of(
            Charge.class,
            Entity.class,
            Annotated.class,
            Plain.class,
            Handmade.class,
            Map.class,
            JsonNode.class)) {
      assertThatThrownBy(() -> read(json, type), "%s", type).hasMessageContaining("twice");
    }
    assertThatThrownBy(() -> read("{'charges':[" + json + "]}", Batch.class))
        .hasMessageContaining("twice");
    assertThatThrownBy(() -> Json.readAnswer(bytes(json), Entity.class, Set.of()))
        .hasMessageContaining("twice");
  }

  @Test
  void aToleratedRepeatHidesNoOtherMistake() {
    assertThatThrownBy(() -> read("{'a':1,'a':2,'status':7}", Charge.class))
        .hasMessageContaining("$.status");
    assertThatThrownBy(() -> read("{'a':1,'a':2,'status':", Charge.class))
        .hasMessageContaining("not valid JSON");
    assertThatThrownBy(() -> read("{'a':1,'a':2,'status':'ok'} {}", Charge.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void neitherOrderNorSpacingNorEncodingChangesTheVerdict() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String padding = "'" + "é".repeat(random.nextInt(round % 10 == 0 ? 9000 : 3)) + "'";
      var fields =
          new ArrayList<>(List.of("'status':'ok'", "'a':{'b':1,'b':2}", "'a':7", "'a':" + padding));
      boolean isAmbiguous = random.nextBoolean();
      if (isAmbiguous) {
        fields.add("'status':'no'");
      }
      Collections.shuffle(fields, random);
      String text = "{" + String.join(random.nextBoolean() ? "," : " ,\n", fields) + "}";
      byte[] json = text.replace('\'', '"').getBytes(random.nextBoolean() ? UTF_8 : UTF_16BE);

      if (isAmbiguous) {
        assertThatThrownBy(() -> Json.read(json, Charge.class)).hasMessageContaining("twice");
        assertThatThrownBy(() -> Json.read(json, Plain.class)).hasMessageContaining("twice");
      } else {
        assertThat(Json.read(json, Charge.class).status()).isEqualTo("ok");
        assertThat(Json.read(json, Plain.class).status).isEqualTo("ok");
      }
    }
  }

  private static <V> V read(String json, Class<V> type) {
    return Json.read(bytes(json), type);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
