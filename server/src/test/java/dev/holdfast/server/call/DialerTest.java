package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.call.Provider.Wire;
import dev.holdfast.server.loop.Transport;
import io.netty.channel.ChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DialerTest {
  /** How much a kernel buffers is not a test's to choose, so this asks what a look would read. */
  @Test
  void oneLookAtAConnectionMayReadAWholeWindowOfAnswers(@TempDir Path folder) throws Exception {
    EventLoopGroup group = Transport.group("dialer", 1);
    try (var provider = new Provider(Wire.HTTP_2, Certificate.forHost(Provider.HOST, folder))) {
      EventLoop thread = group.next();
      var endpoint = CallEndpoint.of(provider.destination().url());
      var dialer =
          new Dialer(
              endpoint,
              Duration.ofMinutes(1),
              thread,
              new Stalls(thread, () -> false),
              Caller.LOOPBACK,
              new OutsideTls(null));

      ChannelConfig config =
          thread.submit(() -> dialer.dial(_ -> {})).get().get().channel().config();

      MaxMessagesRecvByteBufAllocator reads = config.getRecvByteBufAllocator();
      assertThat(reads.maxMessagesPerRead() * (64L << 10)).isGreaterThan(16 << 20);
    } finally {
      group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
  }
}
