package dev.holdfast.runtime.request;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.forward.Forwarder;
import dev.holdfast.runtime.forward.Invocation;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Takes the requests of this node's own clients, and makes them safe to forward more than once. */
public final class FrontDesk {
  private final Forwarder forwarder;
  private final RuntimePorts ports;
  private final String keyPrefix;
  private final AtomicLong keysMade = new AtomicLong();

  /** Makes a desk for one run of a node. */
  public FrontDesk(Forwarder forwarder, RuntimePorts ports) {
    this.forwarder = forwarder;
    this.ports = ports;
    // No HTTP header can hold a line feed, so no client's key can be one of these.
    keyPrefix = Long.toUnsignedString(ports.random().nextLong(), Character.MAX_RADIX) + "\n";
  }

  /** Answers a request exactly once, perhaps inline. */
  public void submit(ObjectRequest request, Consumer<Response> done) {
    forwarder.carry(prepare(request, done));
  }

  /** Makes a request ready for {@link Forwarder#carry}. Any thread may call it. */
  public Invocation prepare(ObjectRequest request, Consumer<Response> done) {
    ObjectRequest keyed =
        request.readOnly() || request.idempotencyKey() != null
            ? request
            : request.withKey(newKey(), false);
    return new Invocation(new Errand.Request(keyed), outcome -> done.accept(responseTo(outcome)))
        .encodeAhead();
  }

  private String newKey() {
    return keyPrefix + Long.toString(keysMade.incrementAndGet(), Character.MAX_RADIX);
  }

  private Response responseTo(Outcome outcome) {
    if (outcome instanceof Outcome.Answered answered) {
      return answered.response();
    }
    if (outcome instanceof Outcome.Refused(Refusal reason)) {
      return Problems.overloaded(reason);
    }
    ports.metrics().count(Count.UNAVAILABLE_REQUESTS);
    return Problems.UNAVAILABLE;
  }
}
