package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MigrationTest {
  private final List<Long> movedAtMillis = new ArrayList<>();
  private final Migration migration = new Migration(() -> this.waits, this::move, 0);
  private long nowMillis;
  private long waits;

  @Test
  void aThreadThatKeepsUpStaysWhereItIs() {
    for (int i = 0; i < 100; i++) {
      work(15);
      waits++;
    }

    assertThat(movedAtMillis).isEmpty();
  }

  @Test
  void aThreadThatNeverCatchesUpMovesSoonAndThenLessOften() {
    work(2_000);

    assertThat(movedAtMillis).containsExactly(40L, 80L, 160L, 320L, 640L, 1_280L, 1_920L);
  }

  @Test
  void onceItHasCaughtUpItIsQuickToMoveAgain() {
    work(1_900);
    movedAtMillis.clear();

    waits++;
    work(50);

    assertThat(movedAtMillis).containsExactly(1_940L);
  }

  private void work(int millis) {
    for (int i = 0; i < millis; i++) {
      migration.moveIfBehind(TimeUnit.MILLISECONDS.toNanos(++nowMillis));
    }
  }

  /** A move includes a short sleep, which must not be taken for catching up. */
  private void move() {
    movedAtMillis.add(nowMillis);
    waits++;
  }
}
