package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransitTest {
  private int pingsSent;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Pings pings = new Pings(() -> pingsSent++);
  private final Stalls stalls = new Stalls(channel.eventLoop(), () -> true);
  private Transit transit;

  @BeforeEach
  void lookOnce() {
    channel.freezeTime();
    transit = new Transit(channel.eventLoop().ticker(), stalls, pings);
    channel.pipeline().addLast(transit);
    readAfter(0, 100);
  }

  @Test
  void aSocketThatHeldLittleNeedsNoPing() {
    readAfter(5000, 10_000);

    assertThat(transit.nanos()).isEqualTo(Transit.NANOS_MIN);
    assertThat(pingsSent).isZero();
  }

  @Test
  void answersMayBeBehindAFullSocketUntilALaterRoundTripBringsLittle() {
    readAfter(240, 128_000);
    pings.onAcknowledged();
    readAfter(200, 128_000);
    pings.onAcknowledged();
    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(750 + 190 + 150));

    readAfter(10, 100);
    pings.onAcknowledged();

    assertThat(transit.nanos()).isEqualTo(Transit.NANOS_MIN);
    assertThat(pingsSent).isEqualTo(3);
  }

  @Test
  void aServiceThatAnswersNoPingIsTakenForSilentWithinASecond() {
    readAfter(240, 128_000);
    listenFor(1000);

    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(750));
  }

  @Test
  void shortStallsThatEachLeaveTheSocketFullDoNotUseUpTheWait() {
    for (int stall = 1; stall <= 8; stall++) {
      readAfter(250, 128_000);
      pings.onAcknowledged();

      assertThat(transit.nanos()).isGreaterThan(MILLISECONDS.toNanos(300 + 250L * stall));
    }
  }

  @Test
  void butTheyDoNotAddUpWhileNewRequestsAreAnswered() {
    for (int stall = 1; stall <= 200; stall++) {
      readAfter(170, 128_000);
      transit.onAnswer(MILLISECONDS.toNanos(200));
      listenFor(200);
    }
    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(750 + 200));

    listenFor(1000);
    assertThat(transit.nanos()).isEqualTo(Transit.NANOS_MAX);
  }

  @Test
  void aStallInTheMiddleOfALookCountsForTheNext() {
    readAfter(4050, 100);
    readAfter(0, 128_000);
    listenFor(4700);

    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(4750));
  }

  @Test
  void aStallThatFilledNothingIsForgotten() {
    readAfter(4000, 100);
    readAfter(0, 100);
    readAfter(0, 128_000);

    assertThat(transit.nanos()).isEqualTo(Transit.NANOS_MAX);
  }

  private void listenFor(long millis) {
    for (long left = millis; left > 0; left -= 20) {
      channel.advanceTimeBy(20, MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  private void readAfter(long millis, int bytes) {
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    channel.releaseInbound();
  }
}
