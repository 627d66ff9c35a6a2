package dev.holdfast.server.admin;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node, over the links, how its replicas are doing. Nothing is cached, so every report
 * in an answer was made after the question was asked; and nothing is sent until someone asks.
 */
public final class Census {
  /** The first byte of a census's frames. */
  public static final byte PROTOCOL = (byte) 255;

  private static final long ASK_AGAIN_NANOS = Duration.ofMillis(250).toNanos();
  private static final int ASKINGS_MAX = 4;

  private enum Kind {
    QUESTION,
    REPORTS
  }

  private final Loop loop;
  private final Network network;
  private final Peer self;
  private final ShardMap map;
  private final Supplier<List<Member>> members;
  private final Supplier<List<ShardStatus>> replicas;
  private long rounds;
  private @Nullable Round current;

  /** Those who ask during a round share the next one. */
  private @Nullable CompletableFuture<Survey> next;

  /** The suppliers are called on the loop. */
  public Census(
      Loop loop,
      Network network,
      Peer self,
      ShardMap map,
      Supplier<List<Member>> members,
      Supplier<List<ShardStatus>> replicas) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.map = map;
    this.members = members;
    this.replicas = replicas;
  }

  /** Call it on the loop. */
  public void onFrame(Peer from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Kind kind = in.choice(Kind.values());
    long run = in.number();
    long number = in.number();
    if (kind == Kind.QUESTION) {
      List<ReplicaReport> reports = replicas.get().stream().map(ReplicaReport::of).toList();
      send(from.node(), start(Kind.REPORTS, run, number).list(reports, ReplicaReport::write));
    } else if (current != null && run == self.run() && number == current.number) {
      current.heard.put(from.node(), in.list(ReplicaReport::read));
      current.stopAwaiting(from.node());
    }
  }

  /** Call it on the loop. A node that is plainly down is not waited for. */
  public void onLinkClosed(NodeId node) {
    if (current != null) {
      current.stopAwaiting(node);
    }
  }

  /** Any thread may call it. The answer comes within about two seconds. */
  CompletableFuture<Survey> take() {
    return loop.ask(this::enqueue).thenCompose(survey -> survey);
  }

  private CompletableFuture<Survey> enqueue() {
    CompletableFuture<Survey> survey = next == null ? new CompletableFuture<>() : next;
    next = survey;
    startNext();
    return survey;
  }

  private void startNext() {
    if (current == null && next != null) {
      var round = new Round(next);
      next = null;
      current = round;
      round.ask();
    }
  }

  private static Encoder start(Kind kind, long run, long number) {
    return new Encoder().tag(PROTOCOL).tag(kind.ordinal()).number(run).number(number);
  }

  private void send(NodeId to, Encoder frame) {
    network.send(to, Network.Lane.LIVE, frame.toBytes());
  }

  private final class Round {
    private final long number = ++rounds;
    private final List<Member> asked = members.get();
    private final Set<NodeId> awaited = new HashSet<>();
    private final Map<NodeId, List<ReplicaReport>> heard = new HashMap<>();
    private final CompletableFuture<Survey> survey;
    private int askings;

    Round(CompletableFuture<Survey> survey) {
      this.survey = survey;
      asked.stream()
          .filter(member -> member.state() != Member.State.BARRED)
          .forEach(member -> awaited.add(member.node()));
    }

    void ask() {
      if (current != this) {
        return;
      }
      if (askings++ == ASKINGS_MAX) {
        finish();
        return;
      }
      awaited.forEach(node -> send(node, start(Kind.QUESTION, self.run(), number)));
      loop.after(ASK_AGAIN_NANOS, this::ask);
    }

    void stopAwaiting(NodeId node) {
      awaited.remove(node);
      if (awaited.isEmpty()) {
        finish();
      }
    }

    private void finish() {
      current = null;
      // Thousands of shards take a while to add up, and the loop has appends to carry.
      Map<NodeId, List<ReplicaReport>> reports = Map.copyOf(heard);
      survey.completeAsync(() -> Survey.of(asked, map, reports));
      startNext();
    }
  }
}
