package dev.holdfast.runtime.routing;

import dev.holdfast.api.Headers;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.backup.upload.Mark;
import dev.holdfast.runtime.port.HeaderCodec;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;

/** What became of an {@link Invocation}. */
public sealed interface Outcome {
  /** The object's answer to a request. */
  record Answered(Response response) implements Outcome {}

  /** The object's answer to a message. Sent by position. */
  enum Receipt implements Outcome {
    /** Handled or parked, now or before, and saved. */
    ACCEPTED,
    /** Its predecessor has not been accepted or is about to be retried, or it needs another jar. */
    OUT_OF_ORDER,
    /** Its handler threw. */
    FAILED
  }

  /** {@link Receipt#ACCEPTED}, in a cluster that has a continuous backup. */
  record Accepted(Mark mark) implements Outcome {}

  /** It was not run, and will not be. */
  record Refused(Refusal reason) implements Outcome {}

  /** The object gave no answer. Sent by position. */
  enum Miss implements Outcome {
    /** It was not run, as the node does not serve that shard in that epoch. */
    NOT_OWNER,
    /** It may or may not take effect. */
    UNKNOWN
  }

  /** Reads an outcome from a peer. */
  static Outcome read(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Answered(new Response(readStatus(in), in.bytes()));
      case 1 -> in.choice(Receipt.values());
      case 2 -> in.choice(Miss.values());
      case 3 -> new Refused(in.choice(Refusal.values()));
      case 4 -> new Answered(new Response(readStatus(in), in.bytes(), HeaderCodec.read(in)));
      case 20 -> new Accepted(Mark.read(in));
      default -> throw new MalformedException("unknown kind of outcome");
    };
  }

  /** Writes what {@link #read} reads. */
  default void write(Encoder out) {
    switch (this) {
      case Answered(Response(int status, byte[] body, Headers headers)) when !headers.isEmpty() ->
          HeaderCodec.write(headers, out.tag(4).number(status).bytes(body));
      case Answered(Response response) ->
          out.tag(0).number(response.status()).bytes(response.body());
      case Receipt receipt -> out.tag(1).choice(receipt);
      case Accepted(Mark mark) -> mark.write(out.tag(20));
      case Refused(Refusal reason) -> out.tag(3).choice(reason);
      case Miss miss -> out.tag(2).choice(miss);
    }
  }

  private static int readStatus(Decoder in) {
    int status = in.count();
    if (status < 200 || status > 599) {
      throw new MalformedException("not an HTTP status: " + status);
    }
    return status;
  }
}
