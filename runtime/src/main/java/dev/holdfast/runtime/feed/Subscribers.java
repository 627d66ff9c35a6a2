package dev.holdfast.runtime.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.Clock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The owner's side: which relays watch each topic, and the released changes that they have not been
 * sent yet. None of this is stored. A new owner learns of the relays from their next probes.
 */
public final class Subscribers {
  /** A relay that has not probed for this long is forgotten. */
  static final long LEASE_NANOS = 5 * Subscription.PROBE_NANOS;

  private static final int PUSH_BYTES = 64 << 10;

  private final Clock clock;
  private final BiConsumer<Set<NodeId>, Push> sender;
  private final Map<Topic, Outlet> outlets = new LinkedHashMap<>();
  private final Set<Outlet> unsent = new LinkedHashSet<>();

  Subscribers(Clock clock, BiConsumer<Set<NodeId>, Push> sender) {
    this.clock = clock;
    this.sender = sender;
  }

  /** The gate has released a probe, whose answer is about to be sent. */
  void probed(Topic topic, NodeId relay) {
    Outlet outlet = outlets.computeIfAbsent(topic, Outlet::new);
    // Changes must not be overtaken by an answer that counts them: the relay would take them for
    // lost, and ask for them. The other relays wait for the tick, or pushes would grow with the
    // square of their number.
    if (outlet.probedAtNanos.put(relay, clock.nanos()) != null) {
      outlet.sendAheadTo(relay);
    }
  }

  boolean has(Topic topic) {
    return outlets.containsKey(topic);
  }

  /** The gate has released the change that made {@code version}. */
  void released(Topic topic, long version, byte[] change) {
    Outlet outlet = outlets.get(topic);
    if (outlet != null) {
      outlet.add(version, change);
    }
  }

  /** Sends each relay one push for each of its topics that has changed. */
  void send() {
    List<Outlet> leaving = new ArrayList<>(unsent);
    unsent.clear();
    leaving.forEach(Outlet::send);
  }

  void forgetLapsed() {
    long nowNanos = clock.nanos();
    for (Outlet outlet : outlets.values()) {
      outlet.probedAtNanos.values().removeIf(probedAt -> nowNanos - probedAt > LEASE_NANOS);
    }
    outlets.values().removeIf(outlet -> outlet.probedAtNanos.isEmpty());
  }

  private final class Outlet {
    final Topic topic;
    final Map<NodeId, Long> probedAtNanos = new TreeMap<>();
    Encoder changes = new Encoder();
    long from;
    long version;

    Outlet(Topic topic) {
      this.topic = topic;
    }

    void add(long next, byte[] change) {
      // Versions jump when the object has had another owner in between.
      if (next != version + 1 || changes.size() >= PUSH_BYTES) {
        send();
      }
      if (from == version) {
        from = next - 1;
        unsent.add(this);
      }
      version = next;
      changes.bytes(change);
    }

    /** The next push to all has these changes again, and a relay skips those that it has. */
    void sendAheadTo(NodeId relay) {
      if (from < version) {
        sender.accept(Set.of(relay), new Push(topic, from, version, changes.toBytes()));
      }
    }

    void send() {
      if (from < version) {
        var push = new Push(topic, from, version, changes.toBytes());
        from = version;
        changes = new Encoder();
        sender.accept(probedAtNanos.keySet(), push);
      }
    }
  }
}
