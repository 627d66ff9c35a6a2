package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.holdfast.server.call.Provider.Wire;
import dev.holdfast.server.loop.Transport;
import io.netty.channel.ChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.DefaultPromise;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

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

  @Test
  void aLookUpThatOutlastsItsNodeLogsNoError() throws Exception {
    var logged = new ListAppender<ILoggingEvent>();
    var logger = (Logger) LoggerFactory.getLogger(DefaultPromise.class.getName());
    logged.start();
    logger.addAppender(logged);
    EventLoopGroup group = Transport.group("dialer", 1);
    EventLoop thread = group.next();
    var asker = new CompletableFuture<Thread>();
    var dialer =
        new Dialer(
            CallEndpoint.of(URI.create("http://service.test")),
            Duration.ofMinutes(1),
            thread,
            new Stalls(thread, () -> false),
            host -> {
              asker.complete(Thread.currentThread());
              group.terminationFuture().awaitUninterruptibly();
              return Caller.LOOPBACK.resolve(host);
            },
            new OutsideTls(null));
    thread.submit(() -> dialer.findAddresses(_ -> {})).get();

    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    asker.get().join();

    logger.detachAppender(logged);
    assertThat(logged.list).isEmpty();
  }
}
