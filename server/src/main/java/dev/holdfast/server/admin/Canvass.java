package dev.holdfast.server.admin;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Deflated;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts one fixed question to every node, over the links. Nothing is cached, so every answer was
 * given after the question was asked; and nothing is sent until someone asks.
 */
final class Canvass<A> {
  private static final Logger log = LoggerFactory.getLogger(Canvass.class);
  private static final int PLAIN_BYTES_MAX = 256 << 10;
  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  private enum Kind {
    QUESTION,
    ANSWER,
    DEFLATED_ANSWER
  }

  /** A node's way to the others. Its members are asked for on the loop. */
  record Reach(Loop loop, Network network, Peer self, Supplier<List<Member>> members) {}

  /**
   * @param protocol the first byte of its frames
   * @param askingsMax how often a silent node is asked
   * @param slowness for how many quarters of a second it is waited for each time
   * @param answerer gives this node's answer, on the loop, now or later
   */
  record Question<A>(
      byte protocol,
      int askingsMax,
      int slowness,
      Consumer<Consumer<A>> answerer,
      BiConsumer<A, Encoder> writer,
      Function<Decoder, A> reader) {
    Question(
        byte protocol,
        int askingsMax,
        Consumer<Consumer<A>> answerer,
        BiConsumer<A, Encoder> writer,
        Function<Decoder, A> reader) {
      this(protocol, askingsMax, 1, answerer, writer, reader);
    }

    /** Whether an answer is too much work for the loop to do at once. */
    boolean isLarge() {
      return slowness > 1;
    }
  }

  record Heard<A>(List<Member> members, SortedMap<NodeId, A> answers) {
    /** The nodes that might have had something to say. */
    List<String> silent() {
      return askable(members).filter(node -> !answers.containsKey(node)).map(NodeId::name).toList();
    }
  }

  private final Executor errands = Errands.pool("admin-errand", 4);
  private final Reach reach;
  private final Question<A> question;

  /** Nodes whose large answers are being made. Their repeats of the question would only pile up. */
  private final Set<NodeId> answering = new HashSet<>();

  private long rounds;
  private @Nullable Round current;

  /** Those who ask during a round share the next one. */
  private @Nullable CompletableFuture<Heard<A>> next;

  Canvass(Reach reach, Question<A> question) {
    this.reach = reach;
    this.question = question;
  }

  /** Call it on the loop. */
  void onFrame(Peer from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Kind kind = in.choice(Kind.values());
    long run = in.number();
    long number = in.number();
    if (kind == Kind.QUESTION) {
      if (question.isLarge() ? answering.add(from.node()) : !answering.contains(from.node())) {
        question.answerer.accept(answer -> reply(from.node(), run, number, answer));
      }
    } else if (current != null && run == reach.self.run() && number == current.number) {
      if (kind == Kind.ANSWER) {
        current.onAnswer(from.node(), question.reader.apply(new Decoder(in.bytes())));
      } else {
        current.readLater(from.node(), in.bytes());
      }
    }
  }

  /** Call it on the loop. A node that is plainly down is not waited for. */
  void onLinkClosed(NodeId node) {
    if (current != null) {
      current.stopAwaiting(node);
    }
  }

  /** Any thread may call it. It completes off the loop, which has appends to carry. */
  CompletableFuture<Heard<A>> take() {
    return reach.loop.ask(this::enqueue).thenCompose(heard -> heard);
  }

  private CompletableFuture<Heard<A>> enqueue() {
    CompletableFuture<Heard<A>> heard = next == null ? new CompletableFuture<>() : next;
    next = heard;
    startNext();
    return heard;
  }

  private void startNext() {
    if (current == null && next != null) {
      var round = new Round(next);
      next = null;
      current = round;
      round.ask();
    }
  }

  private void reply(NodeId to, long run, long number, A answer) {
    if (question.isLarge()) {
      sendLater(to, () -> frameOf(run, number, encode(answer)));
      return;
    }
    byte[] body = encode(answer);
    if (body.length <= PLAIN_BYTES_MAX) {
      send(to, frameOf(run, number, body));
    } else {
      sendLater(to, () -> frameOf(run, number, body));
    }
  }

  private byte[] encode(A answer) {
    var out = new Encoder();
    question.writer.accept(answer, out);
    return out.toBytes();
  }

  /** An answer grows with the node's shards, and a frame that is too large would halt the node. */
  private Encoder frameOf(long run, long number, byte[] body) {
    return body.length <= PLAIN_BYTES_MAX
        ? start(Kind.ANSWER, run, number).bytes(body)
        : start(Kind.DEFLATED_ANSWER, run, number).bytes(Deflated.of(body));
  }

  private void sendLater(NodeId to, Supplier<Encoder> frame) {
    answering.add(to);
    CompletableFuture.supplyAsync(frame, errands)
        .thenAcceptAsync(
            made -> {
              answering.remove(to);
              send(to, made);
            },
            reach.loop);
  }

  private Encoder start(Kind kind, long run, long number) {
    return new Encoder().tag(question.protocol).choice(kind).number(run).number(number);
  }

  private void send(NodeId to, Encoder frame) {
    byte[] bytes = frame.toBytes();
    if (bytes.length > Network.FRAME_BYTES_MAX) {
      log.warn(
          "An answer of {} bytes is too large to send, so {} takes this node for silent",
          bytes.length,
          to);
    } else {
      reach.network.send(to, Network.Lane.LIVE, bytes);
    }
  }

  private static Stream<NodeId> askable(List<Member> members) {
    return members.stream().filter(it -> it.state() != Member.State.BARRED).map(Member::node);
  }

  private final class Round {
    private final long number = ++rounds;
    private final List<Member> asked = reach.members.get();
    private final Set<NodeId> awaited = new HashSet<>(askable(asked).toList());
    private final Set<NodeId> beingRead = new HashSet<>();
    private final SortedMap<NodeId, A> heard = new TreeMap<>();
    private final CompletableFuture<Heard<A>> result;
    private int askings;

    Round(CompletableFuture<Heard<A>> result) {
      this.result = result;
    }

    void ask() {
      if (current != this) {
        return;
      }
      List<NodeId> silent = awaited.stream().filter(node -> !beingRead.contains(node)).toList();
      if (askings++ == question.askingsMax) {
        silent.forEach(awaited::remove);
        finishIfAllAreIn();
        return;
      }
      silent.forEach(node -> send(node, start(Kind.QUESTION, reach.self.run(), number)));
      reach.loop.after(ASK_AGAIN.toNanos() * question.slowness, this::ask);
    }

    /** A loop that read it would be silent for long enough to be taken for dead. */
    void readLater(NodeId from, byte[] deflated) {
      if (beingRead.add(from)) {
        var _ =
            CompletableFuture.supplyAsync(
                    () -> question.reader.apply(new Decoder(Deflated.inflate(deflated))), errands)
                .whenCompleteAsync(
                    (answer, failure) -> {
                      if (failure == null) {
                        onAnswer(from, answer);
                      } else {
                        log.warn("Cannot read the answer of {}", from, failure);
                        stopAwaiting(from);
                      }
                    },
                    reach.loop);
      }
    }

    void onAnswer(NodeId from, A answer) {
      if (current == this) {
        heard.put(from, answer);
        stopAwaiting(from);
      }
    }

    void stopAwaiting(NodeId node) {
      awaited.remove(node);
      finishIfAllAreIn();
    }

    private void finishIfAllAreIn() {
      if (current == this && awaited.isEmpty()) {
        current = null;
        result.completeAsync(() -> new Heard<>(asked, heard), errands);
        startNext();
      }
    }
  }
}
