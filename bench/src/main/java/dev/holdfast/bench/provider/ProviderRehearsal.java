package dev.holdfast.bench.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.wire.Drain;
import dev.holdfast.bench.wire.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.HttpToHttp2ConnectionHandlerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Calls a provider of its own for a while, so that the real one starts out compiled. */
public final class ProviderRehearsal {
  private static final int BURSTS = 1500;
  private static final int CALLS_PER_BURST = 20;

  private ProviderRehearsal() {}

  public static void run(Setup setup, ProviderSettings real)
      throws IOException, InterruptedException {
    var hasty =
        new ProviderSettings(
            1000, real.spread(), real.failures(), real.connectionsMax(), List.of());
    try (var provider = new Provider(setup, new InetSocketAddress("127.0.0.1", 0), hasty, null);
        var caller = new Loop("caller", setup.plan())) {
      var http2 =
          new HttpToHttp2ConnectionHandlerBuilder()
              .server(false)
              .frameListener(new Http2FrameAdapter())
              .gracefulShutdownTimeoutMillis(0)
              .build();
      var channels = new ArrayList<Channel>();
      for (var codec : List.<ChannelHandler>of(http2, new HttpClientCodec())) {
        var pipeline = Loop.initializer(channel -> channel.pipeline().addLast(codec, new Drain()));
        channels.add(
            caller.client().handler(pipeline).connect(provider.address()).sync().channel());
      }
      for (int burst = 0; burst < BURSTS; burst++) {
        for (var channel : channels) {
          for (int i = 0; i < CALLS_PER_BURST; i++)
            channel.write(call(setup, burst * CALLS_PER_BURST + i));
          channel.flush();
        }
        Thread.sleep(2);
      }
    }
  }

  private static FullHttpRequest call(Setup setup, int serial) {
    var buyer = Buyer.appendName(new StringBuilder(), 0, Buyer.of(serial, 0, serial % 10 == 0));
    var body =
        "{\"show\":\"%s\",\"hold\":\"h%d\",\"buyer\":\"%s\",\"seats\":[%d,%d],\"version\":%d}"
            .formatted(setup.names().of(0), serial, buyer, serial, serial + 1, serial);
    var path = serial % 7 == 0 ? "/refunds" : "/charges";
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.copiedBuffer(body, US_ASCII));
    request
        .headers()
        .set("host", "provider")
        .set("x-http2-scheme", "http")
        .set("idempotency-key", "key-" + serial)
        .setInt("content-length", body.length());
    return request;
  }
}
