package dev.holdfast.server.link;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP proxy that counts its connections, and can let them die without a word. */
final class Wiretap implements AutoCloseable {
  final AtomicInteger accepted = new AtomicInteger();
  final AtomicInteger open = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicLong bytesLeft = new AtomicLong(Long.MAX_VALUE);
  private volatile int silencedThrough;

  Wiretap(InetSocketAddress target) throws IOException {
    Thread.startVirtualThread(() -> acceptAll(target));
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** The connections made so far carry nothing more, not even their closing. New ones work. */
  void silence() {
    silencedThrough = accepted.get();
  }

  /** It carries about this much more, and then nothing. */
  void silenceAfter(long bytes) {
    bytesLeft.set(bytes);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptAll(InetSocketAddress target) {
    try {
      while (true) {
        Socket near = listener.accept();
        var far = new Socket(target.getAddress(), target.getPort());
        sockets.addAll(List.of(near, far));
        int number = accepted.incrementAndGet();
        open.incrementAndGet();
        Thread.startVirtualThread(() -> copy(far, near, number));
        Thread.startVirtualThread(() -> {
          copy(near, far, number);
          open.decrementAndGet();
        });
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void copy(Socket from, Socket to, int number) {
    byte[] buffer = new byte[8192];
    try {
      for (int size; (size = from.getInputStream().read(buffer)) > 0; ) {
        if (number <= silencedThrough || bytesLeft.getAndAdd(-size) <= 0) {
          return;
        }
        to.getOutputStream().write(buffer, 0, size);
      }
      if (number > silencedThrough) {
        to.shutdownOutput();
      }
    } catch (IOException broken) {
      // Either end may reset its connection.
    }
  }
}
