package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.loop.Loop;
import io.netty.channel.socket.SocketChannel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread's share of a server's connections. */
final class HttpThread {
  private static final Logger log = LoggerFactory.getLogger(HttpThread.class);
  static final long TICK_NANOS = Duration.ofMillis(250).toNanos();

  /** How long a stalled client may keep memory for want of which others are being refused. */
  private static final Duration TIMEOUT_UNDER_PRESSURE = Duration.ofSeconds(1);

  /**
   * Closing an idle connection destroys a request that is on its way. A pool turns to its idle
   * connections just as a drain ends its busy ones, so it gets this long to learn of the stop.
   */
  static final Duration DRAIN_NOTICE = Duration.ofSeconds(1);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Loop loop;
  private final HttpLimits limits;
  private final MemoryBudget budget;
  private final Service service;
  private final Connections connections = new Connections();
  private final Queue<HttpConnection> unflushed = new ArrayDeque<>();

  /** Those that pipeline deeply. Each burst reads one, so all together delay others like one. */
  private final SequencedSet<HttpConnection> awaitingTurns = new LinkedHashSet<>();

  private final LoadGauge gauge;
  private final Function<HttpConnection, HttpThread> homes;
  private int burstsSinceReport;
  private long reportedAtNanos = System.nanoTime();
  private long reportedCpuNanos;
  private boolean draining;
  private long drainingSinceNanos;

  HttpThread(
      Loop loop,
      HttpLimits limits,
      MemoryBudget budget,
      Function<Loop, Service> services,
      LoadGauge gauge,
      Function<HttpConnection, HttpThread> homes) {
    this.gauge = gauge;
    this.homes = homes;
    this.loop = loop;
    this.limits = limits;
    this.budget = budget;
    loop.execute(() -> reportedCpuNanos = THREADS.getCurrentThreadCpuTime());
    // Before the service adds a flush of its own: ours can hand it requests that had to wait.
    loop.afterEachBurst(this::flush);
    this.service = services.apply(loop);
    loop.every(TICK_NANOS, this::tick);
  }

  Loop loop() {
    return loop;
  }

  HttpConnection adopt(SocketChannel channel, int serial) {
    var connection = new HttpConnection(this, channel, serial, limits);
    connections.touch(connection);
    connection.open();
    return connection;
  }

  MemoryBudget budget() {
    return budget;
  }

  /** Sends a connection that is at rest to the thread where it now belongs, if that is another. */
  void resettle(HttpConnection connection) {
    HttpThread home = homes.apply(connection);
    if (home != this && (!draining || connection.isHeldBack())) {
      // As a task, since deregistering is one too, and the socket is then seldom read in between.
      loop.execute(() -> {
        if (connections.contains(connection) && connection.isAtRest()) {
          forget(connection);
          connection.detach(() -> home.loop.execute(() -> home.take(connection)));
        }
      });
    }
  }

  void onRefusal() {
    gauge.onRefusal();
  }

  boolean hasTimeToRead() {
    return gauge.hasTimeToRead(loop.burstNanos());
  }

  private void take(HttpConnection connection) {
    connections.touch(connection);
    connection.attach(this);
  }

  void touch(HttpConnection connection) {
    if (connections.contains(connection)) {
      connections.touch(connection);
    }
  }

  /** Closes idle connections while there are too many, and returns whether it closed any. */
  boolean makeRoom() {
    boolean evicted = false;
    while (limits.sockets().excess() > 0 && connections.evictIdlest()) {
      evicted = true;
    }
    return evicted;
  }

  /** Call it between reads, since it may close any connection. */
  void keepWithinBudget() {
    if (budget.isExhausted()) {
      connections.evictHolders(budget);
    }
  }

  void forget(HttpConnection connection) {
    connections.remove(connection);
    awaitingTurns.remove(connection);
  }

  boolean isNextInTurn(HttpConnection connection) {
    return !awaitingTurns.isEmpty() && awaitingTurns.getFirst() == connection;
  }

  void awaitTurn(HttpConnection connection) {
    awaitingTurns.add(connection);
  }

  void serve(Exchange exchange) {
    serve(service, exchange);
  }

  /** A bug that one request meets must not stop the thread, and with it the node. */
  static void serve(Service service, Exchange exchange) {
    try {
      service.serve(exchange);
    } catch (RuntimeException unexpected) {
      // A query may hold a caller's credentials.
      log.error("Failed to serve {} {}", exchange.method(), exchange.path(), unexpected);
      exchange.respond(Problems.NODE_FAILED);
    }
  }

  void flushLater(HttpConnection connection) {
    unflushed.add(connection);
  }

  boolean isDraining() {
    return draining;
  }

  /** Returns for how long a connection may now be idle. */
  long idleNanosMax() {
    return draining && System.nanoTime() - drainingSinceNanos > DRAIN_NOTICE.toNanos()
        ? TICK_NANOS
        : limits.idle().toNanos();
  }

  /** Makes each connection's next request its last. Returns whether all have been seen off. */
  boolean drain() {
    if (!draining) {
      draining = true;
      drainingSinceNanos = System.nanoTime();
    }
    return connections.all().stream().allMatch(HttpConnection::isDone);
  }

  /** Answers every request that is still in hand with 503. */
  void giveUp() {
    connections.all().forEach(HttpConnection::giveUp);
  }

  private void flush() {
    if (!awaitingTurns.isEmpty()) {
      awaitingTurns.removeFirst().takeTurn();
      loop.flushAgainIfFlushing();
    }
    for (HttpConnection next = unflushed.poll(); next != null; next = unflushed.poll()) {
      next.flush();
    }
    keepWithinBudget();
    report();
  }

  private void report() {
    long now = System.nanoTime();
    burstsSinceReport++;
    if (now - reportedAtNanos >= LoadGauge.REPORT_NANOS) {
      long cpu = THREADS.getCurrentThreadCpuTime();
      gauge.report(
          new LoadGauge.Load(
              cpu - reportedCpuNanos, now - reportedAtNanos, burstsSinceReport, budget.isSpent()),
          now);
      reportedAtNanos = now;
      reportedCpuNanos = cpu;
      burstsSinceReport = 0;
    }
  }

  private void tick() {
    boolean pressed = budget.takeRefusals();
    for (HttpConnection connection : connections.all()) {
      boolean hoards = pressed && connection.chargedBytes() > 0;
      connection.tick(TICK_NANOS, hoards ? TIMEOUT_UNDER_PRESSURE : limits.timeout());
    }
    connections.tick();
    makeRoom();
  }
}
