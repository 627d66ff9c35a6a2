package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.ShowNames;
import io.netty.buffer.ByteBuf;

/** Writes calls as HTTP/1.1, reusing its own buffers. */
final class RequestWriter {
  private final ShowNames names;
  private final StringBuilder head = new StringBuilder();
  private final StringBuilder body = new StringBuilder();
  private final byte[] bytes = new byte[1024];

  RequestWriter(ShowNames names) {
    this.names = names;
  }

  void write(Call call, String host, ByteBuf out) {
    head.setLength(0);
    body.setLength(0);
    int show = call.request.show();
    long keySeed = -1;
    switch (call.request) {
      case Request.Create create -> {
        begin("PUT", show);
        body.append("{\"seats\":").append(create.seats());
        body.append(",\"holdMillis\":").append(create.holdMillis()).append('}');
      }
      case Request.Hold hold -> {
        begin("POST", show).append("/holds");
        Buyer.appendName(body.append("{\"buyer\":\""), show, hold.buyer()).append("\",\"seats\":[");
        for (int seat = Block.first(hold.seats()); seat < Block.end(hold.seats()); seat++) {
          body.append(seat).append(seat + 1 < Block.end(hold.seats()) ? ',' : ']');
        }
        if (hold.account() != Accounts.NONE) {
          body.append(",\"account\":\"").append(names.ofAccount(hold.account())).append('"');
        }
        body.append('}');
        keySeed = hold.buyer() << 1;
      }
      case Request.Release release -> {
        begin("DELETE", show).append("/holds/").append(release.grant().hold());
        keySeed = release.grant().buyer() << 1 | 1;
      }
      case Request.ReadHold read ->
          begin("GET", show).append("/holds/").append(read.grant().hold());
      case Request.ReadSeat read -> begin("GET", show).append("/seats/").append(read.seat());
      case Request.ReadCounts _ -> begin("GET", show);
      case Request.ReadPage page ->
          begin("GET", show)
              .append("/holds?after=")
              .append(page.after())
              .append("&limit=")
              .append(page.limit());
      case Request.ReadAccount read ->
          head.append("GET /accounts/").append(names.ofAccount(read.account()));
    }
    head.append(" HTTP/1.1\r\nHost: ").append(host);
    if (keySeed >= 0) appendKey(show, keySeed);
    if (!body.isEmpty()) {
      head.append("\r\nContent-Type: application/json\r\nContent-Length: ").append(body.length());
    }
    head.append("\r\n\r\n").append(body);
    for (int i = 0; i < head.length(); i++) bytes[i] = (byte) head.charAt(i);
    out.writeBytes(bytes, 0, head.length());
  }

  private StringBuilder begin(String method, int show) {
    return head.append(method).append(" /shows/").append(names.prefix()).append(show);
  }

  /** As long and as disorderly as a UUID, because keys in order would flatter a store. */
  private void appendKey(int show, long seed) {
    head.append("\r\nIdempotency-Key: ");
    long half = Hashes.mix(seed + 1);
    appendHex(half);
    appendHex(Hashes.mix(half + show));
  }

  private void appendHex(long value) {
    for (int shift = 60; shift >= 0; shift -= 4) {
      head.append("0123456789abcdef".charAt((int) (value >>> shift) & 15));
    }
  }
}
