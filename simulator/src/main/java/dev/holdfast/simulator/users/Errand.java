package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Promise.IDEMPOTENCY;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.world.Machine;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request and all attempts at it, whose answers must add up to its having run at most once. */
public final class Errand {
  private final Internet internet;
  private final Internet.Request request;
  private final Predicate<Answer> changedTheShow;
  private final Consumer<Answer> onDefinite;
  private int attempts;
  private int attemptsWithoutEffect;
  private @Nullable Answer latest;
  private @Nullable Answer definite;
  private @Nullable Answer kept;

  Errand(
      Internet internet,
      Internet.Request request,
      Predicate<Answer> changedTheShow,
      Consumer<Answer> onDefinite) {
    this.internet = internet;
    this.request = request;
    this.changedTheShow = changedTheShow;
    this.onDefinite = onDefinite;
  }

  /** Makes one more attempt. */
  public Errand sendTo(Machine machine) {
    internet.send(machine, request, ++attempts, this::onAnswer);
    return this;
  }

  /** Tries one node after another until there is a definite answer, and is often impatient. */
  public Errand persist() {
    if (definite == null) {
      sendTo(internet.anyMachine());
      long timeout = internet.dice().scaled(millis(attempts == 1 ? 2 : 100), seconds(3));
      internet.scheduler().after(timeout, this::persist);
    }
    return this;
  }

  /** The first answer that an object gave. */
  public Optional<Answer> outcome() {
    return Optional.ofNullable(definite);
  }

  /** The last answer of any kind. */
  public Optional<Answer> latest() {
    return Optional.ofNullable(latest);
  }

  /** Whether the answers leave open that the request has changed the show. */
  boolean mayHaveHadEffect() {
    return kept != null ? changedTheShow.test(kept) : attemptsWithoutEffect < attempts;
  }

  /** Sends other bytes under the key, which is taken once the show has answered the request. */
  void misuseKey() {
    if (kept != null && request.key() != null) {
      var other =
          new Internet.Request(
              request.method(), request.target(), request.body() + " ", request.key());
      internet.send(
          internet.anyMachine(),
          other,
          1,
          answer ->
              IDEMPOTENCY.check(
                  !answer.isDefinite() || answer.status() == 422,
                  () -> "another body under the key of " + request + " got " + answer));
    }
  }

  private void onAnswer(Answer answer) {
    latest = answer;
    boolean changed = answer.isDefinite() && changedTheShow.test(answer);
    if (!changed && answer.status() != 503) {
      attemptsWithoutEffect++;
    }
    if (!answer.isDefinite()) {
      return;
    }
    if (request.key() != null) {
      Answer first = kept;
      IDEMPOTENCY.check(
          first == null || first.equals(answer),
          () -> request + " got " + first + ", and then " + answer);
      kept = answer;
    }
    if (definite == null) {
      definite = answer;
    }
    onDefinite.accept(answer);
  }

  @Override
  public String toString() {
    return request + " after " + attempts + " attempts, lastly " + latest;
  }
}
