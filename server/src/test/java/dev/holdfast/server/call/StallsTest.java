package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private boolean hasCalls = true;
  private final Stalls stalls = new Stalls(thread.eventLoop(), () -> hasCalls);

  @BeforeEach
  void beginToWatch() {
    thread.freezeTime();
    assertThat(stalls.totalNanos()).isZero();
  }

  @Test
  void pausesAddUpButForTheirFirst50Milliseconds() {
    runAfter(50);
    runAfter(50);
    assertThat(stalls.totalNanos()).isZero();

    runAfter(250);
    runAfter(250);
    assertThat(stalls.totalNanos()).isEqualTo(MILLISECONDS.toNanos(400));
  }

  @Test
  void aStallCountsBeforeItsLateBeatHasRunAndNotAgainAfterwards() {
    thread.advanceTimeBy(300, MILLISECONDS);
    assertThat(stalls.totalNanos()).isEqualTo(MILLISECONDS.toNanos(250));

    runAfter(0);
    assertThat(stalls.totalNanos()).isEqualTo(MILLISECONDS.toNanos(250));
  }

  @Test
  void aThreadWithNoCallsIsNotWokenAndItsRestIsNoStall() {
    hasCalls = false;
    runAfter(20);
    assertThat(thread.runScheduledPendingTasks()).as("the next task's time").isEqualTo(-1);

    runAfter(60_000);
    assertThat(stalls.totalNanos()).isZero();
  }

  private void runAfter(long millis) {
    thread.advanceTimeBy(millis, MILLISECONDS);
    thread.runPendingTasks();
  }
}
