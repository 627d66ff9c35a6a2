package dev.holdfast.bench.watch;

import dev.holdfast.bench.load.Setup;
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

/** The watchers of one thread. */
final class Gallery {
  private static final int JOINING_MAX = 32;

  /** The largest buffer that Netty's pool keeps for each thread. */
  private static final int READ_BYTES = 32 * 1024;

  private final Setup setup;
  private final Loop loop;
  private final int process;
  private final Bootstrap bootstrap;
  private final ArrivalLog arrivals;
  private final List<Watcher> watchers = new ArrayList<>();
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
          .option(EpollChannelOption.TCP_KEEPCNT, 3);
    }
  }

  Setup setup() {
    return setup;
  }

  Loop loop() {
    return loop;
  }

  void add(int number, boolean decodesAll) {
    var node = setup.nodes().get(number % setup.nodes().size());
    var map = decodesAll ? new SeatMap(setup.plan().hot().seats()) : null;
    watchers.add(new Watcher(this, number, node, new View(map)));
  }

  /** Connects the watchers, a few at a time. */
  void open() {
    for (int i = 0; i < JOINING_MAX; i++) loop.thread().execute(Fatal.guard(this::startNext));
  }

  private void startNext() {
    if (started < watchers.size()) watchers.get(started++).start(this::startNext);
  }

  /** On Linux each process has a loopback address of its own, and so its own range of ports. */
  ChannelFuture connect(URI node, ChannelHandler handler) {
    var remote = new InetSocketAddress(node.getHost(), node.getPort());
    var client = bootstrap.clone().handler(Trust.protect(node, handler));
    if (!Epoll.isAvailable() || !node.getHost().startsWith("127.")) return client.connect(remote);
    return client
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .connect(remote, new InetSocketAddress("127.0.1." + (1 + process % 254), 0));
  }

  void received(int count) {
    bytes += count;
  }

  void delivered(long from, long version, boolean wholeMap) {
    messages++;
    if (from < 0) return;
    if (wholeMap) wholeMaps++;
    if (version > from) arrivals.add(from, version, setup.clock().micros());
  }

  long countBehind(long version) {
    return loop.ask(() -> watchers.stream().filter(watcher -> watcher.version() < version).count());
  }

  /** Writes down the totals, and every watcher that is not at the show's last version. */
  void finish(long lastVersion) {
    loop.thread()
        .execute(() -> {
          arrivals.flush();
          for (var watcher : watchers) {
            if (watcher.version() == lastVersion) continue;
            watcher.wrong("it ended at version " + watcher.version() + ", not " + lastVersion);
          }
          var findings = loop.recorder().findings();
          findings.count("watchers", watchers.size());
          findings.count("watchers' messages", messages);
          findings.count("watchers' whole maps after the first", wholeMaps);
          findings.count("watchers' bytes", bytes);
        });
  }
}
