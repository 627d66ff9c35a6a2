package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.holdfast.json.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import tools.jackson.databind.annotation.JsonNaming;

/** Each value is written both by a node and by the client. */
class AmbiguousValuesTest {
  @JsonNaming(SnakeCaseStrategy.class)
  record Price(long netAmount) {
    public long getNetAmount() {
      return netAmount / 100;
    }
  }

  record Offer(@JsonUnwrapped(prefix = "our_") Price price) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Bill(Integer paid) {
    public boolean isPaid() {
      return paid > 0;
    }
  }

  record Card(String number) {
    public String getNumber() {
      return "****";
    }
  }

  record Marked(String card, long amount) {
    @JsonProperty("card")
    public String getCard() {
      return "****";
    }

    @JsonIgnore
    public long getAmount() {
      return amount / 100;
    }
  }

  record Chosen(@JsonProperty Integer paid, @JsonProperty long cents) {
    public boolean isPaid() {
      return paid > 0;
    }

    public long getCents() {
      return cents / 100;
    }
  }

  record Place(String city) {}

  record Parcel(int grams, Place to) {
    @JsonUnwrapped(prefix = "to_")
    public Place getTo() {
      return to;
    }
  }

  record User(String name, String note) {
    public String getName() {
      return name;
    }

    public Optional<String> getNote() {
      return Optional.ofNullable(note);
    }

    public boolean isGuest() {
      return false;
    }
  }

  enum ReadByName {
    PAID {
      @Override
      public String toString() {
        return "Paid in full";
      }
    },
    UNKNOWN;

    @JsonCreator
    static ReadByName of(String name) {
      return name.equals("PAID") ? PAID : UNKNOWN;
    }
  }

  record Order(ReadByName state) {}

  record Tally(Map<ReadByName, Integer> byState) {}

  enum ReadByLabel {
    PAID,
    UNKNOWN;

    @JsonCreator
    static ReadByLabel of(String label) {
      return label.equals("paid") ? PAID : UNKNOWN;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  enum SentByName {
    PAID,
    UNKNOWN;

    @JsonCreator
    static SentByName of(String name) {
      return name.equals("PAID") ? PAID : UNKNOWN;
    }

    @JsonValue
    String code() {
      return name();
    }

    @Override
    public String toString() {
      return "It is " + name();
    }
  }

  enum Alike {
    REFUNDED,
    CHARGED_BACK;

    @Override
    public String toString() {
      return "Returned";
    }
  }

  enum ToldApart {
    @JsonProperty("refunded")
    REFUNDED,
    CHARGED_BACK;

    @Override
    public String toString() {
      return "Returned";
    }
  }

  @Test
  void anEnumWhoseConstantsWouldBeSentAlikeIsRefused() {
    for (Object value :
        List.of(Alike.REFUNDED, List.of(Alike.REFUNDED), Map.of(Alike.REFUNDED, 1))) {
      assertRefused(value, "Alike.REFUNDED and CHARGED_BACK have one toString()");
    }
    assertWritten(List.of(ToldApart.values()), "['refunded','Returned']");
  }

  @Test
  void aGetterThatDiffersFromItsComponentIsRefused() {
    assertRefused(new Price(1250), "getNetAmount() differs from the component netAmount");
    assertRefused(List.of(new Offer(new Price(1250))), "getNetAmount() differs");
    assertRefused(new Bill(5), "isPaid() differs");
    assertRefused(new Card("4111"), "getNumber() differs");
  }

  @Test
  void anAnnotationChoosesBetweenAGetterAndItsComponent() {
    assertWritten(new Marked("4111", 1250), "{'card':'****','amount':1250}");
  }

  /** {@code @JsonIgnore} would send the component too, but then drops it from what is read. */
  @Test
  void aRecordThatFollowsTheRefusalsAdviceIsReadBackWhole() {
    var chosen = new Chosen(5, 1250);

    assertRefused(new Bill(5), "Put @JsonProperty(\"paid\") on whichever");
    assertWritten(chosen, "{'paid':5,'cents':1250}");
    assertThat(Json.read(Json.write(chosen), Chosen.class)).isEqualTo(chosen);
    assertThat(Holdfast.JSON.readValue(Json.write(chosen), Chosen.class)).isEqualTo(chosen);
  }

  @Test
  void anUnwrappedGetterStaysUnwrapped() {
    assertWritten(new Parcel(9, new Place("Ely")), "{'grams':9,'to_city':'Ely'}");
  }

  @Test
  void gettersThatReplaceNoValueAreWritten() {
    assertWritten(new User("ann", "hi"), "{'name':'ann','note':'hi','guest':false}");
    assertWritten(new User("ann", null), "{'name':'ann','note':null,'guest':false}");
  }

  record Basket(List<String> items) {
    public List<String> getItems() {
      return List.of();
    }
  }

  @Test
  void aGetterMayTurnOnlyNullIntoAnEmptyList() {
    assertWritten(new Basket(null), "{'items':[]}");
    assertThatThrownBy(() -> Json.write(new Basket(List.of("vase"))))
        .hasMessageContaining("differs");
    assertThatThrownBy(() -> Holdfast.JSON.writeValueAsBytes(new Basket(List.of("vase"))))
        .hasMessageContaining("differs");
  }

  @Test
  void anEnumThatItsOwnCreatorWouldMisreadIsRefused() {
    Map<ReadByName, Integer> byState = Map.of(ReadByName.PAID, 1);
    for (Object value :
        List.of(ReadByName.PAID, new Order(ReadByName.PAID), byState, new Tally(byState))) {
      assertRefused(value, "ReadByName.PAID is sent as its toString()");
    }
  }

  @Test
  void anEnumThatItsOwnCreatorReadsBackIsWritten() {
    assertWritten(List.of(ReadByLabel.PAID, SentByName.PAID), "['paid','PAID']");
  }

  private static void assertRefused(Object value, String reason) {
    assertThatThrownBy(() -> Json.write(value), "%s", value).hasMessageContaining(reason);
    assertThatThrownBy(() -> Holdfast.JSON.writeValueAsBytes(value), "%s", value)
        .hasMessageContaining(reason);
  }

  private static void assertWritten(Object value, String json) {
    assertThat(Json.write(value)).asString(UTF_8).isEqualTo(json.replace('\'', '"'));
    assertThat(Holdfast.JSON.writeValueAsString(value)).isEqualTo(json.replace('\'', '"'));
  }
}
