package dev.holdfast.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http2UnderstudyTest {
  private static final String SETTINGS = "000000040000000000";
  private static final String PING = "0000080600000000000102030405060708";

  @ParameterizedTest
  @ValueSource(strings = {PING, SETTINGS})
  void aStrangerWhoAsksForAcknowledgementsAndTakesNoneIsClosed(String frame) {
    var neverDrains =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    var channel =
        new EmbeddedChannel(neverDrains, Http2StubService.handler((_, _, _) -> {}, new Password()));
    channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());

    channel.writeInbound(
        Unpooled.wrappedBuffer(HexFormat.of().parseHex(SETTINGS + frame.repeat(100))));
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
  }
}
