package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class VettingTest {
  private static final int NEVER = -1;

  private final MockTicker clock = Ticker.newMockTicker();
  private final EmbeddedChannel thread = EmbeddedChannel.builder().ticker(clock).build();
  private final Vetting vetting = new Vetting(thread.eventLoop());

  @Test
  void connectionsOutwaitASlowDenialForAMinuteAfterAScoutHasMetIt() {
    assertThat(millisWaitedIfClosedAfter(50)).isEqualTo(20);
    assertThat(millisWaitedIfClosedAfter(50)).as("the scout").isEqualTo(120);
    assertThat(millisWaitedIfClosedAfter(NEVER)).isEqualTo(120);

    clock.advanceMillis(59_000);
    assertThat(millisWaitedIfClosedAfter(50)).isEqualTo(120);
    clock.advanceMillis(1_000);
    assertThat(millisWaitedIfClosedAfter(NEVER)).isEqualTo(20);
  }

  @Test
  void aServiceThatHangsUpOnACallDelaysOnlyTheScout() {
    assertThat(millisWaitedIfClosedAfter(300)).isEqualTo(20);
    assertThat(millisWaitedIfClosedAfter(NEVER)).as("the scout").isEqualTo(620);
    assertThat(millisWaitedIfClosedAfter(NEVER)).isEqualTo(20);
  }

  @Test
  void aDenialThatTakesOverASecondIsOutwaitedToo() {
    assertThat(millisWaitedIfClosedAfter(1_100)).isEqualTo(20);
    assertThat(millisWaitedIfClosedAfter(1_100)).as("the known bug").isEqualTo(20);
    Assumptions.abort("known bug: journal/bugs/a-slow-denial-defeated-pacing.md");
  }

  private int millisWaitedIfClosedAfter(int closeMillis) {
    EmbeddedChannel channel = EmbeddedChannel.builder().ticker(clock).build();
    var endpoint = CallEndpoint.of(URI.create("http://pay.test/"));
    var isVetted = new AtomicBoolean();
    vetting.vet(
        new Http1Connection(channel, endpoint, _ -> {}), 0, true, false, () -> isVetted.set(true));
    int waitedMillis = 0;
    for (int millis = 1; !isVetted.get() || millis <= closeMillis; millis++) {
      waitedMillis += isVetted.get() ? 0 : 1;
      clock.advanceMillis(1);
      if (millis == closeMillis) {
        channel.close();
      }
      thread.runScheduledPendingTasks();
    }
    return waitedMillis;
  }
}
