package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTest {
  private static final Key PREFIX = new Key(new byte[] {1});

  @Test
  void numbersKeepTheirOrderAndReadBack() {
    long[] ascending = {
      Long.MIN_VALUE, -65_537, -65_536, -257, -256, -2, -1, 0, 1, 255, 256, 1L << 55, Long.MAX_VALUE
    };
    List<Key> keys = Arrays.stream(ascending).mapToObj(PREFIX::number).toList();

    assertThat(keys).isSorted().doesNotHaveDuplicates();
    assertThat(keys.stream().mapToLong(key -> Key.readNumber(key.after(PREFIX))).toArray())
        .isEqualTo(ascending);
  }

  @Test
  void keysCompareAndHashAsTheirBytesDoHoweverTheyWereMade() {
    var random = new Random(1);
    var hash = new KeyHash(1);
    for (int i = 0; i < 100_000; i++) {
      Key stem = extend(extend(new Key(new byte[0]), random), random);
      Key one = extend(stem, random);
      Key other = extend(random.nextBoolean() ? stem : one, random);
      byte[] start = Arrays.copyOf(one.bytes(), Math.min(one.length(), other.length()));

      assertThat(one).isEqualTo(new Key(one.bytes()));
      assertThat(hash.of(one)).isEqualTo(hash.of(new Key(one.bytes())));
      assertThat(Integer.signum(one.compareTo(other)))
          .isEqualTo(Integer.signum(Arrays.compareUnsigned(one.bytes(), other.bytes())));
      assertThat(Integer.signum(one.compareToPrefix(other)))
          .isEqualTo(Integer.signum(Arrays.compareUnsigned(start, other.bytes())));
    }
  }

  @Test
  void aKeyIsCopiedComparedAndLoggedAsItsBytesAreWhateverRoomThereIs() {
    var random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      Key key = extend(extend(PREFIX, random), random);
      int skipped = random.nextInt(key.length() + 1);
      byte[] rest = Arrays.copyOfRange(key.bytes(), skipped, key.length());
      var copy = new byte[1 + rest.length + random.nextInt(20)];
      key.copyTo(skipped, copy, 1);
      Arrays.fill(copy, 1 + rest.length, copy.length, (byte) 7);
      var changes = new Changes(random.nextInt(40));
      key.addTo(changes, rest);

      assertThat(Arrays.copyOfRange(copy, 1, 1 + rest.length)).isEqualTo(rest);
      assertThat(changes.toBytes()).isEqualTo(new Changes().put(key.bytes(), rest).toBytes());
      assertThat(key.isAt(skipped, copy, 1, rest.length)).isTrue();
      if (rest.length > 0) {
        copy[1 + random.nextInt(rest.length)]++;
        assertThat(key.isAt(skipped, copy, 1, rest.length)).isFalse();
      }
    }
  }

  @Test
  void noObjectsKeysLieAmongAnothers() {
    Key map = Layout.qualify(new ObjectAddress("t", "a"), Layout.MAPS).name("m");
    Key longerId = Layout.qualify(new ObjectAddress("t", "am"), Layout.MAPS).name("m");
    Key longerName = Layout.qualify(new ObjectAddress("t", "a"), Layout.MAPS).name("mm");

    assertThat(List.of(longerId, longerName)).noneMatch(key -> key.isIn(map, map.end()));
  }

  @Test
  void thePrefixThatEndsInTheHighestByteStillHasAnEnd() {
    Key prefix = PREFIX.number(255);

    assertThat(prefix.tag(255).isIn(prefix, prefix.end())).isTrue();
    assertThat(PREFIX.number(256).isIn(prefix, prefix.end())).isFalse();
  }

  private static Key extend(Key key, Random random) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    var zeros = new byte[random.nextInt(10)];
    return switch (random.nextInt(5)) {
      case 0 -> key.tag(random.nextInt(3) * 127);
      case 1 -> key.raw(zeros);
      case 2 -> key.number(number);
      case 3 -> key.numbers(number, random.nextInt(3) - 1);
      default -> key.number(number, PREFIX.number(~number).raw(zeros));
    };
  }
}
