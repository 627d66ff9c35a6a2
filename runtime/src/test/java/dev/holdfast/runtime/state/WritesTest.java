package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.holdfast.replication.log.Changes;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WritesTest {
  @Test
  void anEntryHasEachKeysLastValueInSmallTurnsAndLarge() {
    var random = new Random(1);
    var writes = new Writes();
    for (int turn = 0; turn < 500; turn++) {
      var expected = new TreeMap<Key, Optional<Integer>>();
      for (int left = random.nextInt(1, 60); left > 0; left--) {
        Key key = Layout.HEAD.number(random.nextInt(40));
        assertThat(writes.get(key) != null).isEqualTo(expected.containsKey(key));
        byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(300)];
        writes.put(key, value);
        expected.put(key, lengthOf(value));
      }
      byte[] entry = writes.toEntry(Integer.MAX_VALUE);
      assertThatIllegalStateException().isThrownBy(() -> writes.toEntry(entry.length - 1));
      assertThat(writes.toEntry(entry.length)).isEqualTo(entry);

      Key from = Layout.HEAD.number(10);
      Key to = Layout.HEAD.number(30);
      var logged = new TreeMap<Key, Optional<Integer>>();
      Changes.readBetween(
          entry,
          from.bytes(),
          to.bytes(),
          (key, value) -> logged.put(new Key(key), lengthOf(value)));
      assertThat(logged).isEqualTo(expected.subMap(from, to));
      writes.clear();
    }
  }

  private static Optional<Integer> lengthOf(byte[] value) {
    return Optional.ofNullable(value).map(bytes -> bytes.length);
  }
}
