package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side: which relays watch each topic, and the released changes that they have not been
 * sent yet. None of this is stored. A new owner learns of the relays from their next probes.
 */
public final class Subscribers {
  /** A relay that has not probed for this long is forgotten. */
  static final long LEASE_NANOS = 5 * Subscription.PROBE_NANOS;

  private static final int PUSH_BYTES = 64 << 10;

  private final NodeId self;
  private final int fanOut;
  private final Clock clock;
  private final BiConsumer<NodeId, Hop> sender;
  private final Map<Topic, Outlet> outlets = new ConcurrentHashMap<>();
  private final Set<Outlet> unsent = new LinkedHashSet<>();

  Subscribers(NodeId self, int fanOut, Clock clock, BiConsumer<NodeId, Hop> sender) {
    this.self = self;
    this.fanOut = fanOut;
    this.clock = clock;
    this.sender = sender;
  }

  /** The gate has released a probe, whose answer is about to be sent. */
  void probed(Topic topic, Probe probe) {
    outlets.computeIfAbsent(topic, Outlet::new).probed(probe, clock.nanos());
  }

  /**
   * A probe has reached this node. It renews its relay's lease even if there is no room to run it,
   * since an object with a full log still publishes.
   */
  public void onArrival(ObjectRequest probe) {
    Outlet outlet = outlets.get(new Topic(probe.object(), probe.target()));
    if (outlet != null) {
      outlet.probedAtNanos.replace(Probe.read(probe).relay(), clock.nanos());
    }
  }

  /** This alone may be called off the loop. */
  boolean has(Topic topic) {
    return outlets.containsKey(topic);
  }

  /** The gate has released the change that made {@code version}. */
  void released(Topic topic, Stamp stamp, long version, byte[] change) {
    Outlet outlet = outlets.get(topic);
    if (outlet != null) {
      outlet.add(stamp, version, change);
    }
  }

  /** Sends one push down the tree of each topic that has changed. */
  void send() {
    List<Outlet> leaving = new ArrayList<>(unsent);
    unsent.clear();
    leaving.forEach(Outlet::send);
  }

  void forgetLapsed() {
    long nowNanos = clock.nanos();
    outlets.values().forEach(outlet -> outlet.forgetLapsed(nowNanos));
    outlets.values().removeIf(outlet -> outlet.probedAtNanos.isEmpty());
  }

  private final class Outlet {
    final Topic topic;
    final Map<NodeId, Long> probedAtNanos = new TreeMap<>();
    final Tree tree = new Tree(fanOut); // of all relays but this node
    Encoder changes = new Encoder();
    @Nullable Stamp stamp;
    long from;
    long version;

    Outlet(Topic topic) {
      this.topic = topic;
    }

    void probed(Probe probe, long nowNanos) {
      NodeId relay = probe.relay();
      boolean known = probedAtNanos.put(relay, nowNanos) != null;
      if (!known && !relay.equals(self)) {
        tree.add(relay, nowNanos);
      } else if (relay.equals(self) || tree.isHead(relay)) {
        sendAheadTo(relay);
      } else if (probe.wanted() == Probe.Extra.CHANGES) {
        tree.onStarved(relay, nowNanos);
      }
    }

    void forgetLapsed(long nowNanos) {
      probedAtNanos.values().removeIf(probedAt -> nowNanos - probedAt > LEASE_NANOS);
      tree.retain(probedAtNanos.keySet());
    }

    void add(Stamp madeIn, long next, byte[] change) {
      // Versions jump when the object has had another owner in between.
      if (next != version + 1 || !madeIn.equals(stamp) || changes.size() >= PUSH_BYTES) {
        send();
      }
      if (from == version) {
        from = next - 1;
        unsent.add(this);
      }
      stamp = madeIn;
      version = next;
      changes.bytes(change);
    }

    /**
     * A relay that is pushed to directly takes changes for lost if an answer that counts them comes
     * first. All others wait for the tick, or pushes would grow with the square of their number.
     * That push has these changes again, and a relay skips those that it has.
     */
    void sendAheadTo(NodeId relay) {
      if (from < version) {
        pushTo(List.of(relay), unsentChanges());
      }
    }

    void send() {
      if (from < version) {
        Push push = unsentChanges();
        from = version;
        changes = new Encoder();
        tree.branches().forEach(branch -> pushTo(branch, push));
        if (probedAtNanos.containsKey(self)) {
          pushTo(List.of(self), push);
        }
      }
    }

    private Push unsentChanges() {
      return new Push(topic, Objects.requireNonNull(stamp), from, version, changes.toBytes());
    }

    private void pushTo(List<NodeId> branch, Push push) {
      Hop.toBranch(branch, push, true, sender);
    }
  }
}
