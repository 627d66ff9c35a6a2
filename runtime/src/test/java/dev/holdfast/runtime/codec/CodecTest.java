package dev.holdfast.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

  private record Touchy(int number, long... more) {
    Touchy {
      if (number == 13) {
        throw new AssertionError("unlucky");
      }
    }

    @Override
    public int number() {
      return Math.divideExact(number, number) * number;
    }
  }

  private record Calm(int number, long... more) {}

  private record Wide(long number) {}

  private record Widest(
      long c0,
      long c1,
      long c2,
      long c3,
      long c4,
      long c5,
      long c6,
      long c7,
      long c8,
      long c9,
      long c10,
      long c11,
      long c12,
      long c13,
      long c14,
      long c15,
      long c16,
      long c17,
      long c18,
      long c19,
      long c20,
      long c21,
      long c22,
      long c23,
      long c24,
      long c25,
      long c26,
      long c27,
      long c28,
      long c29,
      long c30,
      long c31,
      long c32,
      long c33,
      long c34,
      long c35,
      long c36,
      long c37,
      long c38,
      long c39,
      long c40,
      long c41,
      long c42,
      long c43,
      long c44,
      long c45,
      long c46,
      long c47,
      long c48,
      long c49,
      long c50,
      long c51,
      long c52,
      long c53,
      long c54,
      long c55,
      long c56,
      long c57,
      long c58,
      long c59,
      long c60,
      long c61,
      long c62,
      long c63) {}

  /** Its accessor uses the thread's encoder while the codec has it. */
  private record Nesting(String before, byte[] inner) {
    @Override
    public byte[] inner() {
      return Codec.of(String.class).encode("inner");
    }
  }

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
    assertThat(viaTrees(full)).isEqualTo(Codec.of(Everything.class).encode(full));
    assertThat(reread(empty, Everything.class)).isEqualTo(empty);
    assertThat(withoutSchema(Codec.of(Everything.class).encode(empty))).hasSize(1);
  }

  @Test
  void newCodeReadsOldValuesAndOldCodeReadsNewOnes() {
    var old = new Hall(List.of(new Seat(14, "C")), "end");
    var added = new NewSeat(14, "C", 99, Optional.of("aisle"), new Seat(14, "D"));

    assertThat(reread(old, NewHall.class))
        .isEqualTo(new NewHall(List.of(new NewSeat(14, "C", 0, Optional.empty(), null)), "end"));
    assertThat(reread(new NewHall(List.of(added), "end"), Hall.class)).isEqualTo(old);
  }

  @Test
  void aRecordMayHaveSixtyFourComponents() {
    Object[] numbers = LongStream.rangeClosed(1, 64).boxed().toArray();
    Object widest = RecordClass.of(Widest.class).construct(numbers);

    assertThat(reread(widest, Widest.class)).isEqualTo(widest);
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
  void whatARecordsOwnCodeThrowsIsReportedWithItsPlace() {
    assertThatThrownBy(() -> Codec.of(Touchy.class).encode(new Touchy(0)))
        .hasMessageContainingAll("cannot read", "Touchy.number()")
        .hasRootCauseInstanceOf(ArithmeticException.class);
    assertThatThrownBy(() -> reread(new Calm(13), Touchy.class))
        .hasMessage("cannot make a " + Touchy.class.getName() + " of a stored value")
        .hasRootCauseMessage("unlucky");
    assertThat(reread(new Calm(12, 5, 6), Touchy.class).more()).containsExactly(5, 6);
  }

  @Test
  void aStoredNumberThatIsTooLargeForItsComponentIsMalformed() {
    Codec<Seat> seats = Codec.of(Seat.class);
    var in = new Decoder(withoutSchema(Codec.of(Wide.class).encode(new Wide(1L << 31))));

    assertThatThrownBy(() -> seats.decode(seats.schema(), in, false))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void noEncodingIsChangedByALaterOrANestedOne() {
    Codec<String> texts = Codec.of(String.class);
    List<String> all = IntStream.range(0, 1_100).mapToObj(n -> (n % 10 + "").repeat(n)).toList();
    List<byte[]> encoded = all.stream().map(texts::encode).toList();
    Nesting nesting = reread(new Nesting("before", new byte[0]), Nesting.class);

    assertThat(encoded.stream().map(texts::decode)).isEqualTo(all);
    assertThat(nesting.before()).isEqualTo("before");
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

  /** A value that overwrites another takes the general path, which has no generated code. */
  private static byte[] viaTrees(Everything value) {
    Codec<Everything> codec = Codec.of(Everything.class);
    return codec.encode(value, Header.INLINE, codec.encode(value));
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
