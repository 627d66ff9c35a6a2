package dev.holdfast.runtime.serving.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.SocketMessage;
import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.app.BadRequest;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RequestDetails;

/** Something that a socket's client has done. Each is one turn of the object. */
sealed interface Input {
  /** A handshake. */
  record Open(ObjectRequest request) implements Input {}

  /** A message on the socket with this number. */
  record Data(long socket, boolean isText, byte[] payload) implements Input, SocketMessage {
    @Override
    public byte[] bytes() {
      return payload.clone();
    }

    @Override
    public String text() {
      return new String(payload, UTF_8);
    }

    @Override
    public <B> B body(Class<B> type) {
      try {
        return Json.read(payload, type);
      } catch (IllegalArgumentException e) {
        throw new BadRequest(String.valueOf(e.getMessage()));
      }
    }
  }

  /** The end of the socket with this number. */
  record Close(long socket) implements Input {}

  /** Returns roughly how much memory it takes while it waits. */
  default int weightBytes() {
    return switch (this) {
      case Open open -> open.request.weightBytes();
      case Data data -> 128 + data.payload.length;
      case Close _ -> 128;
    };
  }

  static Input read(Decoder in) {
    return switch (in.tag()) {
      case 0 ->
          new Open(
              new ObjectRequest(
                  ObjectAddress.read(in),
                  "GET",
                  in.text(),
                  new byte[0],
                  null,
                  false,
                  in.flag() ? in.text() : null,
                  null,
                  in.flag() ? RequestDetails.read(in) : null));
      case 1 -> new Data(in.number(), in.flag(), in.bytes());
      case 2 -> new Close(in.number());
      default -> throw new MalformedException("unknown kind of input from a socket");
    };
  }

  default void write(Encoder out) {
    switch (this) {
      case Open(ObjectRequest request) -> {
        String caller = request.caller();
        RequestDetails details = request.details();
        request.object().write(out.tag(0));
        out.text(request.target()).flag(caller != null);
        if (caller != null) {
          out.text(caller);
        }
        out.flag(details != null);
        if (details != null) {
          details.write(out);
        }
      }
      case Data data -> out.tag(1).number(data.socket).flag(data.isText).bytes(data.payload);
      case Close close -> out.tag(2).number(close.socket);
    }
  }
}
