package dev.holdfast.runtime.call;

import dev.holdfast.api.Destination;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has other nodes make this node's attempts, a burst each in turn, so that a hot object's owner
 * speaks no HTTP. An attempt has passed its gate, so it is safe for anyone to make, at any time.
 */
public final class SpreadCalls implements CallTransport {
  public static final int PROTOCOL = 4;

  private static final int ATTEMPTS = 0;
  private static final int OUTCOMES = 1;
  private static final int FAILED = 0;

  private final NodeId self;
  private final ShardMap map;
  private final Network network;
  private final RuntimePorts ports;
  private final List<Destination> destinations;
  private final SequencedMap<Long, Lent> lent = new LinkedHashMap<>();
  private final Map<NodeId, Encoder> outcomes = new LinkedHashMap<>();
  private @Nullable Encoder attempts;
  private NodeId helper;
  private int shard;
  private long nextId;

  private record Lent(long deadlineNanos, Consumer<Outcome> done) {}

  /** {@code ports} has the transport that really makes calls. */
  public SpreadCalls(
      NodeId self,
      ShardMap map,
      Network network,
      RuntimePorts ports,
      List<Destination> destinations) {
    this.self = self;
    this.map = map;
    this.network = network;
    this.ports = ports;
    this.destinations = destinations;
    helper = self;
    // An outcome that was meant for an earlier run must match nothing.
    nextId = ports.random().nextLong() >>> 2;
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    if (helper.equals(self) || attempt.trace() != null) {
      ports.calls().send(attempt, done);
      return;
    }
    if (attempts == null) {
      attempts = new Encoder(8192).tag(PROTOCOL).tag(ATTEMPTS);
    }
    long deadline = ports.clock().nanos() + attempt.destination().timeout().toNanos();
    lent.put(++nextId, new Lent(deadline, done));
    attempts.number(nextId).text(attempt.destination().name()).text(attempt.path());
    attempts.text(attempt.idempotencyKey()).bytes(attempt.body());
  }

  @Override
  public void flush() {
    if (attempts != null) {
      network.send(helper, Network.Lane.LIVE, attempts.toBytes());
      attempts = null;
    }
    outcomes.forEach((node, frame) -> network.send(node, Network.Lane.LIVE, frame.toBytes()));
    outcomes.clear();
    ports.calls().flush();
    shard = (shard + 1) % map.shardCount();
    ShardRecord record = map.record(shard);
    NodeId owner = record == null || record.owner() == null ? null : record.owner().node();
    helper = owner != null && network.hasRoom(owner) ? owner : self;
  }

  /** Gives up on the attempts whose helpers have kept silent. */
  public void tick() {
    long now = ports.clock().nanos();
    while (!lent.isEmpty() && now - lent.firstEntry().getValue().deadlineNanos >= 0) {
      lent.pollFirstEntry().getValue().done.accept(new Failed("no word from another node"));
    }
  }

  /** Takes attempts to make, or the outcomes of this node's own. */
  public void onFrame(NodeId from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    boolean asks = in.tag() == ATTEMPTS;
    while (in.hasMore()) {
      long id = in.number();
      if (asks) {
        var attempt = new Attempt(named(in.text()), in.text(), in.text(), in.bytes(), null);
        ports.calls().send(attempt, outcome -> report(from, id, outcome));
      } else {
        int status = in.count();
        Outcome outcome =
            status == FAILED ? new Failed(in.text()) : new Answered(status, in.bytes());
        Lent waiting = lent.remove(id);
        if (waiting != null) {
          waiting.done.accept(outcome);
        }
      }
    }
  }

  private void report(NodeId to, long id, Outcome outcome) {
    Encoder out = outcomes.computeIfAbsent(to, _ -> new Encoder(2048).tag(PROTOCOL).tag(OUTCOMES));
    switch (outcome) {
      case Answered(int status, byte[] body) -> out.number(id).number(status).bytes(body);
      case Failed(String reason) -> out.number(id).number(FAILED).text(reason);
    }
  }

  private Destination named(String name) {
    for (Destination destination : destinations) {
      if (destination.name().equals(name)) {
        return destination;
      }
    }
    throw new MalformedException("unknown destination");
  }
}
