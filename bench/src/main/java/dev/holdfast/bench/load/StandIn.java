package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.wire.Body;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Gives buyers who rehearse every kind of answer that a cluster would, failures and stalls
 * included, so that none of those makes them compile again. Its answers look right one by one, but
 * form no history. One thread uses it.
 */
@ChannelHandler.Sharable
final class StandIn extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int KEPT_ANSWERS = 256;
  private static final int ROWS_MAX = 200;

  /** Long enough for requests to queue for connections, and for some to time out there. */
  private static final long STALL_NANOS = 300_000_000;

  private record Answer(HttpResponseStatus status, String fields) {}

  private final int seats;
  private final LinkedHashMap<String, Answer> answersByKey = new LinkedHashMap<>();
  private long version;

  StandIn(int seats) {
    this.seats = seats;
  }

  void serve(Channel channel) {
    channel.pipeline().addLast(new HttpRequestDecoder(), new HttpObjectAggregator(1024), this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (++version % 20_011 == 0) LockSupport.parkNanos(STALL_NANOS);
    if (version % 4999 == 0) return;
    if (version % 1009 == 0) {
      context.close();
      return;
    }
    var key = request.headers().get("idempotency-key");
    Answer answer;
    if (version % 101 == 0) {
      answer = new Answer(HttpResponseStatus.valueOf(version % 2 == 0 ? 429 : 503), "");
    } else if (key == null) {
      answer = answer(request);
    } else {
      answer = answersByKey.computeIfAbsent(key, _ -> answer(request));
      if (answersByKey.size() > KEPT_ANSWERS) answersByKey.pollFirstEntry();
    }
    var body = "{" + answer.fields() + "}";
    var head =
        "HTTP/1.1 " + answer.status() + "\r\ncontent-type: application/json\r\ncontent-length: ";
    context.writeAndFlush(
        Unpooled.copiedBuffer(head + body.length() + "\r\n\r\n" + body, US_ASCII));
  }

  private Answer answer(FullHttpRequest request) {
    var path = request.uri().split("/");
    if (request.method().equals(HttpMethod.POST))
      return hold(ByteBufUtil.getBytes(request.content()));
    if (path[1].equals("accounts")) {
      var ticket =
          "{\"show\":\"" + path[2].replaceFirst("a\\d+$", "0") + "\",\"hold\":\"h1\",\"paidAt\":7}";
      return new Answer(
          HttpResponseStatus.OK, list("tickets", ticket, Math.floorMod(path[2].hashCode(), 20)));
    }
    String fields;
    if (path.length < 4) {
      fields = "\"seats\":" + seats + ",\"free\":1,\"held\":2,\"sold\":3";
    } else if (path.length == 4) {
      int limit = Integer.parseInt(path[3].substring(path[3].lastIndexOf('=') + 1));
      var record = "{" + record("b64." + Block.of(1, 2) + ".7") + ",\"version\":" + version + "}";
      fields = list("holds", record, version % 8 == 0 ? 0 : Math.min(limit, ROWS_MAX));
    } else if (path[3].equals("seats")) {
      fields =
          version % 2 == 0
              ? "\"state\":\"free\",\"hold\":null"
              : "\"state\":\"sold\",\"hold\":\"h\"";
    } else {
      fields = record(path[4]);
    }
    return withVersion(HttpResponseStatus.OK, fields);
  }

  /** The stand-in remembers no hold: the id says all that a read of it needs. */
  private Answer hold(byte[] request) {
    if (version % 3 == 0) {
      return withVersion(
          HttpResponseStatus.CONFLICT,
          "\"title\":\"Taken\",\"status\":409,\"code\":\"seat_taken\"");
    }
    var hold = Body.parse(request, request.length);
    var id = hold.buyer + "." + hold.seats + "." + version;
    return withVersion(HttpResponseStatus.CREATED, "\"hold\":\"" + id + "\"," + seats(hold.seats));
  }

  private Answer withVersion(HttpResponseStatus status, String fields) {
    return new Answer(status, fields + ",\"version\":" + version);
  }

  private static String record(String id) {
    var parts = id.split("\\.");
    return "\"hold\":\"%s\",\"buyer\":\"%s\",%s,\"state\":\"released\",\"paidAt\":null,\"endedAt\":1,\"heldAt\":%s"
        .formatted(id, parts[0], seats(Long.parseLong(parts[1])), parts[2]);
  }

  private static String list(String name, String element, int count) {
    return "\"" + name + "\":" + Collections.nCopies(count, element);
  }

  private static String seats(long block) {
    return "\"seats\":" + IntStream.range(Block.first(block), Block.end(block)).boxed().toList();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
