package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"ArrayRecordComponent", "JdkObsolete"}) // Whatever an author might hold.
class LoanTest {
  record Row(String name, int[] seats, List<String> tags) {}

  record Hall(byte[] plan, List<Row> rows, Map<String, List<long[]>> sales, Optional<Row> best) {}

  record Remade(List<byte[]> pages) {
    Remade {
      pages = new ArrayList<>(pages);
    }
  }

  record Index(Map<String, Long> byName, Map<byte[], Long> byHash) {}

  record Fixed(List<String> names) {}

  private final Hall hall =
      new Hall(
          new byte[] {1},
          new LinkedList<>(List.of(row("a"))),
          new HashMap<>(Map.of("ann", new ArrayList<>(List.of(new long[] {2})))),
          Optional.of(row("b")));

  @Test
  void aLoanShowsTheWholeValue() {
    assertThat(Codec.of(Hall.class).lender(hall).get()).usingRecursiveComparison().isEqualTo(hall);
  }

  @Test
  void writesToArraysAtAnyDepthStayWithTheirBorrower() {
    Codec<Hall> codec = Codec.of(Hall.class);
    byte[] before = codec.encode(hall);
    var lender = codec.lender(hall);
    Hall loan = lender.get();

    loan.plan[0]++;
    loan.rows.getFirst().seats[0]++;
    loan.sales.getOrDefault("ann", List.of()).getFirst()[0]++;
    loan.sales.values().forEach(sales -> sales.getFirst()[0]++);
    loan.best.orElseThrow().seats[0]++;

    assertThat(loan.sales.get("ann")).containsExactly(new long[] {4});
    assertThat(codec.encode(hall)).isEqualTo(before);
    assertThat(lender.get()).usingRecursiveComparison().isEqualTo(codec.decode(before));
  }

  @Test
  void listsAndMapsAtAnyDepthRefuseChanges() {
    Hall loan = Codec.of(Hall.class).lender(hall).get();

    Stream.<Consumer<Hall>>of(
            it -> it.rows.clear(),
            it -> it.rows.set(0, row("c")),
            it -> it.rows.getFirst().tags.sort(null),
            it -> it.best.orElseThrow().tags.add("x"),
            it -> it.sales.remove("ann"),
            it -> it.sales.keySet().clear(),
            it -> it.sales.entrySet().iterator().next().setValue(List.of()),
            it -> it.sales.values().forEach(List::clear))
        .forEach(change ->
            assertThatThrownBy(() -> change.accept(loan))
                .isInstanceOf(UnsupportedOperationException.class));
  }

  @Test
  void whatAConstructorMakesBelongsToOneBorrower() {
    var lender = Codec.of(Remade.class).lender(new Remade(List.of(new byte[] {1})));

    lender.get().pages.getFirst()[0]++;
    lender.get().pages.clear();

    assertThat(lender.get().pages).containsExactly(new byte[] {1});
  }

  @Test
  void aLentMapFindsWhatItsOriginalFindsAndItsOwnKeys() {
    var byName = new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER);
    byName.put("Ann", 1L);
    Index loan = Codec.of(Index.class).lender(new Index(byName, Map.of(new byte[] {7}, 2L))).get();

    assertThat(loan.byName.get("ANN")).isEqualTo(1);
    assertThat(loan.byName.containsKey("bob")).isFalse();
    assertThat(loan.byHash.get(loan.byHash.keySet().iterator().next())).isEqualTo(2);
  }

  @Test
  void aValueThatNobodyCanChangeIsLentAsItself() {
    var fixed = new Fixed(List.of("ann"));

    assertThat(Codec.of(Fixed.class).lender(fixed).get()).isSameAs(fixed);
  }

  private static Row row(String name) {
    return new Row(name, new int[] {3}, new ArrayList<>(List.of("z", "y")));
  }
}
