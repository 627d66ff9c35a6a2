package dev.holdfast.server.admin;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ParkedMessage;
import java.util.Collection;
import java.util.List;

/**
 * The answer to {@code GET /parked}: the cluster's messages whose handlers kept throwing.
 *
 * @param parked the first message of each pair of objects, up to a bound for each node
 * @param unlisted pairs beyond that bound
 * @param silent nodes that did not answer, and may have more
 */
public record Parked(List<Pair> parked, long unlisted, List<String> silent) {
  private static final int LISTED_PER_NODE_MAX = 100;

  /**
   * Two objects, of which the receiver takes nothing more from the sender.
   *
   * @param waiting the messages that are held up, this one included
   */
  public record Pair(String receiver, String sender, String message, long waiting, String failure) {
    static Pair of(ParkedMessage it) {
      return new Pair(
          it.receiver().toString(),
          it.sender().toString(),
          it.message(),
          it.waiting(),
          it.failure());
    }

    static Pair read(Decoder in) {
      return new Pair(in.text(), in.text(), in.text(), in.number(), in.text());
    }

    void write(Encoder out) {
      out.text(receiver).text(sender).text(message).number(waiting).text(failure);
    }
  }

  static Parked ofOneNode(List<ParkedMessage> all) {
    List<Pair> listed = all.stream().limit(LISTED_PER_NODE_MAX).map(Pair::of).toList();
    return new Parked(listed, all.size() - listed.size(), List.of());
  }

  static Parked ofAll(Canvass.Heard<Parked> heard) {
    Collection<Parked> nodes = heard.answers().values();
    return new Parked(
        nodes.stream().flatMap(it -> it.parked.stream()).distinct().toList(),
        nodes.stream().mapToLong(Parked::unlisted).sum(),
        heard.silent());
  }

  static Parked read(Decoder in) {
    return new Parked(in.list(Pair::read), in.number(), List.of());
  }

  void write(Encoder out) {
    out.list(parked, Pair::write).number(unlisted);
  }
}
