package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.annotation.JsonMerge;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MergedFieldsTest {
  static class Book {
    @JsonMerge
    public SortedMap<BigDecimal, Long> byPrice = new TreeMap<>(Map.of(BigDecimal.TEN, 9L));
  }

  record Books(Map<Integer, Book> byDay) {}

  static class Rates {
    private double[] all = {1};

    @JsonMerge
    public double[] getAll() {
      return all;
    }

    public void setAll(double[] all) {
      this.all = all;
    }
  }

  record Tags(@JsonMerge List<String> all) {}

  /** An {@link IllegalArgumentException} would blame the client, with a 400. */
  @Test
  void aClassWithAMergedFieldIsRefusedAsItsAuthorsMistake() {
    Map.of(
            Book.class, "{'byPrice':{'1.0':1,'1.00':2}}",
            Books.class, "{'byDay':{'1':{}}}",
            Rates.class, "{'all':['NaN']}")
        .forEach((type, json) ->
            assertThatIllegalStateException()
                .isThrownBy(() -> read(json, type))
                .withMessageContaining("has @JsonMerge, which is not supported"));
  }

  @Test
  void aClassWithAMergedFieldIsStillWritten() {
    assertThat(Json.write(new Book())).asString(UTF_8).isEqualTo("{\"byPrice\":{\"10\":9}}");
  }

  @Test
  void aRecordsMergedComponentIsReadAsAnyOther() {
    assertThat(read("{'all':['a']}", Tags.class).all()).containsExactly("a");
  }

  private static <V> V read(String json, Class<V> type) {
    return Json.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
