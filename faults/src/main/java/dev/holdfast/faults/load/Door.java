package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Client;
import dev.holdfast.faults.http.Trust;
import dev.holdfast.faults.http.Watcher;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The way to one node. */
public final class Door {
  private static final int CROWD = 96;
  private static final int IN_FLIGHT_MAX = 400;
  private static final long TRICKLE_GAP = Time.SECOND / 20;

  private final String name;
  private final Client client;
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicLong lastTrickle = new AtomicLong();
  private volatile boolean refusing;
  private volatile boolean answering = true;

  public Door(String name, URI address, Trust trust) {
    this.name = name;
    client = new Client(address, trust);
  }

  public String name() {
    return name;
  }

  /** Returns a way to the same node that shares no connection or count with this one. */
  Door another() {
    return new Door(name, client.address(), client.trust());
  }

  Watcher watch(String show, Consumer<byte[]> listener) {
    return new Watcher(client, show, listener);
  }

  /**
   * Returns whether to send it one more request. A silent node still gets a trickle: only requests
   * that begin after it has been replaced can catch it answering from the past.
   */
  boolean admits() {
    if (!refusing && inFlight.get() < CROWD) {
      return true;
    }
    long last = lastTrickle.get();
    long now = Time.now();
    return inFlight.get() < IN_FLIGHT_MAX
        && now - last > TRICKLE_GAP
        && lastTrickle.compareAndSet(last, now);
  }

  /** Returns whether the last attempt to end had a definite answer. */
  boolean isAnswering() {
    return answering;
  }

  CompletableFuture<Exchange> send(Call call, boolean audit) {
    inFlight.incrementAndGet();
    long start = Time.now();
    return client
        .send(call, Client.PATIENCE)
        .thenApply(answer -> {
          inFlight.decrementAndGet();
          refusing = answer.status() == Answer.NOT_SENT;
          answering = answer.isDefinite();
          return new Exchange(
              start,
              Time.now(),
              name,
              call.method(),
              call.path(),
              call.key(),
              call.attempt(),
              call.body(),
              answer.status(),
              answer.contentType(),
              answer.retryAfter(),
              answer.body(),
              audit);
        });
  }

  void close() {
    client.close();
  }
}
