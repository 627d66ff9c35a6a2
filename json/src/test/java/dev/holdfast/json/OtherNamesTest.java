package dev.holdfast.json;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

class OtherNamesTest {
  record Charge(@JsonAlias({"state", "result"}) String status, @Nullable Charge earlier) {}

  record Batch(List<Charge> charges) {}

  record Flat(@JsonUnwrapped Charge charge) {}

  static final class Fields {
    @JsonAlias({"state", "result"})
    public String status = "";

    public int tries = 1;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  sealed interface Payment {}

  record Card(@JsonAlias({"state", "result"}) String status) implements Payment {}

  @JsonFormat(with = ACCEPT_CASE_INSENSITIVE_PROPERTIES)
  record AnyCase(String status) {}

  static final class OneCase {
    public String status = "";
  }

  record Holder(@JsonFormat(with = ACCEPT_CASE_INSENSITIVE_PROPERTIES) OneCase held) {}

  record Noted(
      @JsonDeserialize(using = AsText.class) String note, @JsonAlias("state") String status) {}

  static final class AsText extends ValueDeserializer<String> {
    @Override
    public String deserialize(JsonParser in, DeserializationContext context) {
      return in.readValueAsTree().toString();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kind':'card','status':'no','state':'ok'}",
        "{'state':'ok','kind':'card','status':'ok'}",
        "{'state':null,'result':'ok','kind':'card'}",
        "{'kind':'card','earlier':{'state':'a'},'x':[{}],'result':'no','y':{},'status':'ok'}",
        "{'kind':'card','x':1,'x':2,'status':'no','state':'ok'}"
      })
  void aPropertyUnderTwoNamesIsRefused(String json) {
    for (Class<?> type : List.of(Charge.class, Fields.class, Payment.class, Flat.class)) {
      assertThatThrownBy(() -> read(json, type), "%s", type).hasMessageContaining("twice");
    }
    assertThatThrownBy(() -> read("{'charges':[" + json + "]}", Batch.class))
        .hasMessageContaining("twice");
    assertThatThrownBy(() -> read("{'earlier':" + json + "}", Charge.class))
        .hasMessageContaining("twice");
    assertThatThrownBy(() -> Json.readAnswer(bytes(json), Charge.class, Set.of()))
        .hasMessageContaining("twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'state':'ok'}",
        "{'earlier':{'status':'no'},'state':'ok','x':{'result':1}}",
        "{'x':1,'x':{'a':1,'a':2},'result':'ok','STATUS':'no'}"
      })
  void anyOneOfItsNamesIsRead(String json) {
    assertThat(read(json, Charge.class).status()).isEqualTo("ok");
    assertThat(read(json, Fields.class).status).isEqualTo("ok");
    assertThat(read("{'kind':'card'," + json.substring(1), Payment.class))
        .isEqualTo(new Card("ok"));
    assertThat(read("{'charges':[{'status':'no'}," + json + "]}", Batch.class).charges())
        .extracting(Charge::status)
        .containsExactly("no", "ok");
  }

  @Test
  void anotherCaseIsAnotherNameWhereCaseIsIgnored() {
    String json = "{'status':'no','STATUS':'ok'}";

    assertThatThrownBy(() -> read(json, AnyCase.class)).hasMessageContaining("twice");
    assertThatThrownBy(() -> read("{'held':" + json + "}", Holder.class))
        .hasMessageContaining("twice");
    assertThat(read(json, OneCase.class).status).isEqualTo("no");
    assertThat(read("{'held':{'Status':'ok'}}", Holder.class).held().status).isEqualTo("ok");
  }

  @Test
  void aValueThatAnAuthorReadsHidesNoLaterName() {
    assertThatThrownBy(() -> read("{'status':'no','note':{'a':1},'state':'ok'}", Noted.class))
        .hasMessageContaining("twice");
    assertThat(read("{'note':{'status':1},'state':'ok'}", Noted.class).status()).isEqualTo("ok");
  }

  private static <V> V read(String json, Class<V> type) {
    return Json.read(bytes(json), type);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
