package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The last heartbeat from each node. Nearly every one repeats the one before, and then only its
 * time is noted, once for all the shards that it names. Their followers may rest until it is late,
 * or until a different one leaves them out.
 */
public final class Hearings {
  private final Host host;
  private final Map<NodeId, Hearing> latest = new LinkedHashMap<>();

  /** Grows whenever a replica may make something new of a line that it has been shown before. */
  private long revision;

  /** A heartbeat and its repeats. */
  static final class Hearing {
    private final Peer from;
    private final byte[] frame;
    private final Message.Heartbeat heartbeat;
    private final long revision;
    private final List<Replica> named = new ArrayList<>();
    private long heardAt;
    private boolean isLate;
    private boolean isReplaced;

    private Hearing(Peer from, byte[] frame, Message.Heartbeat heartbeat, long revision) {
      this.from = from;
      this.frame = frame;
      this.heartbeat = heartbeat;
      this.revision = revision;
    }

    long heardAt() {
      return heardAt;
    }

    /** Whether the replicas that it names will be woken before it has been a silence. */
    boolean keepsWatch() {
      return !isLate && !isReplaced;
    }
  }

  Hearings(Host host) {
    this.host = host;
  }

  /** As {@link MessageCodec#decode}, but a heartbeat that is the same as the last is not read. */
  public Message decode(Peer from, byte[] frame) {
    Hearing last = MessageCodec.isHeartbeat(frame) ? latest.get(from.node()) : null;
    return last != null && Arrays.equals(last.frame, frame)
        ? last.heartbeat
        : MessageCodec.decode(frame);
  }

  public void onHeartbeat(
      Peer from,
      byte[] frame,
      Message.Heartbeat heartbeat,
      IntFunction<@Nullable Replica> replicas) {
    Hearing last = latest.get(from.node());
    if (last != null
        && last.revision == revision
        && last.from.equals(from)
        && Arrays.equals(last.frame, frame)) {
      last.heardAt = host.now();
      last.isLate = false;
      return;
    }
    var hearing = new Hearing(from, frame, heartbeat, revision);
    hearing.heardAt = host.now();
    latest.put(from.node(), hearing);
    var stillNamed = new BitSet();
    for (Message.Serving serving : heartbeat.serving()) {
      Replica replica = replicas.apply(serving.shard());
      if (replica != null && replica.onServing(from, serving, hearing)) {
        hearing.named.add(replica);
        stillNamed.set(serving.shard());
      }
    }
    if (last != null) {
      last.isReplaced = true;
      last.named.stream().filter(it -> !stillNamed.get(it.shard())).forEach(Replica::wakeIfNeeded);
      last.named.clear();
    }
  }

  /** Has the next heartbeat from each node shown to its replicas, even if it is a repeat. */
  void listenAfresh() {
    revision++;
  }

  /** A late heartbeat ends its followers' rest, so that they do not notice the silence late. */
  void wakeTheUnheard() {
    for (Hearing hearing : latest.values()) {
      if (!hearing.isLate && host.hasPassed(host.settings.silenceNanos() / 2, hearing.heardAt)) {
        hearing.isLate = true;
        hearing.named.forEach(Replica::wakeIfNeeded);
      }
    }
  }
}
