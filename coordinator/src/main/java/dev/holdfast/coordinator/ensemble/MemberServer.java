package dev.holdfast.coordinator.ensemble;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.host.security.Security;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other members' GETs. The JDK's server would count a stranger's handshake against its
 * bound on connections, and refuse the members once strangers had filled that.
 */
final class MemberServer implements AutoCloseable {
  private static final int CONNECTIONS_MAX = 256;
  private static final int HEAD_BYTES_MAX = 4096;
  private static final int IDLE_MILLIS = 15_000;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);
  private static final Logger LOG = LoggerFactory.getLogger(MemberServer.class);

  interface Pages {
    /** Returns null to refuse. */
    byte @Nullable [] get(String path) throws IOException;
  }

  private final ServerSocket listener;
  private final Pages pages;
  private final Handshakes handshakes;
  private final Set<Thread> serving = new HashSet<>();
  private final Thread accepting;

  MemberServer(InetSocketAddress address, Security security, Acquaintances known, Pages pages)
      throws IOException {
    handshakes = new Handshakes(known);
    this.pages = pages;
    listener = security instanceof Security.On on ? forMembers(on) : new ServerSocket();
    try {
      listener.bind(address);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    accepting = Thread.ofPlatform().name("recovery-port").daemon().start(this::listen);
  }

  /** The port is free only once the thread that accepts has let go of it. */
  @Override
  public void close() throws IOException {
    listener.close();
    synchronized (this) {
      serving.forEach(Thread::interrupt);
    }
    try {
      accepting.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static ServerSocket forMembers(Security.On security) throws IOException {
    var listener =
        (SSLServerSocket) security.member().getServerSocketFactory().createServerSocket();
    listener.setEnabledProtocols(new String[] {Security.On.PROTOCOL});
    listener.setNeedClientAuth(true);
    return listener;
  }

  private void listen() {
    while (!listener.isClosed()) {
      try {
        Socket accepted = listener.accept();
        if (listener instanceof SSLServerSocket) {
          handshakes.begin(accepted, this::serve);
        } else {
          Thread.startVirtualThread(() -> serve(accepted));
        }
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.warn("Cannot accept a connection: {}", e.toString());
          LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
        }
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      if (enter()) {
        socket.setSoTimeout(IDLE_MILLIS);
        socket.setTcpNoDelay(true);
        var in = new BufferedInputStream(socket.getInputStream());
        var out = new BufferedOutputStream(socket.getOutputStream());
        for (String path = readPath(in); !listener.isClosed(); path = readPath(in)) {
          reply(out, pages.get(path));
        }
      }
    } catch (IOException e) {
      LOG.debug("A connection to the recovery port has ended", e);
    } finally {
      leave();
    }
  }

  private synchronized boolean enter() {
    return !listener.isClosed()
        && serving.size() < CONNECTIONS_MAX
        && serving.add(Thread.currentThread());
  }

  private synchronized void leave() {
    serving.remove(Thread.currentThread());
  }

  private static String readPath(InputStream in) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0 || head.length() == HEAD_BYTES_MAX) {
        throw new EOFException("no whole request came");
      }
      head.append((char) next);
    }
    String[] words = head.toString().split(" ", 3);
    if (words.length < 3 || !words[0].equals("GET")) {
      throw new IOException("it is no GET");
    }
    return words[1];
  }

  private static void reply(OutputStream out, byte @Nullable [] page) throws IOException {
    byte[] body = page == null ? new byte[0] : page;
    String status = page == null ? "409 Conflict" : "200 OK";
    out.write(
        ("HTTP/1.1 " + status + "\r\nContent-Length: " + body.length + "\r\n\r\n")
            .getBytes(US_ASCII));
    out.write(body);
    out.flush();
  }
}
