package dev.holdfast.coordinator.ensemble;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket.UnifiedSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the TLS handshakes of one port, so that only members are served there. ZooKeeper itself
 * would let a stranger hold a thread for as long as bytes keep dripping. Any thread may use it.
 */
final class Handshakes {
  static final int UNDER_WAY_MAX = 256;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(Handshakes.class);

  private final Acquaintances known;
  private final UnderWay<FutureTask<Void>> underWay;

  Handshakes(Acquaintances known) {
    this.known = known;
    underWay = new UnderWay<>(UNDER_WAY_MAX, known, it -> it.cancel(true));
  }

  /**
   * Returns at once. {@code onMember} runs on another thread, and otherwise the socket is closed.
   */
  void begin(Socket accepted, Consumer<Socket> onMember) {
    var handshake =
        new FutureTask<Void>(() -> {
          var tls =
              accepted instanceof UnifiedSocket lazy ? lazy.getSslSocket() : (SSLSocket) accepted;
          tls.startHandshake();
          // That also returns if the other side cancels, and then this throws.
          tls.getSession().getPeerCertificates();
          return null;
        });
    underWay.enter(handshake, accepted.getInetAddress());
    Thread.startVirtualThread(() -> {
      if (succeeds(handshake)) {
        known.add(accepted.getInetAddress());
        onMember.accept(accepted);
      } else {
        close(accepted);
      }
    });
  }

  static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("A socket did not close in good order", e);
    }
  }

  /**
   * Closing a TLS socket may wait for its reader, but interrupting a virtual thread ends a read.
   */
  private boolean succeeds(FutureTask<Void> handshake) {
    Thread.startVirtualThread(handshake);
    try {
      handshake.get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      LOG.warn("Refused a connection that is not a member's: {}", e.getMessage());
      return false;
    } catch (TimeoutException | CancellationException | InterruptedException _) {
      handshake.cancel(true);
      return false;
    } finally {
      underWay.leave(handshake);
    }
  }
}
