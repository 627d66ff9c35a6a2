package dev.holdfast.coordinator.ensemble;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.client.ConnectStringParser;

/**
 * The members of an ensemble, numbered from 1. Each is named by the address where it serves nodes,
 * and uses the next three ports among its fellows.
 */
public record Ensemble(List<InetSocketAddress> members) {
  public static final int PORTS_PER_MEMBER = 4;

  /** A member's ports, in order. */
  enum Port {
    CLIENT,
    QUORUM,
    ELECTION,
    RECOVERY
  }

  public Ensemble {
    checkSize(members.size());
    if (Set.copyOf(members).size() < members.size()) {
      throw new IllegalArgumentException("two members of the coordinator have one address");
    }
    members = List.copyOf(members);
  }

  public static void checkSize(int size) {
    if (size != 1 && size != 3 && size != 5) {
      throw new IllegalArgumentException("a coordinator has 1, 3 or 5 members, not " + size);
    }
  }

  /** An ensemble on this machine, on consecutive ports. */
  public static Ensemble onLoopback(int size, int firstPort) {
    var members = new ArrayList<InetSocketAddress>();
    for (int i = 0; i < size; i++) {
      int port = firstPort + i * PORTS_PER_MEMBER;
      members.add(InetSocketAddress.createUnresolved("127.0.0.1", port));
    }
    return new Ensemble(members);
  }

  public String connectString() {
    return ids().stream().map(id -> authority(id, Port.CLIENT)).collect(Collectors.joining(","));
  }

  List<Integer> ids() {
    return IntStream.rangeClosed(1, members.size()).boxed().toList();
  }

  /** {@code host:port}. */
  String authority(int id, Port port) {
    String host = members.get(id - 1).getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port(id, port);
  }

  InetSocketAddress resolve(int id, Port port) {
    return new InetSocketAddress(members.get(id - 1).getHostString(), port(id, port));
  }

  int port(int id, Port port) {
    return members.get(id - 1).getPort() + port.ordinal();
  }

  /** The members that a ZooKeeper connect string names, unresolved. */
  public static List<InetSocketAddress> addressesIn(String connectString) {
    return new ConnectStringParser(connectString).getServerAddresses();
  }
}
