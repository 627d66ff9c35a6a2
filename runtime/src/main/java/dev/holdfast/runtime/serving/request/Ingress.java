package dev.holdfast.runtime.serving.request;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.serving.reply.Interim;
import dev.holdfast.runtime.serving.reply.ReplyWaiters;
import dev.holdfast.runtime.serving.reply.WaitingPlaces;
import java.util.function.Consumer;

/** Takes the requests of this node's own clients, and makes them safe to forward more than once. */
public final class Ingress {
  private final Forwarder forwarder;
  private final ReplyWaiters waiters;
  private final RuntimePorts ports;
  private final String keyPrefix;
  private long keysMade;

  /** Makes an ingress for one run of a node. */
  public Ingress(Forwarder forwarder, ReplyWaiters waiters, RuntimePorts ports) {
    this.waiters = waiters;
    this.forwarder = forwarder;
    this.ports = ports;
    // No HTTP header can hold a line feed, so no client's key can be one of these.
    keyPrefix = Long.toUnsignedString(ports.random().nextLong(), Character.MAX_RADIX) + "\n";
  }

  /** Answers a request exactly once, perhaps inline. Returns what to run if its client gives up. */
  public Runnable submit(ObjectRequest request, Consumer<Response> done) {
    return submit(request, WaitingPlaces.UNLIMITED, done);
  }

  /** The same for a client that needs one of {@code places} if its reply is deferred. */
  public Runnable submit(ObjectRequest request, WaitingPlaces places, Consumer<Response> done) {
    if (LateRepeats.has(request) && ports.format().getAsInt() < LateRepeats.FIRST_FORMAT) {
      done.accept(Problems.KEY_EXPIRED);
      return () -> {};
    }
    ObjectRequest keyed =
        request.readOnly() || request.idempotencyKey() != null
            ? request
            : request.withKey(keyPrefix + Long.toString(++keysMade, Character.MAX_RADIX), false);
    var submission = new Submission(keyed, places, done);
    submission.cancel = forwarder.carry(new Invocation.Request(keyed), submission);
    return submission;
  }

  /** A request that is with the forwarder, and then with the waiters if its reply is put off. */
  private final class Submission implements Consumer<Outcome>, Runnable {
    private final ObjectRequest request;
    private final WaitingPlaces places;
    private final Consumer<Response> done;
    private Runnable cancel = () -> {};
    private boolean cancelled;

    Submission(ObjectRequest request, WaitingPlaces places, Consumer<Response> done) {
      this.request = request;
      this.places = places;
      this.done = done;
    }

    @Override
    public void accept(Outcome outcome) {
      Response response = responseTo(outcome);
      if (Interim.is(response) && !cancelled) {
        cancel = waiters.add(request, response, places, done);
      } else {
        done.accept(response);
      }
    }

    @Override
    public void run() {
      cancelled = true;
      cancel.run();
    }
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
