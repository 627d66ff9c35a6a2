package dev.holdfast.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.Encoder;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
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

  private static final class Defaulting extends LinkedHashMap<String, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long get(Object key) {
      return getOrDefault(key, 0L);
    }
  }

  static Stream<Map<String, Long>> withLookupsOfTheirOwn() {
    return Stream.of(
        sorted(String.CASE_INSENSITIVE_ORDER, "Νικος"),
        sorted(Comparator.comparing(String::strip), "Ann"),
        new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER).descendingMap(),
        Collections.unmodifiableMap(sorted(String.CASE_INSENSITIVE_ORDER, "Ann")),
        Collections.synchronizedMap(new IdentityHashMap<>()),
        new Defaulting());
  }

  @ParameterizedTest
  @MethodSource("withLookupsOfTheirOwn")
  void aMapThatWouldLoseItsLookupIsRefused(Map<String, Long> map) {
    assertThatThrownBy(() -> Codec.of(Guests.class).encode(new Guests(map)))
        .hasMessageContaining("in its record's constructor");
  }

  @Test
  void soIsASortedMapOfDecimalsOrRecords() {
    record Book(Map<BigDecimal, Long> byPrice, Map<Seat, Long> bySeat) {}

    for (var book :
        List.of(new Book(new TreeMap<>(), Map.of()), new Book(Map.of(), new TreeMap<>()))) {
      assertThatThrownBy(() -> Codec.of(Book.class).encode(book))
          .hasMessageContaining("LinkedHashMap");
    }
  }

  @Test
  void aMapThatFormatSevenMarkedIsReadAndWrittenBack() {
    var codec = Codec.of(Guests.class);
    var out = new Encoder();
    Header.INLINE.write(codec.schema(), out);
    byte[] stored = out.number(1).number(1L << 31).number(1).text("Ann").number(2).toBytes();

    Guests read = codec.decode(stored);

    assertThat(read.byName.get("aNN")).isOne();
    assertThat(codec.isImmutable(read)).isTrue();
    assertThat(codec.encode(read)).isEqualTo(stored);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void anAuthorsMapClassIsRefusedInsideAWrapperToo() {
    var codec = Codec.of(Guests.class);
    var guests = new Guests(Collections.unmodifiableMap(new Defaulting()));

    assertThat(codec.decode(codec.encode(guests)).byName.get("Ann")).as("the known bug").isNull();
    Assumptions.abort("known bug: journal/bugs/a-sorted-map-loses-its-comparator.md");
  }

  private static Map<String, Long> sorted(Comparator<String> order, String... keys) {
    var map = new TreeMap<String, Long>(order);
    for (String key : keys) {
      map.put(key, (long) map.size());
    }
    return map;
  }
}
