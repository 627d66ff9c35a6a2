package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeTailTest {
  @Test
  void itGivesItsLastChangesInOrderAndForgetsTheOldest() {
    var random = new Random(1);
    var tail = new ChangeTail();
    var all = new ArrayList<byte[]>();
    for (int n = 0; n < 5_000; n++) {
      var change = new byte[random.nextInt(200)];
      random.nextBytes(change);
      all.add(change);
      tail.add(change);

      int wanted = random.nextInt(Math.min(all.size(), 100) + 1);
      var expected = new Encoder();
      all.subList(all.size() - wanted, all.size()).forEach(expected::bytes);
      assertThat(tail.last(wanted)).isEqualTo(expected.toBytes());
    }

    assertThat(tail.last(1_000)).isNull();
    assertThat(tail.last(-1)).isNull();
  }
}
