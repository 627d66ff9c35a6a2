package dev.holdfast.server.feed;

import dev.holdfast.runtime.serving.feed.Source;
import dev.holdfast.server.loop.*;
import dev.holdfast.server.metrics.Outcomes;
import dev.holdfast.server.turn.FeedTimeLimit;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;

/** Relay THREADS WATCHERS FEEDS: one node's pushers, fed as by a sale or a tour. Prints cores. */
public final class Relay {
  interface Join { void accept(int number) throws Exception; }

  public static void main(String[] args) throws Exception {
    int threads = Integer.parseInt(args[0]), watchers = Integer.parseInt(args[1]), feeds = Integer.parseInt(args[2]);
    // A crowd's interval, slow readers and newcomers, without most of its sockets.
    boolean crowd = Boolean.getBoolean("crowd");
    var slow = new ArrayList<SocketChannel>();
    var limit = new FeedTimeLimit(() -> {}, new Outcomes());
    var sources = new ArrayList<Source>();
    for (int i = 0; i < feeds; i++) sources.add(new Source(i, Math.min(40_000, 70_000 / (i + 1)), limit));
    var limits = new FeedLimits(1 << 20, threads, Duration.ofMillis(500), 32 << 20, Duration.ofMinutes(5), Duration.ofSeconds(10), Duration.ofSeconds(20));
    var taken = new AtomicInteger(crowd ? 30_000 : watchers);
    var counters = new Watchers.Counters();
    var pushers = new ArrayList<Pusher>();
    for (int i = 0; i < threads; i++) {
      var make = Pusher.class.getDeclaredConstructors()[0];
      Object[] all = {new Loop("feed"), limits, counters, taken, (java.util.function.BooleanSupplier) () -> Boolean.getBoolean("short")};
      pushers.add((Pusher) make.newInstance(Arrays.copyOf(all, make.getParameterCount())));
    }
    var server = Socket.newSocketStream();
    server.bind(new InetSocketAddress("127.0.0.1", 0));
    server.listen(100);
    var selector = Selector.open();
    Join join = i -> {
      var client = SocketChannel.open();
      boolean isSlow = crowd && i < Integer.getInteger("slow", 50);
      if (isSlow) client.setOption(java.net.StandardSocketOptions.SO_RCVBUF, 16 << 10);
      client.connect(new InetSocketAddress("127.0.0.1", server.localAddress().getPort()));
      client.configureBlocking(false);
      if (isSlow) slow.add(client); else client.register(selector, SelectionKey.OP_READ);
      Source source = sources.get(i / threads % feeds);
      pushers.get(i % threads).adopt(new EpollSocketChannel(server.accept(new byte[26])), new Handshake("", false, false, false, null), it -> it.admitted(source.watch()));
    };
    for (int i = 0; i < watchers; i++) join.accept(i);
    var sip = ByteBuffer.allocateDirect(3200);
    Thread.ofPlatform().name("reader").daemon().start(() -> {
      var buffer = ByteBuffer.allocateDirect(1 << 20);
      try {
        while (true) {
          Thread.sleep(2);
          selector.selectNow(key -> {
            try { ((SocketChannel) key.channel()).read(buffer.clear()); } catch (Exception e) { throw new Error(e); }
          });
        }
      } catch (Exception e) { throw new Error(e); }
    });
    long start = System.nanoTime(), messages = 0;
    Map<String, Long> before = Map.of();
    for (int tick = 0; tick < 2500; tick++) {
      java.util.concurrent.locks.LockSupport.parkNanos(start + tick * 10_000_000L - System.nanoTime());
      sources.forEach(Source::push);
      if (crowd && !Boolean.getBoolean("still") && tick % 5 == 0) join.accept(watchers + tick / 5);
      for (int i = tick % 10; i < slow.size(); i += 10) slow.get(i).read(sip.clear());
      if (tick == 1000) { before = nanos(); messages = counters.messages().sum(); }
    }
    for (var it : nanos().entrySet()) {
      double cores = (it.getValue() - before.getOrDefault(it.getKey(), 0L)) / 15e9;
      if (cores > .001) System.out.printf("%s %.3f; ", it.getKey(), cores);
    }
    System.out.printf("%d messages/s%n", (counters.messages().sum() - messages) / 15);
    System.exit(0);
  }

  private static Map<String, Long> nanos() throws Exception {
    var all = new TreeMap<String, Long>();
    try (var tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        try {
          all.merge(Files.readString(task.resolve("comm")).strip().replaceAll("[-#]?\\d+", ""), Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]), Long::sum);
        } catch (java.io.IOException ended) { }
      }
    }
    return all;
  }
}
