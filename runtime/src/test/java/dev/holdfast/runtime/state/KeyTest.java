package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Arrays;
import java.util.List;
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
}
