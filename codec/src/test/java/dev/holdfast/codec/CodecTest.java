package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.Decoder;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CodecTest {
  private enum Colour {
    RED,
    GREEN
  }

  private record Seat(int row, String name) {}

  private record NewSeat(int row, String name, long price, Optional<String> note, Seat beside) {}

  private record Hall(List<Seat> seats, String after) {}

  private record NewHall(List<NewSeat> seats, String after) {}

  private record Tree(long value, List<Tree> children) {}

  private record Everything(
      boolean flag,
      int small,
      long large,
      double real,
      Long boxed,
      String text,
      Colour colour,
      Instant when,
      Duration length,
      UUID id,
      byte[] bytes,
      int[] ints,
      long[] longs,
      Map<String, List<Integer>> map,
      Optional<Seat> seat) {}

  private record Unstorable(Thread thread) {}

  @Test
  void everyKindOfValueComesBackAsItWent() {
    var full =
        new Everything(
            true,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            -0.0,
            0L,
            "14C \u2713",
            Colour.GREEN,
            Instant.ofEpochSecond(-5, 7),
            Duration.ofMillis(-1),
            new UUID(-1, 2),
            new byte[] {-1},
            new int[] {-1, 0, 1},
            new long[] {Long.MIN_VALUE},
            Map.of("a", List.of(1, 2)),
            Optional.of(new Seat(0, "")));
    var empty =
        new Everything(
            false,
            0,
            0,
            0,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            Optional.empty());

    assertThat(reread(full, Everything.class)).usingRecursiveComparison().isEqualTo(full);
    assertThat(reread(empty, Everything.class)).isEqualTo(empty);
    assertThat(withoutSchema(Codec.of(Everything.class).encode(empty))).hasSize(1);
  }

  @Test
  void newCodeReadsOldValuesAndOldCodeReadsThoseThatHoldNothingNew() {
    var old = new Hall(List.of(new Seat(14, "C")), "end");
    var added = new NewSeat(14, "C", 99, Optional.of("aisle"), new Seat(14, "D"));

    assertThat(reread(old, NewHall.class))
        .isEqualTo(new NewHall(List.of(new NewSeat(14, "C", 0, Optional.empty(), null)), "end"));
    assertThat(reread(reread(old, NewHall.class), Hall.class)).isEqualTo(old);
    assertThatThrownBy(() -> reread(new NewHall(List.of(added), "end"), Hall.class))
        .isInstanceOf(SchemaConflictException.class);
  }

  @Test
  void aRecordMayContainItsOwnType() {
    var tree = new Tree(1, List.of(new Tree(2, List.of())));

    assertThat(reread(tree, Tree.class)).isEqualTo(tree);
  }

  @Test
  void whatWouldNotReadBackTheSameIsRefused() {
    var tree = new Tree(0, List.of());
    for (int depth = 1; depth < 100; depth++) {
      tree = new Tree(depth, List.of(tree));
    }
    var tooDeep = new Tree(100, List.of(tree));

    assertThat(reread(tree, Tree.class)).isEqualTo(tree);
    assertThatThrownBy(() -> Codec.of(Tree.class).encode(tooDeep)).hasMessageContaining("100 deep");
    assertThatThrownBy(() -> Codec.of(NewSeat.class).encode(new NewSeat(1, "", 2, null, null)))
        .hasMessageContaining("note of " + NewSeat.class.getName() + " is null");
  }

  @Test
  void aValueThatItsConstructorWouldChangeAgainIsRefused() {
    record Escaped(String text) {
      Escaped {
        text = text.replace("&", "&amp;");
      }
    }
    record Page(List<Escaped> lines) {}

    assertThat(reread(new Escaped("plain"), Escaped.class).text).isEqualTo("plain");
    assertThatThrownBy(() -> Codec.of(Page.class).encode(new Page(List.of(new Escaped("a&b")))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("would read back as another value");
  }

  @Test
  void aRecordKeepsItsFieldsWhateverItsAccessorsShow() {
    record Sale(String card, long price) {
      @Override
      public String card() {
        return "****" + card.substring(card.length() - 4);
      }

      @Override
      public long price() {
        return Math.max(0, price);
      }
    }
    record Taxed(long price) {
      @Override
      public long price() {
        return price + 1;
      }
    }
    var sale = new Sale("4111111111111111", -500);

    Sale read = reread(sale, Sale.class);

    assertThat(read).isEqualTo(sale);
    assertThat(read.card()).isEqualTo("****1111");
    assertThat(read.price()).isZero();
    assertThat(reread(new Taxed(1), Taxed.class).price()).isEqualTo(2);
  }

  @Test
  void anAccessorStandsInOnlyForAFieldThatCannotBeStored() {
    record Note(String text, List<String> tags, String card, int count, Optional<String> by) {
      Note {
        text = ">" + text;
      }

      @Override
      public String text() {
        return text.substring(1);
      }

      @Override
      public List<String> tags() {
        return tags.stream().filter(Objects::nonNull).toList();
      }

      @Override
      public String card() {
        return "*" + card.substring(1);
      }
    }

    Note read =
        reread(new Note("abc", Arrays.asList("a", null), "4111", 7, Optional.empty()), Note.class);

    assertThat(List.of(read.text(), read.tags(), read.card()))
        .containsExactly("abc", List.of("a"), "*111");
    assertThat(reread(read, Note.class))
        .isEqualTo(new Note("abc", List.of("a"), "4111", 7, Optional.empty()));
  }

  @Test
  void anAccessorMaySayWhatANullOptionalMeans() {
    record Order(Optional<String> note) {
      @Override
      public Optional<String> note() {
        return Objects.requireNonNullElse(note, Optional.empty());
      }
    }
    Optional<String> unset = Map.<String, Optional<String>>of().get("note");

    assertThat(reread(new Order(unset), Order.class).note()).isEmpty();
  }

  @Test
  void aSortedMapOfDecimalsKeepsItsEntriesInOrder() {
    record Book(Map<BigDecimal, Long> byPrice) {}
    var book = new Book(new TreeMap<>(Map.of(BigDecimal.TEN, 2L, BigDecimal.ONE, 1L)));

    assertThat(reread(book, Book.class).byPrice.values()).containsExactly(1L, 2L);
  }

  @Test
  void aSortedMapIsStoredIfItsOrderAgreesWithEqualsOrItsRecordSortsItAgain() {
    record Guests(Map<String, Long> byName, Map<Long, Long> newestFirst) {
      Guests {
        byName = ignoringCase(byName);
      }
    }
    var newestFirst = new TreeMap<>(Map.of(1L, 0L, 2L, 0L)).descendingMap();

    Guests read = reread(new Guests(Map.of("Ann", 1L), newestFirst), Guests.class);

    assertThat(read.byName.get("ann")).isEqualTo(1L);
    assertThat(read.newestFirst.keySet()).containsExactly(2L, 1L);
  }

  @Test
  void aValueWhoseConstructorOnlySwapsItsComponentsIsRefused() {
    record Swapped(int left, int right) {
      Swapped(int left, int right) {
        this.left = right;
        this.right = left;
      }
    }

    assertThatThrownBy(() -> Codec.of(Swapped.class).encode(new Swapped(1, 2)))
        .hasMessageContaining("would read back as another value");
  }

  @Test
  void aRecordWithNoCodeOfItsOwnNeedsNoReadingBack() {
    assertThat(List.of(Seat.class, Tree.class, Everything.class)).allMatch(PlainRecords::isPlain);
  }

  @Test
  void aConstructorMayTidyItsComponentsAndReorderAMap() {
    record Tidy(String name, Map<String, long[]> counts) {
      Tidy {
        name = name.strip();
        counts = new LinkedHashMap<>(new LinkedHashMap<>(counts).reversed());
      }
    }

    Tidy read = reread(new Tidy(" a ", Map.of("x", new long[1], "y", new long[2])), Tidy.class);

    assertThat(read.name).isEqualTo("a");
    assertThat(read.counts).containsOnlyKeys("x", "y");
  }

  @Test
  void aMapWithEqualKeysIsRefused() {
    record Buyers(Map<Seat, String> bySeat) {}
    var bySeat = new IdentityHashMap<Seat, String>();
    bySeat.put(new Seat(1, "A"), "ann");
    bySeat.put(new Seat(1, "A"), "bob");

    assertThatThrownBy(() -> Codec.of(Buyers.class).encode(new Buyers(bySeat)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("one key twice");
  }

  @Test
  void theStoredFormDoesNotChange() {
    byte[] encoded = Codec.of(Seat.class).encode(new Seat(14, "C"));

    assertThat(new Decoder(encoded).bytes())
        .containsExactly(0, 0, 2, 3, 'r', 'o', 'w', 0x41, 4, 'n', 'a', 'm', 'e', 0x24);
    assertThat(withoutSchema(encoded)).containsExactly(0b11, 28, 1, 'C');
  }

  @Test
  void aTypeThatCannotBeStoredIsRefusedWhenItIsDeclared() {
    assertThatThrownBy(() -> Codec.of(Unstorable.class))
        .hasMessageContaining("java.lang.Thread cannot be stored");
  }

  private static Map<String, Long> ignoringCase(Map<String, Long> entries) {
    var map = new TreeMap<String, Long>(String.CASE_INSENSITIVE_ORDER);
    map.putAll(entries);
    return map;
  }

  private static byte[] withoutSchema(byte[] encoded) {
    var in = new Decoder(encoded);
    Schema.read(in);
    return in.raw(in.remaining());
  }

  @SuppressWarnings("unchecked")
  private static <V, W> W reread(V value, Class<W> as) {
    return Codec.of(as).decode(Codec.of((Class<V>) value.getClass()).encode(value));
  }
}
