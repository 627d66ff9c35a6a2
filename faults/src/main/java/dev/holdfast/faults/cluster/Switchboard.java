package dev.holdfast.faults.cluster;

import dev.holdfast.faults.Time;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/**
 * Carries every connection between a cluster's processes, and spoils them on demand, each direction
 * by itself. Faults look as they do through TCP: what is cut off is not lost, but arrives when the
 * partition heals, long after it was true.
 */
public final class Switchboard implements AutoCloseable {
  /** What can be wrong with a link. */
  public enum Trouble {
    /** Nothing passes, not even the news that the other end has closed. */
    CUT,
    /** Everything is late, by an uneven amount. */
    DELAY,
    /** Some bytes wait for a retransmission, and now and then a connection breaks in mid-frame. */
    LOSS
  }

  private record Rule(Trouble trouble, BiPredicate<Member, Member> links) {}

  private static final int FIRST_CALLER = 100;
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);

  private final ServerSocket server;
  private final IntFunction<Member> byId;
  private final IntFunction<Member> byPort;
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  Switchboard(IntFunction<Member> byId, IntFunction<Member> byPort) throws IOException {
    this.byId = byId;
    this.byPort = byPort;
    server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::accept);
  }

  int port() {
    return server.getLocalPort();
  }

  /** Spoils what passes over the links that match (from, to), until the result is run. */
  public Runnable spoil(Trouble trouble, BiPredicate<Member, Member> links) {
    var rule = new Rule(trouble, links);
    rules.add(rule);
    return () -> rules.remove(rule);
  }

  @Override
  public void close() {
    rules.clear();
    hangUp(server);
    sockets.forEach(this::hangUp);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = server.accept();
        Thread.startVirtualThread(() -> connect(caller));
      }
    } catch (IOException e) {
      if (!server.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The shim has put the caller's number, and the port that it wants, in its source address. */
  private void connect(Socket caller) {
    sockets.add(caller);
    byte[] source = caller.getInetAddress().getAddress();
    int port = (source[2] & 0xff) << 8 | (source[3] & 0xff);
    Member from = byId.apply((source[1] & 0xff) - FIRST_CALLER);
    Member to = byPort.apply(port);
    awaitPassage(from, to);
    try {
      var callee = new Socket(InetAddress.getLoopbackAddress(), port);
      sockets.add(callee);
      Thread.startVirtualThread(() -> carry(callee, to, caller, from));
      carry(caller, from, callee, to);
    } catch (IOException refused) {
      awaitPassage(to, from);
      hangUp(caller);
    }
  }

  private void carry(Socket source, Member from, Socket sink, Member to) {
    var random = ThreadLocalRandom.current();
    var bytes = new byte[1 << 17];
    try {
      sink.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(bytes)) >= 0; ) {
        if (has(Trouble.DELAY, from, to)) {
          Time.sleep(Duration.ofMillis(random.nextInt(10, 150)));
        }
        if (has(Trouble.LOSS, from, to) && random.nextInt(20) == 0) {
          Time.sleep(RETRANSMISSION);
          if (random.nextInt(8) == 0) {
            sink.getOutputStream().write(bytes, 0, random.nextInt(count));
            break;
          }
        }
        awaitPassage(from, to);
        sink.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException broken) {
      // Either end may die at any time. The other is told below, as it would be of a close.
    }
    awaitPassage(from, to);
    hangUp(sink);
  }

  private void awaitPassage(Member from, Member to) {
    while (has(Trouble.CUT, from, to)) {
      Time.sleep(Duration.ofMillis(10));
    }
  }

  private boolean has(Trouble trouble, Member from, Member to) {
    for (Rule rule : rules) {
      if (from != to && rule.trouble() == trouble && rule.links().test(from, to)) {
        return true;
      }
    }
    return false;
  }

  private void hangUp(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
