package dev.holdfast.cli;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;

/** Checks on runs of consecutive ports. */
final class Ports {
  static final String LOOPBACK = "127.0.0.1";
  private static final int PORT_MAX = 65_535;

  private Ports() {}

  static void checkRange(int first, int count) {
    if (first < 1 || first > PORT_MAX - count + 1) {
      throw new IllegalArgumentException(
          "%d ports from %d up do not lie between 1 and %d".formatted(count, first, PORT_MAX));
    }
  }

  static void checkFreeOnLoopback(int first, int count) throws IOException {
    for (int port = first; port < first + count; port++) {
      try (var socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(LOOPBACK, port));
      } catch (BindException e) {
        throw new IOException(
            "cannot use port %d (%s). This cluster needs ports %d to %d: free them, or choose another --base-port"
                .formatted(port, e.getMessage(), first, first + count - 1),
            e);
      }
    }
  }

  static InetSocketAddress onLoopback(int port) {
    return InetSocketAddress.createUnresolved(LOOPBACK, port);
  }

  static InetAddress resolve(String host) throws IOException {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IOException("cannot find the address of " + host, e);
    }
  }
}
