package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Body;
import dev.holdfast.bench.wire.Loop;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Runs the buyers for a moment against an understudy in their own process, so that they are
 * compiled before a run that has no warm-up, while the servers stay cold. Nothing of it is kept.
 */
public final class Rehearsal extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int SECONDS = 2;
  private static final int ROUNDS = 2;

  private final AtomicLong version;

  private Rehearsal(AtomicLong version) {
    this.version = version;
  }

  public static void run(Setup real) throws IOException {
    var whole = real.plan();
    var plan =
        new Plan(
            whole.workload(),
            0,
            SECONDS,
            whole.workers(),
            whole.hot(),
            whole.others(),
            whole.backend());
    var version = new AtomicLong();
    try (var understudy = new Loop("understudy", plan)) {
      var address =
          understudy.listen(
              new InetSocketAddress("127.0.0.1", 0),
              channel ->
                  channel
                      .pipeline()
                      .addLast(
                          new HttpRequestDecoder(),
                          new HttpObjectAggregator(1024),
                          new Rehearsal(version)));
      var nodes = List.of(URI.create("http://127.0.0.1:" + address.getPort()));
      var hasty =
          new ClientSettings(real.client().connections(), 500_000, 500_000, true, List.of());
      // Starting and ending throw compiled code away, so the second round is the one that stays.
      for (int round = 0; round < ROUNDS; round++) {
        var clock = new RunClock(0);
        try (var buyers =
            new Buyers(
                new Setup(plan, hasty, real.names(), nodes, Map.of(), real.worker(), clock))) {
          clock.startAt(clock.sharedNanos());
          buyers.run();
          for (var loop : buyers.loops()) loop.ask(loop.recorder()::takeFindings).encode();
        }
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    long now = version.incrementAndGet();
    var path = request.uri().split("/");
    var status = HttpResponseStatus.OK;
    String fields;
    if (request.method().equals(HttpMethod.POST) && now % 3 == 0) {
      status = HttpResponseStatus.CONFLICT;
      fields = "\"title\":\"Taken\",\"status\":409,\"code\":\"seat_taken\"";
    } else if (request.method().equals(HttpMethod.POST)) {
      status = HttpResponseStatus.CREATED;
      var bytes = ByteBufUtil.getBytes(request.content());
      var hold = Body.parse(bytes, bytes.length);
      fields =
          "\"hold\":\"" + hold.buyer + "." + hold.seats + "." + now + "\"," + seats(hold.seats);
    } else if (path.length < 5) {
      fields = "\"seats\":60000,\"free\":1,\"held\":2,\"sold\":3";
    } else if (path[3].equals("seats")) {
      fields =
          now % 2 == 0 ? "\"state\":\"free\",\"hold\":null" : "\"state\":\"sold\",\"hold\":\"h\"";
    } else {
      var parts = path[4].split("\\."); // The understudy remembers nothing: the id holds it all.
      fields =
          "\"hold\":\""
              + path[4]
              + "\",\"buyer\":\""
              + parts[0]
              + "\","
              + seats(Long.parseLong(parts[1]))
              + ",\"state\":\"released\",\"paidAt\":null,\"endedAt\":1,\"heldAt\":"
              + parts[2];
    }
    var body = "{" + fields + ",\"version\":" + now + "}";
    var response =
        "HTTP/1.1 "
            + status
            + "\r\ncontent-type: application/json\r\ncontent-length: "
            + body.length()
            + "\r\n\r\n"
            + body;
    context.writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII));
  }

  private static String seats(long block) {
    return "\"seats\":" + IntStream.range(Block.first(block), Block.end(block)).boxed().toList();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
