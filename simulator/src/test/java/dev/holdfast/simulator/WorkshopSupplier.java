package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.CALLS_STOP_WHEN_TOLD;
import static dev.holdfast.simulator.core.Promise.TURNS_MATCH_THE_MODEL;
import static dev.holdfast.simulator.core.Time.millis;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.CallTransport.Filed;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.simulator.Workshop.Order;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.world.Outside;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The service that {@link Workshop}s call. It treats each attempt by chance, and judges it. */
final class WorkshopSupplier implements Outside {
  private static final byte[] NO_BODY = {};

  boolean isDown;

  private final Scheduler scheduler;
  private final Dice dice;
  private final LongSupplier slowestClockMillis;
  private final boolean putsOff;
  private final Set<Long> actedOn = new HashSet<>();
  private final Set<Long> denied = new HashSet<>();
  private final Set<Long> answered = new HashSet<>();
  private final Map<Long, Long> cancelledAt = new HashMap<>();
  private final Set<Long> putOff = new HashSet<>();

  WorkshopSupplier(Scheduler scheduler, Dice dice, LongSupplier slowestClockMillis) {
    this.scheduler = scheduler;
    this.dice = dice;
    this.slowestClockMillis = slowestClockMillis;
    putsOff = dice.chance(0.5);
  }

  /** A client has been shown this version, so what it says of its calls is final. */
  void onShown(WorkshopModel model) {
    model.cancelled.forEach(serial -> cancelledAt.putIfAbsent(serial, scheduler.now()));
    denied.addAll(model.denied);
    model.denied.forEach(this::checkDenial);
    for (long serial : model.unanswered) {
      TURNS_MATCH_THE_MODEL.check(
          !answered.contains(serial),
          () -> "order " + serial + " was answered, and its object was told that it was not");
    }
  }

  /** A restore undoes what came after its backup, but not what this service has done since. */
  void forgetWhatWasShown() {
    cancelledAt.clear();
    denied.clear();
  }

  /** Whether a call has been told to wait for longer than any seed lasts. */
  boolean hasPutOff(long serial) {
    return putOff.contains(serial);
  }

  @Override
  public void send(Attempt attempt, Consumer<Outcome> done) {
    TURNS_MATCH_THE_MODEL.check(
        attempt.destination().name().equals(Workshops.SUPPLIER),
        () -> new String(attempt.body(), UTF_8));
    Order order = Json.read(attempt.body(), Order.class);
    long lateMillis = slowestClockMillis.getAsLong() - order.deadlineMillis();
    CALLS_STOP_WHEN_TOLD.check(
        lateMillis <= 0, () -> order + " was sent " + lateMillis + " ms late");
    Long cancelled = cancelledAt.get(order.serial());
    CALLS_STOP_WHEN_TOLD.check(
        cancelled == null, () -> order + " was sent, though known to be cancelled at " + cancelled);
    Outcome outcome = treat(order.serial(), attempt);
    scheduler.after(dice.scaled(millis(1), millis(300)), () -> done.accept(outcome));
  }

  private Outcome treat(long serial, Attempt attempt) {
    if (isDown) {
      return new Failed(Failure.UNSENT, "down");
    } else if (putsOff && dice.chance(0.03)) {
      putOff.add(serial);
      return comeBackAfter(3000);
    } else if (dice.chance(0.3)) {
      return dice.chance(0.5)
          ? new Failed(Failure.UNSENT, "refused")
          : comeBackAfter(dice.below(8));
    }
    actedOn.add(serial);
    checkDenial(serial);
    byte[] body = new byte[(int) dice.scaled(1, 5000)];
    if (dice.chance(0.15)) {
      return new Failed(dice.chance(0.5) ? Failure.BROKEN : Failure.SILENT, "no answer");
    }
    if (dice.chance(0.15)) {
      return new Answered(502, body);
    }
    answered.add(serial);
    // Memory is seldom short here, so the largest answers go to a file in any case.
    boolean fits = attempt.room().tryHold(body.length);
    return attempt
        .room()
        .newFile()
        .filter(file -> (!fits || body.length > 2000) && file.tryAppend(body))
        .<Outcome>map(file -> new Filed(200, file, Headers.NONE))
        .orElseGet(() -> fits ? new Answered(200, body) : new Failed(Failure.BROKEN, "no room"));
  }

  private void checkDenial(long serial) {
    CALLS_STOP_WHEN_TOLD.check(
        !denied.contains(serial) || !actedOn.contains(serial),
        () -> "order " + serial + " took effect, and its object was told that it had not");
  }

  private static Outcome comeBackAfter(int seconds) {
    return new Answered(429, NO_BODY, Headers.NONE.with("Retry-After", Integer.toString(seconds)));
  }
}
