package dev.holdfast.runtime.work.message;

import dev.holdfast.api.Message;
import dev.holdfast.api.Question;
import dev.holdfast.api.Sender;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Header;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.routing.Envelope;
import dev.holdfast.runtime.routing.Envelope.Kind;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The messages that one instance declares it sends and handles.
 *
 * <p>A question's payload is the name of the asker's handler, and then the question. Its answer is
 * a message back to that handler, which holds the question's number, the question again, and then
 * the answer. So the asker need not store the question while it waits.
 */
public record Correspondence(
    Turn turn, Instance instance, ShardMessages shard, AskedQuestions askedQuestions) {
  /** For a message, a question or an answer, each by itself. */
  private static final int VALUE_BYTES_MAX = 1 << 20;

  private record Handler(Consumer<Envelope> body) {}

  /** Declares the handler of a message. */
  public <M> void on(Message<M> message, Consumer<M> handler) {
    requireOwnType(message.receiverType(), message.name());
    Codec<M> codec = Codec.of(message.type());
    register(Kind.MESSAGE, message.name(), got -> handler.accept(codec.decode(got.payload())));
  }

  /** Declares the handler of a question. */
  public <Q, A> void on(Question<Q, A> question, Function<Q, A> handler) {
    requireOwnType(question.receiverType(), question.name());
    Codec<Q> questions = Codec.of(question.type());
    Codec<A> answers = Codec.of(question.answerType());
    register(
        Kind.QUESTION,
        question.name(),
        got -> {
          var in = new Decoder(got.payload());
          String asker = in.text();
          byte[] asked = in.bytes();
          byte[] answer = encode(answers, handler.apply(questions.decode(asked)));
          byte[] payload = got.number().encode(new Encoder()).bytes(asked).bytes(answer).toBytes();
          MessageLane.send(turn, got.sender(), Kind.ANSWER, asker, payload);
        });
  }

  /** Declares that the instance sends a message. */
  public <M> Sender<M> sender(Message<M> message) {
    Codec<M> codec = Codec.of(message.type());
    return sender(message.receiverType(), Kind.MESSAGE, message.name(), it -> encode(codec, it));
  }

  /** Declares that the instance asks a question, and the handler of the answers. */
  public <Q, A> Sender<Q> asker(String name, Question<Q, A> question, BiConsumer<Q, A> handler) {
    Codec<Q> questions = Codec.of(question.type());
    Codec<A> answers = Codec.of(question.answerType());
    String signed = turn.life().sign(ObjectAddress.requireName(name));
    register(
        Kind.ANSWER,
        signed,
        got -> {
          var in = new Decoder(got.payload());
          if (askedQuestions.contains(turn, ItemNumber.decode(in))) {
            byte[] asked = in.bytes();
            byte[] answer = in.bytes();
            handler.accept(questions.decode(asked), answers.decode(answer));
          }
        });
    return sender(
        question.receiverType(),
        Kind.QUESTION,
        question.name(),
        asked -> new Encoder().text(signed).bytes(encode(questions, asked)).toBytes());
  }

  /** Within a turn of the receiver: runs the handler of a message. */
  static void handle(Turn turn, Envelope envelope) {
    turn.join(envelope.trace());
    turn.handleMessageFrom(envelope.sender());
    if (envelope.kind() == Kind.ANSWER && !turn.life().hasSigned(envelope.handler())) {
      return; // The asker has been deleted since.
    }
    String name = qualified(envelope.kind(), envelope.handler());
    turn.instance().handler(Handler.class, name).body.accept(envelope);
  }

  private <M> Sender<M> sender(String type, Kind kind, String name, Function<M, byte[]> encoder) {
    ObjectAddress.requireName(name);
    instance.sendsTo(() -> shard.backlog().isFullFor(turn.address()));
    return (to, message) -> {
      ItemNumber number =
          MessageLane.send(turn, new ObjectAddress(type, to), kind, name, encoder.apply(message));
      if (kind == Kind.QUESTION) {
        askedQuestions.add(turn, number);
      }
    };
  }

  private <V> byte[] encode(Codec<V> codec, V value) {
    byte[] encoded = codec.encode(value, Header.INLINE, turn.state().format());
    if (encoded.length > VALUE_BYTES_MAX) {
      throw new IllegalArgumentException("a message may have " + VALUE_BYTES_MAX + " bytes");
    }
    return encoded;
  }

  private void register(Kind kind, String name, Consumer<Envelope> handler) {
    instance.register(Handler.class, qualified(kind, name), new Handler(handler));
  }

  private void requireOwnType(String type, String name) {
    ObjectAddress.requireName(name);
    if (!type.equals(turn.address().type())) {
      throw new IllegalArgumentException(name + " is for " + type + ", not " + turn.address());
    }
  }

  private static String qualified(Kind kind, String name) {
    return name + " (" + kind + ")";
  }
}
