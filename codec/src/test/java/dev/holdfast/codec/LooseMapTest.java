package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.Encoder;
import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A map that is read back finds the keys that it found before, or it was refused. */
class LooseMapTest {
  record Guests(Map<String, Long> byName) {}

  record Seat(int number, String note) implements Comparable<Seat> {
    @Override
    public int compareTo(Seat other) {
      return Integer.compare(number, other.number);
    }
  }

  record Guarded(Map<String, Long> byName) {
    @Override
    public Map<String, Long> byName() {
      return Map.copyOf(byName);
    }
  }

  record Mended(Map<String, Long> byName) {
    Mended {
      var stripping = sorted(Comparator.comparing(String::strip));
      stripping.putAll(byName);
      byName = Collections.unmodifiableMap(stripping);
    }
  }

  private static final class Trimming extends LinkedHashMap<String, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long get(Object key) {
      return super.get(key.toString().strip());
    }
  }

  private static final class TrimmingTree extends TreeMap<String, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long get(Object key) {
      return super.get(key.toString().strip());
    }
  }

  private static final class Recent extends LinkedHashMap<String, Long> {
    private static final long serialVersionUID = 1;

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
      return size() > 2;
    }
  }

  static Stream<Map<String, Long>> ignoringCase() {
    return Stream.of(
        sorted(String.CASE_INSENSITIVE_ORDER, "7", "Ann", "bob"),
        sorted(String.CASE_INSENSITIVE_ORDER.reversed(), "7", "Ann", "Straße"),
        sorted(String.CASE_INSENSITIVE_ORDER, "7", "Ann").descendingMap(),
        new ConcurrentSkipListMap<>(sorted(String.CASE_INSENSITIVE_ORDER, "7", "Ann")),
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
  void aMapThatAnEarlierReleaseMarkedFindsAFinalSigmaAndIsWrittenBack() {
    var codec = Codec.of(Guests.class);
    var out = new Encoder();
    Header.INLINE.write(codec.schema(), out);
    byte[] stored = out.number(1).number(1L << 31).number(1).text("Νικος").number(2).toBytes();

    Guests read = codec.decode(stored);

    assertThat(read.byName.get("ΝΙΚΟΣ")).isOne();
    assertThat(encode(read, 7)).isEqualTo(stored);
    assertThat(encode(new Guests(Collections.unmodifiableMap(read.byName)), 7)).isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource({"akin, akın", "AKIN, akın", "Straße, STRASSE", "izmir, İzmir"})
  void anEarlierMarkRefusesAKeyThatWaysToIgnoreCaseDisagreeOn(String stored, String asked) {
    record Later(String title, Map<String, Long> byName) {}
    var map = sorted(String.CASE_INSENSITIVE_ORDER, "Ann", stored);
    Guests old = Codec.of(Guests.class).decode(encode(new Guests(map), 7));

    for (var read : List.of(old.byName, reread(reread(old, Later.class), Later.class).byName)) {
      assertThatThrownBy(() -> read.get(asked)).hasMessageContaining("its record's constructor");
      assertThat(read.get(stored)).isOne();
      assertThat(read.get("aNN")).isZero();
      assertThat(read.get("Işık")).isNull();
    }
    Later fresh = reread(reread(new Guests(map), Later.class), Later.class);
    assertThat(fresh.byName.get(asked)).isEqualTo(map.get(asked));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aMapThatAnEarlierReleaseStoredWithoutItsComparatorFindsTheSameKeys() {
    var codec = Codec.of(Guests.class);
    var out = new Encoder();
    Header.INLINE.write(codec.schema(), out);
    // All that 0.1.0 kept of a map that stripped spaces.
    byte[] stored = out.number(1).number(1).text("Ann").number(2).toBytes();
    assertThat(stored).isEqualTo(encode(new Guests(Map.of("Ann", 1L)), 7));

    assertThat(codec.decode(stored).byName.get(" Ann")).as("the known bug is gone").isNull();
    Assumptions.abort("known bug: journal/bugs/an-old-map-lost-its-own-lookup.md");
  }

  @Test
  void eachLetterFindsWhatItFoundBefore() {
    var map = sorted(String.CASE_INSENSITIVE_ORDER);
    List<String> letters = IntStream.range(0, 0x20000).mapToObj(Character::toString).toList();
    letters.forEach(letter -> map.putIfAbsent(letter, (long) map.size()));

    Guests read = reread(new Guests(map), Guests.class);

    assertThat(letters).allMatch(letter -> map.get(letter).equals(read.byName.get(letter)));
  }

  @Test
  void underAnEarlierMarkEachLetterFindsTheSameOrIsRefused() {
    var map = sorted(String.CASE_INSENSITIVE_ORDER);
    List<String> letters = IntStream.range(0, 0x20000).mapToObj(Character::toString).toList();
    letters.forEach(letter -> map.putIfAbsent(letter, (long) map.size()));
    Guests read = Codec.of(Guests.class).decode(encode(new Guests(map), 7));

    var refused = new StringBuilder();
    for (String letter : letters) {
      try {
        assertThat(read.byName.get(letter)).isEqualTo(map.get(letter));
      } catch (IllegalStateException _) {
        refused.append(letter);
      }
    }

    assertThat(refused.toString()).hasSizeLessThan(100).doesNotContainPattern("\\p{ASCII}");
  }

  static Stream<Map<String, Long>> exact() {
    var recent = new Recent();
    recent.put("Ann", 1L);
    return Stream.of(
        Map.of("Ann", 1L),
        Map.of("A", 1L, "a", 1L),
        recent,
        recent.reversed(),
        sorted(Comparator.naturalOrder(), "Ann"),
        Collections.unmodifiableMap(Map.of("Ann", 1L)),
        Collections.unmodifiableMap(sorted(Comparator.naturalOrder(), "Ann").descendingMap()));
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

  static Stream<Map<String, Long>> withLookupsOfTheirOwn() {
    var stripping = sorted(Comparator.comparing(String::strip), "Ann");
    return Stream.<Map<String, Long>>of(
            stripping,
            stripping.descendingMap(),
            Collections.unmodifiableNavigableMap(stripping),
            sorted(Comparator.comparing(it -> it.toLowerCase(Locale.ROOT)), "akin"),
            sorted(String.CASE_INSENSITIVE_ORDER.thenComparing(Comparator.naturalOrder()), "Ann"),
            sorted(Comparator.comparing(URI::create), "https://a.example/1"),
            sorted(Comparator.comparing(DayOfWeek::valueOf), "MONDAY"),
            new IdentityHashMap<>(),
            new Trimming(),
            new Trimming().reversed(),
            new TrimmingTree().descendingMap(),
            new TrimmingTree().subMap("A", "Z"))
        .flatMap(map ->
            Stream.of(
                map,
                Collections.unmodifiableMap(map),
                Collections.checkedMap(
                    Collections.synchronizedMap(map), String.class, Long.class)));
  }

  @ParameterizedTest
  @MethodSource("withLookupsOfTheirOwn")
  void anyOtherLookupIsRefusedEvenInsideWrappers(Map<String, Long> map) {
    assertThatThrownBy(() -> encode(new Guests(map), 7))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Make that map in its record's constructor");
  }

  @Test
  void anAccessorThatCopiesTheMapDoesNotGetItThrough() {
    var guarded = new Guarded(sorted(Comparator.comparing(String::strip), "Ann"));

    assertThatThrownBy(() -> encode(guarded, 7)).hasMessageContaining("a lookup of its own");
  }

  @Test
  void aConstructorThatMakesTheMapGivesAnyLookupToWhatIsStoredAndIsWrittenBack() {
    Mended read = reread(reread(new Guests(Map.of("Ann", 1L)), Mended.class), Mended.class);

    assertThat(read.byName.get(" Ann")).isOne();
  }

  private static NavigableMap<String, Long> sorted(Comparator<String> order, String... keys) {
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
    return Codec.of(as).decode(encode(value, 11));
  }
}
