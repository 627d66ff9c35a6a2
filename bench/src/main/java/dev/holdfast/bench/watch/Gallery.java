package dev.holdfast.bench.watch;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.wire.Dozing;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Scheduler;
import dev.holdfast.bench.wire.SeatMap;
import dev.holdfast.bench.wire.Trust;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The watchers of one thread. */
final class Gallery {
  private static final int JOINING_MAX = 32;

  /** The largest buffer that Netty's pool keeps for each thread. */
  private static final int READ_BYTES = 32 * 1024;

  /** A slow reader takes one buffer a second, and its kernel keeps little more for it. */
  private static final int SLOW_WINDOW_BYTES = 2 * READ_BYTES;

  private static final int TICKS_PER_SECOND = 50;

  private final Setup setup;
  private final Loop loop;
  private final int process;
  private final Bootstrap bootstrap;
  private final ArrivalLog arrivals;
  private final List<Watcher> watchers = new ArrayList<>();
  private final List<Watcher> slowReaders = new ArrayList<>();
  private boolean throttled;
  private int ticks;
  private int started;
  private long messages;
  private long wholeMaps;
  private long bytes;

  Gallery(Setup setup, int process) {
    this.setup = setup;
    this.loop = new Loop("watchers", setup.plan(), () -> new Dozing(Duration.ofMillis(2), 1000));
    loop.thread().execute(Fatal.guard(Scheduler::standBack));
    this.process = process;
    this.bootstrap =
        loop.client()
            .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES));
    keepAlive(bootstrap);
    this.arrivals = new ArrivalLog(loop.recorder());
  }

  /**
   * A watcher sends nothing, so only TCP's own probes can tell it that its host is gone. They are
   * answered by the kernel: a node that is running and does not push is still found out.
   */
  private static void keepAlive(Bootstrap bootstrap) {
    bootstrap.option(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      bootstrap
          .option(EpollChannelOption.TCP_KEEPIDLE, 5)
          .option(EpollChannelOption.TCP_KEEPINTVL, 1)
          .option(EpollChannelOption.TCP_KEEPCNT, 3)
          // No probe is sent while a handshake is unacknowledged.
          .option(EpollChannelOption.TCP_USER_TIMEOUT, 8_000);
    }
  }

  Setup setup() {
    return setup;
  }

  Loop loop() {
    return loop;
  }

  void add(int number, boolean decodesAll, boolean slow) {
    var node = setup.nodes().get(number % setup.nodes().size());
    var map = decodesAll ? new SeatMap(setup.plan().hot().seats()) : null;
    watchers.add(new Watcher(this, number, node, new View(map), slow));
    if (slow) slowReaders.add(watchers.getLast());
  }

  /** Connects the watchers, a few at a time. */
  void open() {
    for (int i = 0; i < JOINING_MAX; i++) loop.thread().execute(Fatal.guard(this::startNext));
  }

  /** Begins all that the watchers do during the load beside reading. */
  void run(Dates dates, long seed) {
    var turnover = new Turnover(setup, dates, loop.recorder(), watchers, seed);
    throttle(true);
    loop.thread()
        .scheduleAtFixedRate(
            Fatal.guard(() -> tick(turnover)), 0, 1000 / TICKS_PER_SECOND, TimeUnit.MILLISECONDS);
  }

  /** Whether slow readers read slowly. They catch up once the load is over. */
  void throttle(boolean slowly) {
    loop.thread()
        .execute(() -> {
          throttled = slowly;
          slowReaders.forEach(watcher -> watcher.throttle(slowly));
        });
  }

  private void tick(Turnover turnover) {
    turnover.advanceTo(setup.clock().micros());
    if (!throttled) return;
    for (int i = ticks++ % TICKS_PER_SECOND; i < slowReaders.size(); i += TICKS_PER_SECOND) {
      slowReaders.get(i).sip();
    }
  }

  private void startNext() {
    if (started < watchers.size()) watchers.get(started++).start(this::startNext);
  }

  /** On Linux each process has a loopback address of its own, and so its own range of ports. */
  ChannelFuture connect(URI node, ChannelHandler handler, boolean slow) {
    var remote = new InetSocketAddress(node.getHost(), node.getPort());
    var client = bootstrap.clone().handler(Trust.protect(node, handler));
    if (slow) {
      client
          .option(ChannelOption.SO_RCVBUF, SLOW_WINDOW_BYTES)
          .option(ChannelOption.AUTO_READ, !throttled);
    }
    if (!Epoll.isAvailable() || !node.getHost().startsWith("127.")) return client.connect(remote);
    return client
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .connect(remote, new InetSocketAddress("127.0.1." + (1 + process % 254), 0));
  }

  void received(int count) {
    bytes += count;
  }

  /** A slow reader's lag is of its own making, so it is not timed. */
  void delivered(Watcher watcher, long from, boolean wholeMap) {
    messages++;
    if (from < 0) return;
    if (wholeMap) wholeMaps++;
    if (watcher.version() > from && !watcher.isSlow()) {
      arrivals.add(watcher.show(), from, watcher.version(), setup.clock().micros());
    }
  }

  long countBehind(Map<Integer, Long> versions) {
    return loop.ask(() ->
        watchers.stream()
            .filter(watcher ->
                watcher.version() < versions.getOrDefault(watcher.show(), Long.MAX_VALUE))
            .count());
  }

  /**
   * Writes down the totals, and every watcher that is not at its show's last version, if that is
   * known.
   */
  void finish(Map<Integer, Long> lastVersions) {
    loop.thread()
        .execute(() -> {
          arrivals.flush();
          for (var watcher : watchers) {
            Long last = lastVersions.get(watcher.show());
            if (last == null) watcher.wrong("it ended on a date that is no longer on sale");
            else if (last != 0 && watcher.version() != last)
              watcher.wrong("it ended at version " + watcher.version() + ", not " + last);
          }
          var findings = loop.recorder().findings();
          findings.count("watchers", watchers.size());
          findings.count("watchers' messages", messages);
          findings.count("watchers' whole maps after the first", wholeMaps);
          findings.count("watchers' bytes", bytes);
        });
  }
}
