package dev.holdfast.bench.watch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Tour;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Drain;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Has a few watchers follow a made-up feed in their own process, so that the real ones start out
 * compiled, and their compilers take no cores from the servers' first seconds.
 */
public final class WatchersRehearsal {
  private static final int SECONDS = 2;
  private static final int SEATS = 400_000;
  private static final int WATCHERS = 200;
  private static final int CHANGES_PER_PUSH = 20_000;
  private static final int PUSH_MILLIS = 10;

  private final Set<Channel> channels = new HashSet<>();
  private long version;

  private WatchersRehearsal() {}

  public static void run(Setup real) throws InterruptedException {
    var whole = real.plan();
    var mix = whole.hot().mix();
    var hot = new Plan.Hot(1, SEATS, false, WATCHERS, mix, List.of(), Tour.NONE);
    var plan = new Plan(whole.workload(), 0, SECONDS, 1, hot, Plan.Others.NONE, whole.backend());
    var feed = new WatchersRehearsal();
    try (var relay = new Loop("stand-in", plan)) {
      var address = relay.listen(new InetSocketAddress("127.0.0.1", 0), feed::join);
      relay
          .thread()
          .scheduleWithFixedDelay(Fatal.guard(feed::push), 0, PUSH_MILLIS, TimeUnit.MILLISECONDS);
      var nodes = List.of(URI.create("http://127.0.0.1:" + address.getPort()));
      var clock = new RunClock(0);
      try (var watchers =
          new Watchers(
              new Setup(plan, real.client(), real.names(), nodes, Map.of(), 0, clock), 0)) {
        watchers.connect();
        clock.startAt(clock.sharedNanos());
        watchers.run();
        clock.sleepUntil(SECONDS * RunClock.SECOND_MICROS);
        for (var loop : watchers.loops()) loop.ask(loop.recorder()::takeFindings);
      }
    }
  }

  /** Answers the upgrade without waiting for it, since the watcher's key is always the same. */
  private void join(Channel channel) {
    channel.pipeline().addLast(new Drain());
    channel
        .eventLoop()
        .execute(() -> {
          var head =
              "HTTP/1.1 101 Switching Protocols\r\nsec-websocket-accept: " + WatchConnection.ACCEPT;
          channel.write(Unpooled.copiedBuffer(head + "\r\n\r\n", US_ASCII));
          channel.writeAndFlush(
              frame(varint(Unpooled.buffer().writeByte(1), version).writeZero(SEATS / 4)));
          channels.add(channel);
          channel.closeFuture().addListener(_ -> channels.remove(channel));
        });
  }

  private void push() {
    var message = varint(varint(Unpooled.buffer().writeByte(2), version), ++version);
    int changes = version % 2 == 0 ? CHANGES_PER_PUSH : 10;
    for (int i = 0; i < changes; i++) varint(message, (i % 4 == 0 ? 40 : 1) << 2 | version % 3);
    var frame = frame(message);
    for (var channel : List.copyOf(channels)) {
      channel.writeAndFlush(frame.retainedDuplicate(), channel.voidPromise());
    }
  }

  private static ByteBuf frame(ByteBuf message) {
    var frame = Unpooled.buffer().writeByte(0x82);
    int length = message.readableBytes();
    if (length < 126) frame.writeByte(length);
    else if (length < 65_536) frame.writeByte(126).writeShort(length);
    else frame.writeByte(127).writeLong(length);
    return frame.writeBytes(message);
  }

  private static ByteBuf varint(ByteBuf out, long value) {
    for (; value > 0x7F; value >>>= 7) out.writeByte((int) value | 0x80);
    return out.writeByte((int) value);
  }
}
