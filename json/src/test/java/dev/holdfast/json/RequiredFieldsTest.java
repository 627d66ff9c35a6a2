package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A plain class's missing primitive does not pass for zero, however the class is filled. */
class RequiredFieldsTest {
  static class Bid {
    @JsonAlias("amount")
    public long cents;

    public Bid under;
  }

  record Bids(List<Bid> all) {}

  @Test
  void eachObjectNeedsItsOwnPrimitives() {
    assertThat(read("{'under':{'cents':2},'amount':0}", Bid.class).under.cents).isEqualTo(2);
    assertLacks("{}", Bid.class, "cents");
    assertLacks("{'under':{'cents':2}}", Bid.class, "cents");
    assertLacks("{'cents':1,'under':{}}", Bid.class, "under.cents");
    assertLacks("{'all':[{'cents':1},{}]}", Bids.class, "all[1].cents");
    assertThat(read("{'all':[{'cents':0}]}", Bids.class).all()).hasSize(1);
  }

  @JsonDeserialize(builder = VerdictBuilder.class)
  record Verdict(int parts) {}

  static final class VerdictBuilder {
    private Integer given;

    public VerdictBuilder withParts(int parts) {
      given = parts;
      return this;
    }

    public Verdict build() {
      return new Verdict(given == null ? 1 : given);
    }
  }

  @Test
  void anAnswerIsLeftToItsBuildersDefaults() {
    assertThat(Json.readAnswer("{}".getBytes(UTF_8), Verdict.class, Set.of()))
        .isEqualTo(new Verdict(1));
  }

  static final class Order {
    final String buyer;
    boolean agreed;
    int quantity = 1;

    @JsonProperty(isRequired = OptBoolean.FALSE)
    public int tip;

    @JsonIgnore public int scratch;

    @JsonCreator
    Order(@JsonProperty("buyer") String buyer) {
      this.buyer = buyer;
    }

    public void setAgreed(boolean agreed) {
      this.agreed = agreed;
    }

    public void setQuantity(int quantity) {
      this.quantity = quantity;
    }

    public int getTotal() {
      return quantity + tip;
    }
  }

  @Test
  void aSetterIsRequiredUnlessItHasADefaultOrIsMarked() {
    assertThat(read("{'agreed':false,'buyer':'b'}", Order.class).quantity).isOne();
    assertThat(read("{'buyer':'b','agreed':false,'quantity':0}", Order.class).quantity).isZero();
    assertLacks("{'buyer':'b'}", Order.class, "agreed");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Offer.class, name = "offer"))
  interface Move {}

  static final class Offer extends Bid implements Move {}

  @Test
  void soIsASubtypesWhereverItsTagIs() {
    assertThat(read("{'cents':0,'kind':'offer'}", Move.class)).isInstanceOf(Offer.class);
    assertThat(read("{'kind':'offer','cents':0}", Move.class)).isInstanceOf(Offer.class);
    assertLacks("{'kind':'offer'}", Move.class, "cents");
  }

  static final class Price {
    public long cents;

    Price() {}

    @JsonCreator
    static Price of(String text) {
      var price = new Price();
      price.cents = Long.parseLong(text);
      return price;
    }
  }

  static final class Shapes {
    @JsonUnwrapped(prefix = "top_")
    public Price top;

    @JsonIgnoreProperties("cents")
    public Price ignored;

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public Price row;

    public Price text;
  }

  @Test
  void otherShapesAreStillRead() {
    Shapes shapes = read("{'top_cents':0,'ignored':{},'row':[0],'text':'0'}", Shapes.class);

    assertThat(List.of(shapes.top, shapes.ignored, shapes.row, shapes.text)).hasSize(4);
    assertLacks("{}", Shapes.class, "top_cents");
  }

  @JsonDeserialize(builder = Built.Builder.class)
  record Built(long cents, int quantity) {
    static final class Builder {
      long cents;
      int quantity = 1;

      public Builder withCents(long cents) {
        this.cents = cents;
        return this;
      }

      public Builder withQuantity(int quantity) {
        this.quantity = quantity;
        return this;
      }

      public Built build() {
        return new Built(cents, quantity);
      }
    }
  }

  @Test
  void aBuilderIsHeldToTheSameRule() {
    assertThat(read("{'cents':0}", Built.class)).isEqualTo(new Built(0, 1));
    assertLacks("{'quantity':2}", Built.class, "cents");
  }

  private static void assertLacks(String json, Class<?> type, String field) {
    assertThatThrownBy(() -> read(json, type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(field + " is missing");
  }

  private static <V> V read(String json, Class<V> type) {
    return Json.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
