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
  private final Transit transit = new Transit(channel.eventLoop().ticker(), pings);

  @BeforeEach
  void lookOnce() {
    channel.freezeTime();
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
    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(440));

    readAfter(10, 100);
    pings.onAcknowledged();

    assertThat(transit.nanos()).isEqualTo(Transit.NANOS_MIN);
    assertThat(pingsSent).isEqualTo(3);
  }

  @Test
  void aServiceThatAnswersNoPingIsTakenForSilentWithinASecond() {
    readAfter(240, 128_000);
    channel.advanceTimeBy(5000, MILLISECONDS);

    assertThat(transit.nanos()).isEqualTo(MILLISECONDS.toNanos(750));
  }

  private void readAfter(long millis, int bytes) {
    channel.advanceTimeBy(millis, MILLISECONDS);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    channel.releaseInbound();
  }
}
