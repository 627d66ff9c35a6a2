package dev.holdfast.runtime.serving.socket;

import dev.holdfast.api.Headers;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.HeaderCodec;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.ResponseCodec;

/** Something that a turn has an entry node do. It is stored in the form in which it is sent. */
sealed interface Directive {
  /** Stands for every session, or for every socket. */
  long ALL = 0;

  /** Returns the session that it is for. */
  long session();

  /**
   * The object has stored the session, which later batches must name by this number too. The number
   * 0 says that it is not stored. A node that has been told another ends the session.
   */
  record Born(long session, long birth) implements Directive {}

  /** Completes the handshake that was the session's input with the number {@code input}. */
  record Accept(long session, long input, long socket, Headers headers) implements Directive {}

  /** Refuses such a handshake. */
  record Refuse(long session, long input, Response response) implements Directive {}

  /** Sends a message. */
  record Send(long session, long socket, boolean isText, byte[] payload) implements Directive {}

  /** Closes a socket. */
  record Close(long session, long socket, int code, String reason) implements Directive {}

  /** The object has been deleted, which ends every session. */
  record End() implements Directive {
    @Override
    public long session() {
      return ALL;
    }
  }

  default boolean isFor(long recipient) {
    return session() == ALL || session() == recipient;
  }

  default int weightBytes() {
    return switch (this) {
      case Send send -> 64 + send.payload.length;
      case Refuse refuse -> 64 + refuse.response.sizeBytes();
      case Accept accept -> 64 + accept.headers.sizeBytes();
      case Born _, Close _, End _ -> 256;
    };
  }

  static Directive read(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Born(in.number(), in.number());
      case 1 -> new Accept(in.number(), in.number(), in.number(), HeaderCodec.read(in));
      case 2 -> new Refuse(in.number(), in.number(), ResponseCodec.read(in));
      case 3 -> new Send(in.number(), in.number(), in.flag(), in.bytes());
      case 4 -> new Close(in.number(), in.number(), in.count(), in.text());
      case 5 -> new End();
      default -> throw new MalformedException("unknown kind of directive for a socket");
    };
  }

  default void write(Encoder out) {
    switch (this) {
      case Born it -> out.tag(0).number(it.session).number(it.birth);
      case Accept it ->
          HeaderCodec.write(
              it.headers, out.tag(1).number(it.session).number(it.input).number(it.socket));
      case Refuse it ->
          ResponseCodec.write(it.response, out.tag(2).number(it.session).number(it.input));
      case Send it ->
          out.tag(3).number(it.session).number(it.socket).flag(it.isText).bytes(it.payload);
      case End _ -> out.tag(5);
      case Close it ->
          out.tag(4).number(it.session).number(it.socket).number(it.code).text(it.reason);
    }
  }
}
