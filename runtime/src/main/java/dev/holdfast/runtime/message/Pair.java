package dev.holdfast.runtime.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;

/** Two objects, between which messages keep their order. */
record Pair(ObjectAddress sender, ObjectAddress receiver) implements Comparable<Pair> {
  /** Reads the two addresses with which a stored envelope begins. */
  static Pair of(byte[] envelope) {
    var in = new Decoder(envelope);
    return new Pair(ObjectAddress.read(in), ObjectAddress.read(in));
  }

  /** For hash maps, as {@link ObjectAddress#compareTo} is. */
  @Override
  public int compareTo(Pair other) {
    int order = sender.compareTo(other.sender);
    return order != 0 ? order : receiver.compareTo(other.receiver);
  }
}
