package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;

class StableOrderTest {
  record Group(Set<String> seats) {}

  record Order(Collection<Group> groups, Map<Integer, Set<Long>> prices) {}

  @Test
  void setsAndMapsWithNoOrderOfTheirOwnAreSortedAtAnyDepth() {
    var order =
        new Order(
            Set.of(new Group(Set.of("d", "b", "e")), new Group(Set.of("f", "a", "c"))),
            Map.of(4, Set.of(), 2, Set.of(7L, 5L, 6L), 3, Set.of(), 1, Set.of()));

    assertThat(bodyOf(order))
        .isEqualTo(
            "{'groups':[{'seats':['a','c','f']},{'seats':['b','d','e']}],"
                + "'prices':{'1':[],'2':[5,6,7],'3':[],'4':[]}}");
  }

  @Test
  void anOrderThatTheCallerChoseIsKept() {
    var set = new LinkedHashSet<>(List.of("b", "a"));
    var map = new LinkedHashMap<String, Integer>();
    set.forEach(key -> map.put(key, 0));

    assertThat(bodyOf(List.of(set, map, EnumSet.of(TimeUnit.SECONDS, TimeUnit.DAYS))))
        .isEqualTo("[['b','a'],{'b':0,'a':0},['SECONDS','DAYS']]");
    assertThat(bodyOf(Collections.unmodifiableSet(set))).isEqualTo("['a','b']");
  }

  record Days(
      @JsonFormat(shape = JsonFormat.Shape.STRING, pattern = "dd.MM.yyyy") Set<LocalDate> days) {}

  @Test
  void aSetWhoseFormatNamesAShapeIsSentAndSorted() {
    var days = new Days(Set.of(LocalDate.of(2020, 1, 3), LocalDate.of(2020, 1, 2)));

    assertThat(bodyOf(days)).isEqualTo("{'days':['02.01.2020','03.01.2020']}");
  }

  record Extras(@JsonAnyGetter Map<String, String> more) {}

  @Test
  void extraPropertiesAreSortedUnlessTheirOrderWasChosen() {
    var unsorted = new HashMap<>(Map.of("b", "b", "q", "q"));

    assertThat(bodyOf(new Extras(unsorted))).isEqualTo("{'b':'b','q':'q'}");
    assertThat(bodyOf(new Extras(new LinkedHashMap<>(unsorted)))).isEqualTo("{'q':'q','b':'b'}");
    assertThat(bodyOf(new Extras(null))).isEqualTo("{}");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  interface Ware {}

  record Ticket(int row) implements Ware {}

  record Wares(int first, @JsonAnyGetter Map<Integer, Ware> more, int last) {}

  record Filtered(
      @JsonAnyGetter
          @JsonInclude(content = JsonInclude.Include.NON_EMPTY)
          @JsonIgnoreProperties("secret")
          Map<String, Object> more) {}

  record Unwrapped(@JsonUnwrapped Wares wares) {}

  record Custom(@JsonAnyGetter @JsonSerialize(using = Counting.class) Map<String, String> more) {}

  static final class Counting extends ValueSerializer<Map<?, ?>> {
    @Override
    public void serialize(Map<?, ?> map, JsonGenerator out, SerializationContext context) {
      out.writeNumberProperty("size", map.size());
    }
  }

  static final class Hidden {
    @SuppressWarnings("UnusedVariable") // Jackson reads it.
    @JsonAnyGetter
    private final Map<String, String> more = Map.of("a", "b");
  }

  @Test
  void extraPropertiesAreOtherwiseWrittenAsJacksonWritesThem() {
    var wares = new Wares(1, Map.of(2, new Ticket(3)), 4);
    for (Object value :
        List.of(
            wares,
            new Unwrapped(wares),
            new Filtered(Map.of("secret", 1, "empty", "", "kept", 2)),
            new Custom(Map.of("a", "b")),
            new Hidden())) {
      assertThat(bodyOf(value))
          .isEqualTo(JsonMapper.shared().writeValueAsString(value).replace('"', '\''));
    }
  }

  @Test
  void aViewOfAMapIsSortedToo() {
    var unsorted = new HashMap<>(Map.of("b", "b", "q", "q"));

    assertThat(bodyOf(unsorted.values())).isEqualTo("['b','q']");
    assertThat(bodyOf(Collections.unmodifiableCollection(unsorted.keySet())))
        .isEqualTo("['b','q']");
  }

  @Test
  void aBareCollectionKeepsAnOrderThatWasChosenAndIsRefusedIfNothingTells() {
    assertThat(bodyOf(Collections.unmodifiableCollection(List.of("q", "b"))))
        .isEqualTo("['q','b']");
    assertThatThrownBy(() -> bodyOf(Map.of("b", "b", "q", "q").values()))
        .hasMessageContaining("Copy it into a List or a Set");
  }

  private static String bodyOf(Object value) {
    byte[] body = Route.post("/things", Object.class, Void.class).at().with(value).body;
    return new String(body, UTF_8).replace('"', '\'');
  }
}
