package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.api.Test;

class NewcomersTest {
  private final Rig rig = new Rig();
  private int strangers;

  @Test
  void aStreamOfObjectsThatAreUsedOnceNeitherFillsMemoryNorPushesOutOneThatWasUsedTwice() {
    advance("regular");
    advance("regular");

    useStrangersOnce(3 * Newcomers.COUNT_MAX);

    assertThat(rig.a.shards.stats().objects()).isEqualTo(Newcomers.COUNT_MAX + 1);
    assertThat(advance("regular")).isEqualTo("[3,3]");
  }

  @Test
  void anObjectThatComesBackSoonAfterItsEvictionHasItsWritesAndThenStays() {
    advance("x");
    useStrangersOnce(Newcomers.COUNT_MAX);
    assertThat(advance("x")).isEqualTo("[1,2]");

    useStrangersOnce(2 * Newcomers.COUNT_MAX);
    assertThat(advance("x")).isEqualTo("[2,3]");
  }

  @Test
  void aStreamOfAnotherTypeDoesNotHideThatAnObjectHasComeBack() {
    advance("x");
    loadOthers(0, 20 * Newcomers.COUNT_MAX);
    assertThat(advance("x")).isEqualTo("[1,2]");

    loadOthers(20 * Newcomers.COUNT_MAX, 22 * Newcomers.COUNT_MAX);
    assertThat(advance("x")).isEqualTo("[2,3]");
  }

  @Test
  void anObjectWhoseWriteTheStoreLacksIsNotEvicted() {
    rig.log.applies = false;
    advance("x");

    useStrangersOnce(2 * Newcomers.COUNT_MAX);

    assertThat(advance("x")).isEqualTo("[2,2]");
  }

  private void loadOthers(int from, int to) {
    for (int i = from; i < to; i++) {
      var other = new ObjectAddress("other", Integer.toHexString(i * 0x9E3779B9));
      rig.engine().objects().deliver(other, (SystemEvent) _ -> {});
      rig.settle();
    }
    rig.passMillis(10);
  }

  private void useStrangersOnce(int count) {
    for (int i = 0; i < count; i++) {
      advance("stranger" + strangers++);
    }
    rig.passMillis(10);
  }

  /** Returns a count that is kept in a field, and one that is stored. */
  private String advance(String id) {
    return rig.a.send(rig.post(id, x -> new long[] {++x.fieldInMemory, x.count.next()})).body;
  }
}
