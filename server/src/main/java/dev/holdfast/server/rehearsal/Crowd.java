package dev.holdfast.server.rehearsal;

import dev.holdfast.api.Rehearsal;
import dev.holdfast.sandbox.TurnThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clients of a rehearsal: threads that pay visit after visit to the throw-away nodes. */
public final class Crowd implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Crowd.class);
  private static final int CLIENTS = 96;
  private static final int REQUESTS_PER_SECOND_MAX = 30_000;
  private static final int REQUESTS_PER_BUSY_ID = 3_000;
  private static final int MOVE_ON_ONE_IN = 6;
  private static final int ID_PADDING_MAX = 32;
  private static final long PAUSE_NANOS_MAX =
      2 * Duration.ofSeconds(CLIENTS).toNanos() / REQUESTS_PER_SECOND_MAX;
  private static final long NANOS_AFTER_FAILURE = Duration.ofMillis(10).toNanos();

  private final Rehearsal script;
  private final SocketFactory sockets;
  private final Password password;
  private final List<TurnThread> clients = new ArrayList<>();
  private final Set<Visit> visits = ConcurrentHashMap.newKeySet();
  private final int firstId = ThreadLocalRandom.current().nextInt(1000);
  private final AtomicLong answered = new AtomicLong();
  private final AtomicBoolean warned = new AtomicBoolean();
  private volatile List<InetSocketAddress> nodes;
  private volatile boolean closed;

  /** The clients start at once. */
  public Crowd(
      Rehearsal script, List<InetSocketAddress> nodes, SocketFactory sockets, Password password) {
    this.password = password;
    this.script = script;
    this.sockets = sockets;
    this.nodes = nodes;
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(new TurnThread(this::keepVisiting, "rehearsal"));
    }
    clients.forEach(Thread::start);
  }

  /** Sends later visits to these nodes only. */
  public void moveTo(List<InetSocketAddress> remaining) {
    nodes = remaining;
  }

  /** How many requests got an answer from a handler. */
  public long answered() {
    return answered.get();
  }

  /** Each client ends at its next request, or when its node stops. */
  @Override
  public void close() {
    closed = true;
  }

  /**
   * Once closed, returns whether all visits end in time. It hangs up on them first, since a node
   * that has halted may never close a connection that it was just accepting.
   */
  public boolean awaitVisits(long deadlineNanos) throws InterruptedException, IOException {
    for (Visit visit : visits) {
      visit.close();
    }
    for (Thread client : clients) {
      if (!client.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        return false;
      }
    }
    return true;
  }

  /** Stops the visits that have not ended. That costs a reload of the application. */
  public void dismissVisits() {
    clients.stream().filter(Thread::isAlive).forEach(TurnThread::dismiss);
  }

  Password password() {
    return password;
  }

  InetSocketAddress anyNode() {
    List<InetSocketAddress> open = nodes;
    return open.get(ThreadLocalRandom.current().nextInt(open.size()));
  }

  /**
   * Most visits keep to the first, so that it grows large. Ids differ in length, since they are
   * part of every key, and buffers for keys must grow.
   */
  String busyId() {
    boolean movesOn = ThreadLocalRandom.current().nextInt(MOVE_ON_ONE_IN) == 0;
    long serial = firstId + (movesOn ? answered.get() / REQUESTS_PER_BUSY_ID : 0);
    return "busy-" + "0".repeat((int) (serial * 13 % ID_PADDING_MAX)) + serial;
  }

  /** More requests would only take cores from the compiler. */
  void awaitTurn() throws IOException {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(PAUSE_NANOS_MAX));
    if (closed) {
      throw new IOException("the rehearsal is over");
    }
  }

  void onResponse(Rehearsal.Response response) {
    if (response.status() < 429) {
      answered.incrementAndGet();
    }
  }

  private void keepVisiting() {
    while (!closed) {
      try (var visit = new Visit(this, sockets)) {
        visits.add(visit);
        try {
          script.visit(visit);
        } finally {
          visits.remove(visit);
        }
      } catch (IOException | UncheckedIOException nodeStopped) {
        LockSupport.parkNanos(NANOS_AFTER_FAILURE);
      } catch (RuntimeException | Error failure) {
        if (warned.compareAndSet(false, true)) {
          log.warn("A visit of the application's rehearsal threw", failure);
        }
        LockSupport.parkNanos(NANOS_AFTER_FAILURE);
      }
    }
  }
}
