package dev.holdfast.runtime.forward;

import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Errand} on the node where it starts, from then until it has an outcome.
 *
 * <p>Any thread may make one, and then hand it to the loop for good. It holds all that the loop
 * needs to route and send the errand, because a request's own parts are a dozen objects in another
 * core's cache, and fetching them cost the loop more than the rest of forwarding.
 */
public final class Invocation {
  /** A larger errand costs its copying and not its parts, and would take twice its memory. */
  private static final int ENCODED_AHEAD_WEIGHT_MAX = 1024;

  final ObjectAddress object;
  final long objectHash;
  final int weightBytes;
  final boolean urgent;

  /** Whether it is a request that may write, and so is refused while an outbox is full. */
  final boolean mayWrite;

  final Consumer<Outcome> done;
  long startedAtNanos;

  /** The last attempt may have run, or may yet. */
  boolean outstanding;

  /** The number of its last attempt. */
  long attempt;

  /** Its client has gone, so it gets no further attempt. */
  boolean cancelled;

  private Errand errand;
  private byte @Nullable [] encoded;
  private boolean repeated;

  /** {@code done} is told the outcome on the loop, as {@link Forwarder#carry} says. */
  public Invocation(Errand errand, Consumer<Outcome> done) {
    this.errand = errand;
    this.done = done;
    object = errand.object();
    objectHash = object.hash();
    weightBytes = errand.weightBytes();
    urgent = errand.isUrgent();
    mayWrite = errand instanceof Errand.Request(var request) && !request.readOnly();
  }

  /** Spares the loop the encoding of the first attempt. Call it before handing this over. */
  public Invocation encodeAhead() {
    if (weightBytes <= ENCODED_AHEAD_WEIGHT_MAX) {
      var out = new Encoder(weightBytes);
      errand.write(out);
      encoded = out.toBytes();
    }
    return this;
  }

  Errand errand() {
    return errand;
  }

  /** Writes the errand for the next attempt, as {@link Errand#write} would. */
  void write(Encoder out) {
    if (encoded == null) {
      errand.write(out);
    } else {
      out.raw(encoded);
      encoded = null; // Its weight does not cover a second copy for as long as it may wait.
    }
  }

  /** Whether some attempt before the last may have run, or may yet. */
  boolean isRepeated() {
    return repeated;
  }

  /** Every later attempt carries the mark, so that the owner keeps even a refusal. */
  void markRepeated() {
    repeated = true;
    errand = errand.repeated();
    encoded = null;
  }
}
