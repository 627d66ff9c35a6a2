package dev.holdfast.cli;

import dev.holdfast.coordinator.ensemble.Ensemble;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.StringJoiner;
import picocli.CommandLine.TypeConversionException;

/**
 * Where the coordinator is. It is checked here because Curator takes any text, and would then fail
 * to connect for ever.
 */
record ConnectString(String text, List<InetSocketAddress> members) {
  ConnectString {
    if (members.isEmpty()) {
      throw new IllegalArgumentException("it names no member");
    }
  }

  static ConnectString parse(String text) {
    try {
      return new ConnectString(text, Ensemble.addressesIn(text));
    } catch (IllegalArgumentException _) {
      throw new TypeConversionException(
          "'" + text + "' is not a ZooKeeper connect string, such as zk1:2181,zk2:2181,zk3:2181");
    }
  }

  /** This machine's address on the way to the first member that has an address and a route. */
  String localAddress() throws IOException {
    var failures = new StringJoiner("; ");
    for (InetSocketAddress member : members) {
      // Connecting a datagram socket sends nothing: it only asks the kernel for a route.
      try (var socket = new DatagramSocket()) {
        socket.connect(
            new InetSocketAddress(Ports.resolve(member.getHostString()), member.getPort()));
        return socket.getLocalAddress().getHostAddress();
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    throw new IOException("cannot find a way to any member of the coordinator: " + failures);
  }
}
