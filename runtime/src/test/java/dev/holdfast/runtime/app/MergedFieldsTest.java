package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonMerge;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A merged field keeps what the body leaves out, and is apart from the object that holds it. */
class MergedFieldsTest {
  static class Price {
    public long cents;
    public long fee;
  }

  static class Offer {
    @JsonMerge public Price usual = new Price();
    @JsonMerge public Price special;
    @JsonMerge public Map<Integer, Long> byRow = new HashMap<>(Map.of(9, 9L));
  }

  record Offers(Map<Integer, Offer> byDay) {}

  static class Bid {
    public long cents;
    private Bid under;

    @JsonMerge
    public Bid getUnder() {
      return under == null ? new Bid() : under;
    }

    public void setUnder(Bid under) {
      this.under = under;
    }
  }

  @Test
  void onlyAnObjectThatItsAuthorHasMadeGivesDefaults() {
    assertThat(read("{}", Offer.class).usual.cents).isZero();
    assertThat(read("{'usual':{'fee':1}}", Offer.class).usual.cents).isZero();
    assertThatThrownBy(() -> read("{'special':{'fee':1}}", Offer.class))
        .hasMessageContaining("$.special.cents is missing");
  }

  @Test
  void aMergedObjectsPrimitiveDoesNotPassForItsHolders() {
    assertThatThrownBy(() -> read("{'under':{'cents':2}}", Bid.class))
        .hasMessageContaining("$.cents is missing");
    assertThat(read("{'under':{},'cents':1}", Bid.class).cents).isOne();
  }

  @Test
  void aMergedMapRefusesTwoSpellingsOfOneKey() {
    assertThatThrownBy(() -> read("{'byRow':{'0':1,'-0':2}}", Offer.class))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(read("{'byRow':{'9':1}}", Offer.class).byRow).isEqualTo(Map.of(9, 1L));
  }

  @Test
  void aMergedMapMayHaveTheKeysOfAMapAroundIt() {
    Offers offers = read("{'byDay':{'1':{'byRow':{'1':5,'2':6}},'2':{}}}", Offers.class);

    assertThat(offers.byDay().get(1).byRow).isEqualTo(Map.of(1, 5L, 2, 6L, 9, 9L));
  }

  private static <V> V read(String json, Class<V> type) {
    return Json.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
