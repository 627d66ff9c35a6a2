package dev.holdfast.coordinator;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.net.InetSocketAddress;
import java.util.List;

/** Where others reach a node. They are read back unresolved, since a name's address may change. */
public record Addresses(InetSocketAddress peer, InetSocketAddress http, InetSocketAddress admin) {
  private static final InetSocketAddress NOWHERE = InetSocketAddress.createUnresolved("", 0);

  /** Those of a node that was lost before the coordinator was rebuilt. */
  static final Addresses UNKNOWN = new Addresses(NOWHERE, NOWHERE, NOWHERE);

  /** Whether peers would reach both at one place, resolved or not. */
  boolean isSameAs(Addresses other) {
    return peerText().equals(other.peerText());
  }

  String peerText() {
    return peer.getHostString() + ":" + peer.getPort();
  }

  static Addresses read(Decoder in) {
    return new Addresses(readOne(in), readOne(in), readOne(in));
  }

  void write(Encoder out) {
    for (InetSocketAddress address : List.of(peer, http, admin)) {
      out.text(address.getHostString()).number(address.getPort());
    }
  }

  private static InetSocketAddress readOne(Decoder in) {
    return InetSocketAddress.createUnresolved(in.text(), in.count());
  }
}
