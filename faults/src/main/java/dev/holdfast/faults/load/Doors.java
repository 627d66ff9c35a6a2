package dev.holdfast.faults.load;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends requests to any node that will take them, and records each attempt. */
final class Doors {
  private static final Duration IMPATIENCE = Duration.ofMillis(700);

  private final List<Door> doors;
  private final Recorder recorder;
  private final AtomicInteger unrecorded = new AtomicInteger();

  Doors(List<Door> doors, Recorder recorder) {
    this.doors = doors;
    this.recorder = recorder;
  }

  List<Door> all() {
    return doors;
  }

  Door any() {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(doors.size());
      for (int i = 0; i < doors.size(); i++) {
        Door door = doors.get((first + i) % doors.size());
        if (door.admits()) {
          return door;
        }
      }
      Time.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(5, 100)));
    }
  }

  /** Avoids a machine that is gone for good, if it can. */
  Door answering() {
    List<Door> sound = doors.stream().filter(Door::isAnswering).toList();
    return sound.isEmpty() ? any() : sound.get(ThreadLocalRandom.current().nextInt(sound.size()));
  }

  CompletableFuture<Exchange> send(Door door, Season season, Call call) {
    unrecorded.incrementAndGet();
    return door.send(call, false)
        .thenApply(exchange -> {
          recorder.record(season.name(), exchange);
          unrecorded.decrementAndGet();
          return exchange;
        });
  }

  /** Makes one attempt, and returns its answer if that is definite. */
  Optional<Exchange> once(Season season, Call call) {
    return Optional.of(send(any(), season, call).join()).filter(Doors::isDefinite);
  }

  /**
   * Repeats a request until it has a definite answer or the limit passes. An impatient client
   * repeats it while an earlier attempt is still on its way.
   */
  Optional<Exchange> insist(Season season, Call call, boolean impatient, Duration limit) {
    long deadline = Time.after(limit);
    for (int attempt = call.attempt(); Time.now() < deadline; attempt++) {
      var sent = send(any(), season, call.key().isEmpty() ? call : call.withAttempt(attempt));
      var answer = impatient ? within(IMPATIENCE, sent) : Optional.of(sent.join());
      if (answer.filter(Doors::isDefinite).isPresent()) {
        return answer;
      }
      Time.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(20, 200)));
    }
    return Optional.empty();
  }

  /** Returns whether every attempt has ended and been recorded. */
  boolean areIdle() {
    return unrecorded.get() == 0;
  }

  private static Optional<Exchange> within(Duration wait, CompletableFuture<Exchange> sent) {
    return sent.thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), wait.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  static boolean isDefinite(Exchange exchange) {
    return Answer.isDefinite(exchange.status());
  }
}
