package dev.holdfast.runtime.request;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.forward.Forwarder;
import dev.holdfast.runtime.forward.Invocation;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.function.Consumer;

/** Takes the requests of this node's own clients, and makes them safe to forward more than once. */
public final class Ingress {
  private final Forwarder forwarder;
  private final RuntimePorts ports;
  private final String keyPrefix;
  private long keysMade;

  /** Makes a desk for one run of a node. */
  public Ingress(Forwarder forwarder, RuntimePorts ports) {
    this.forwarder = forwarder;
    this.ports = ports;
    // No HTTP header can hold a line feed, so no client's key can be one of these.
    keyPrefix = Long.toUnsignedString(ports.random().nextLong(), Character.MAX_RADIX) + "\n";
  }

  /** Answers a request exactly once, perhaps inline. Returns what to run if its client gives up. */
  public Runnable submit(ObjectRequest request, Consumer<Response> done) {
    ObjectRequest keyed =
        request.readOnly() || request.idempotencyKey() != null
            ? request
            : request.withKey(keyPrefix + Long.toString(++keysMade, Character.MAX_RADIX), false);
    return forwarder.carry(
        new Invocation.Request(keyed), outcome -> done.accept(responseTo(outcome)));
  }

  private Response responseTo(Outcome outcome) {
    if (outcome instanceof Outcome.Answered answered) {
      return answered.response();
    }
    if (outcome instanceof Outcome.Refused(var reason)) {
      ports.metrics().refused(reason);
      return Problems.overloaded(reason);
    }
    ports.metrics().count(Count.UNAVAILABLE_REQUESTS);
    return Problems.UNAVAILABLE;
  }
}
