package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DialLimitTest {
  private static final int WANTED = 1000;

  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private final DialLimit limit = new DialLimit(timers::add);

  @Test
  void aServiceThatStaysFullIsDialledOnceInEachInterval() {
    assertThat(dials()).isEqualTo(WANTED);
    for (int interval = 0; interval < 100; interval++) {
      limit.onRejected();
      limit.onRejected();
      assertThat(dials()).isZero();
      assertThat(dialsInNextInterval()).isOne();
    }
  }

  @Test
  void onceItHasRoomAgainDialsGrowUntilTheLimitIsLifted() {
    limit.onRejected();

    assertThat(IntStream.range(0, 6).map(_ -> dialsInNextInterval()))
        .containsExactly(1, 4, 16, 64, 256, WANTED);
    assertThat(timers).isEmpty();
  }

  private int dialsInNextInterval() {
    timers.remove().run();
    return dials();
  }

  private int dials() {
    return (int) IntStream.range(0, WANTED).filter(_ -> limit.tryDial()).count();
  }
}
