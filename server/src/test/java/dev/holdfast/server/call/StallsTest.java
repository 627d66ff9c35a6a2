package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private boolean hasCalls = true;
  private final Stalls stalls =
      new Stalls(thread.eventLoop(), Stalls.LIMIT, () -> hasCalls, () -> {});

  @BeforeEach
  void beginToWatch() {
    thread.freezeTime();
    assertThat(stalls.count()).isZero();
  }

  @Test
  void aPauseOf300MillisecondsCountsButShorterOnesDoNotAddUp() {
    runAfter(299);
    runAfter(299);
    assertThat(stalls.count()).isZero();

    runAfter(300);
    assertThat(stalls.count()).isOne();
  }

  @Test
  void aStallCountsBeforeItsLateBeatHasRunAndNotAgainAfterwards() {
    thread.advanceTimeBy(300, MILLISECONDS);
    assertThat(stalls.count()).isOne();

    runAfter(0);
    assertThat(stalls.count()).isOne();
  }

  @Test
  void aThreadWithNoCallsIsNotWokenAndItsRestIsNoStall() {
    hasCalls = false;
    runAfter(20);
    assertThat(thread.runScheduledPendingTasks()).as("the next task's time").isEqualTo(-1);

    runAfter(60_000);
    assertThat(stalls.count()).isZero();
  }

  private void runAfter(long millis) {
    thread.advanceTimeBy(millis, MILLISECONDS);
    thread.runPendingTasks();
  }
}
