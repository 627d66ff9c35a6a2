package dev.holdfast.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A map that is read back finds the keys that it found before. */
class LooseMapTest {
  record Guests(Map<String, Long> byName) {}

  record Seat(int number, String note) implements Comparable<Seat> {
    @Override
    public int compareTo(Seat other) {
      return Integer.compare(number, other.number);
    }
  }

  static Stream<Map<String, Long>> ignoringCase() {
    return Stream.of(
        sorted(String.CASE_INSENSITIVE_ORDER, "7", "Ann", "bob"),
        sorted(String.CASE_INSENSITIVE_ORDER.reversed(), "7", "Ann", "Straße"),
        sorted(Comparator.comparing(it -> it.toLowerCase(Locale.ROOT)), "7", "Ann"),
        Collections.unmodifiableMap(sorted(String.CASE_INSENSITIVE_ORDER, "7", "Ann")));
  }

  @ParameterizedTest
  @MethodSource("ignoringCase")
  void aMapStillIgnoresCaseHoweverOftenItIsStored(Map<String, Long> map) {
    Guests read = reread(reread(new Guests(map), Guests.class), Guests.class);

    assertThat(read.byName.get("aNN")).isOne();
    assertThat(read.byName.containsKey("Anne")).isFalse();
    assertThat(read.byName.containsKey(null)).isFalse();
    assertThat(List.copyOf(read.byName.entrySet())).isEqualTo(List.copyOf(map.entrySet()));
    assertThat(Codec.of(Guests.class).isImmutable(read)).isTrue();
    assertThatThrownBy(read.byName::clear).isInstanceOf(UnsupportedOperationException.class);
  }

  @Test
  void decimalsAndRecordsAreStillFoundByTheirOrderUnderALaterJar() {
    record Book(Map<BigDecimal, Long> byPrice, Map<Seat, Long> bySeat) {}
    record Later(String title, Map<BigDecimal, Long> byPrice, Map<Seat, Long> bySeat) {}
    var book =
        new Book(
            new TreeMap<>(Map.of(BigDecimal.TEN, 1L)), new TreeMap<>(Map.of(new Seat(4, "a"), 2L)));

    Later read = reread(book, Later.class);

    assertThat(read.byPrice.get(new BigDecimal("10.00"))).isOne();
    assertThat(read.bySeat.get(new Seat(4, ""))).isEqualTo(2);
  }

  @Test
  void aMapFindsNoKeyThatItDidNotFindBefore() {
    var map = sorted(Comparator.comparing(it -> it.toLowerCase(Locale.ROOT)), "akin");

    assertThat(map.get("akın")).isNull();
    assertThat(reread(new Guests(map), Guests.class).byName.get("akın")).isNull();
  }

  static Stream<Map<String, Long>> exact() {
    return Stream.of(
        Map.of("Ann", 1L),
        Map.of("A", 1L, "a", 1L),
        sorted(Comparator.naturalOrder(), "Ann"),
        sorted(String.CASE_INSENSITIVE_ORDER.thenComparing(Comparator.naturalOrder()), "Ann"),
        sorted(Comparator.comparing(URI::create), "https://a.example/1", "https://a.example/aB3"),
        sorted(Comparator.comparing(DayOfWeek::valueOf), "MONDAY"));
  }

  @ParameterizedTest
  @MethodSource("exact")
  void aMapThatHeedsCaseIsStoredAsEver(Map<String, Long> map) {
    assertThat(encode(new Guests(map), 7)).isEqualTo(encode(new Guests(map), 6));
  }

  @ParameterizedTest
  @MethodSource("ignoringCase")
  void soIsAnyMapWhileTheLastReleaseMayHaveToReadIt(Map<String, Long> map) {
    assertThat(encode(new Guests(map), 6))
        .isEqualTo(encode(new Guests(new LinkedHashMap<>(map)), 6));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aMapStillFindsItsKeysByAnyOtherComparator() {
    var guests = new Guests(sorted(Comparator.comparing(String::strip), "Ann"));

    assertThat(reread(guests, Guests.class).byName.get(" Ann")).as("the known bug").isNull();
    Assumptions.abort("known bug: journal/bugs/a-sorted-map-loses-its-comparator.md");
  }

  private static Map<String, Long> sorted(Comparator<String> order, String... keys) {
    var map = new TreeMap<String, Long>(order);
    for (String key : keys) {
      map.put(key, (long) map.size());
    }
    return map;
  }

  @SuppressWarnings("unchecked")
  private static <V> byte[] encode(V value, int format) {
    return Codec.of((Class<V>) value.getClass()).encode(value, Header.INLINE, format);
  }

  private static <V> V reread(Object value, Class<V> as) {
    return Codec.of(as).decode(encode(value, 7));
  }
}
