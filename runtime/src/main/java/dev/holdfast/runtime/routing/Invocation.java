package dev.holdfast.runtime.routing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.backup.upload.Mark;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RequestDetails;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.serving.reply.Await;
import org.jspecify.annotations.Nullable;

/** Something to take to an object's owner. It has its effect once, however often it is taken. */
public sealed interface Invocation {
  /** Returns whom it is for. */
  ObjectAddress object();

  /** Returns roughly how much memory it takes while it waits. */
  int weightBytes();

  /** Returns whether it passes a crowd at its object, here as at the owner. */
  default boolean isUrgent() {
    return this instanceof Request(var request)
        && (request.isProbe() || request.method().equals(Await.METHOD));
  }

  /** Returns whether it and its outcome may each wait for a packet to share. */
  default boolean canWait() {
    return false;
  }

  /** Returns what to send when an earlier attempt may have run, or may yet. */
  Invocation repeated();

  /** Writes what {@link #read} reads. */
  void write(Encoder out);

  /**
   * Reads an invocation from a peer. A crowd's requests are alike, so it shares what it can with
   * the one {@code before}.
   */
  static Invocation read(Decoder in, @Nullable Invocation before) {
    return switch (in.tag()) {
      case 0 -> Delivery.read(null, in, before);
      case Delivery.MARKED -> Delivery.read(Mark.read(in), in, before);
      case 1 -> Request.read(in, before instanceof Request(var like) ? like : null);
      case 2 -> new Answer(ObjectAddress.read(in), in.bytes(), in.bytes());
      default -> throw new MalformedException("unknown kind of errand");
    };
  }

  /** A client's request. If it may write, it has a key. */
  record Request(ObjectRequest request) implements Invocation {
    private static Request read(Decoder in, @Nullable ObjectRequest like) {
      var request =
          new ObjectRequest(
              like == null ? ObjectAddress.read(in) : ObjectAddress.read(in, like.object()),
              like == null ? in.text() : in.text(like.method()),
              like == null ? in.text() : in.text(like.target()),
              in.bytes(),
              in.flag() ? in.text() : null,
              in.flag(),
              in.flag() ? in.text() : null,
              in.flag() ? Trace.read(in) : null,
              in.flag() ? RequestDetails.read(in) : null);
      String key = request.idempotencyKey();
      if (key == null ? !request.readOnly() : key.length() > ObjectRequest.KEY_LENGTH_MAX) {
        throw new MalformedException("a forwarded request lacks a proper key");
      }
      return new Request(request);
    }

    @Override
    public ObjectAddress object() {
      return request.object();
    }

    @Override
    public int weightBytes() {
      return request.weightBytes();
    }

    @Override
    public Invocation repeated() {
      String key = request.idempotencyKey();
      return key == null ? this : new Request(request.withKey(key, true));
    }

    @Override
    public void write(Encoder out) {
      request.object().write(out.tag(1));
      out.text(request.method()).text(request.target()).bytes(request.body());
      String key = request.idempotencyKey();
      out.flag(key != null);
      if (key != null) {
        out.text(key);
      }
      String caller = request.caller();
      out.flag(request.mayHaveDuplicates()).flag(caller != null);
      if (caller != null) {
        out.text(caller);
      }
      Trace.write(request.trace(), out.flag(request.trace() != null));
      RequestDetails details = request.details();
      out.flag(details != null);
      if (details != null) {
        details.write(out);
      }
    }
  }

  /**
   * A service's answer, which reached an owner that has been fenced.
   *
   * @param call the key of the call's row
   */
  record Answer(ObjectAddress object, byte[] call, byte[] body) implements Invocation {
    @Override
    public int weightBytes() {
      return 256 + body.length;
    }

    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public Invocation repeated() {
      return this;
    }

    @Override
    public void write(Encoder out) {
      object.write(out.tag(2));
      out.bytes(call).bytes(body);
    }
  }

  /**
   * A message.
   *
   * @param predecessor the last earlier message between the same two objects for which the sender
   *     has no receipt as it makes this attempt, or {@link ItemNumber#NONE}
   * @param canWait whether the receiver's entry may wait to share a sync
   * @param mark is there if the cluster has a continuous backup
   */
  record Delivery(Envelope envelope, ItemNumber predecessor, boolean canWait, @Nullable Mark mark)
      implements Invocation {
    private static final int MARKED = 20;

    private static Delivery read(@Nullable Mark mark, Decoder in, @Nullable Invocation before) {
      Envelope like = before instanceof Delivery last ? last.envelope : null;
      var envelope =
          new Envelope(
              like == null ? ObjectAddress.read(in) : ObjectAddress.read(in, like.sender()),
              like == null ? ObjectAddress.read(in) : ObjectAddress.read(in, like.receiver()),
              ItemNumber.decode(in),
              in.choice(Envelope.Kind.values()),
              like == null ? in.text() : in.text(like.handler()),
              in.bytes(),
              in.flag() ? Trace.read(in) : null);
      return new Delivery(envelope, ItemNumber.decode(in), in.flag(), mark);
    }

    @Override
    public ObjectAddress object() {
      return envelope.receiver();
    }

    @Override
    public int weightBytes() {
      return 256 + envelope.payload().length;
    }

    @Override
    public Invocation repeated() {
      return this;
    }

    @Override
    public void write(Encoder out) {
      envelope.sender().write(mark == null ? out.tag(0) : mark.write(out.tag(MARKED)));
      envelope.receiver().write(out);
      envelope.number().encode(out).choice(envelope.kind());
      out.text(envelope.handler()).bytes(envelope.payload()).flag(envelope.trace() != null);
      predecessor.encode(Trace.write(envelope.trace(), out)).flag(canWait);
    }
  }
}
