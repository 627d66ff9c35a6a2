package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.api.Test;

/**
 * When the heap runs short, every object lets go of its fields, and loses nothing that it wrote.
 */
class HeapShortageTest {
  private final Rig rig = new Rig();

  @Test
  void anObjectThatIsNeverIdleIsBuiltAgainOnceAfterItsTurn() {
    rig.log.applies = false;
    assertThat(advance()).isEqualTo("[1,1]");
    rig.heapShortages++;
    rig.passMillis(20);

    assertThat(advance()).isEqualTo("[2,2]");
    assertThat(advance()).isEqualTo("[1,3]");
    rig.log.applies = true;
    rig.passMillis(100);
    assertThat(advance()).isEqualTo("[2,4]");
  }

  @Test
  void anIdleObjectIsEvictedAsSoonAsTheStoreHasItsWrites() {
    rig.log.applies = false;
    advance();
    rig.heapShortages++;
    rig.passMillis(100);
    assertThat(rig.a.shards.stats().objects()).isOne();

    rig.log.applies = true;
    rig.passMillis(100);

    assertThat(rig.a.shards.stats().objects()).isZero();
    assertThat(advance()).isEqualTo("[1,2]");
  }

  /** Returns a count that is kept in a field, and one that is stored. */
  private String advance() {
    return rig.a.send(rig.post("x", x -> new long[] {++x.fieldInMemory, x.count.next()})).body;
  }
}
