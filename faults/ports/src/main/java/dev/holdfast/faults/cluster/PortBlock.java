package dev.holdfast.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A hundred free ports, below those that the system hands out itself. Listening on the last of them
 * keeps other runs out, even while this run's nodes are down.
 */
public final class PortBlock implements AutoCloseable {
  private static final int SIZE = 100;
  private static final int FIRST = 17_000;
  private static final int END = 32_700;

  private final int base;
  private final ServerSocket claim;

  private PortBlock(int base, ServerSocket claim) {
    this.base = base;
    this.claim = claim;
  }

  public static PortBlock reserve() {
    for (int base = FIRST; base < END; base += SIZE) {
      Optional<ServerSocket> claim = listen(base + SIZE - 1);
      if (claim.isPresent()) {
        var block = new PortBlock(base, claim.get());
        if (IntStream.range(base, base + SIZE - 1).allMatch(PortBlock::isFree)) {
          return block;
        }
        block.close();
      }
    }
    throw new IllegalStateException("found no " + SIZE + " free ports from " + FIRST + " up");
  }

  /** Returns the first port, from which a cluster counts upward. */
  public int base() {
    return base;
  }

  /** Returns a port from the far end of the block, which a cluster will not reach. */
  public int spare() {
    return base + SIZE - 2;
  }

  @Override
  public void close() {
    close(claim);
  }

  public static boolean isFree(int port) {
    Optional<ServerSocket> socket = listen(port);
    socket.ifPresent(PortBlock::close);
    return socket.isPresent();
  }

  private static Optional<ServerSocket> listen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException taken) {
      return Optional.empty();
    }
  }

  private static void close(ServerSocket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
