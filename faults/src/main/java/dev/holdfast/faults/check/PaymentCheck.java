package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.PAYMENTS;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Payment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The provider must get exactly the calls that the ledger owes it, and be obeyed. */
final class PaymentCheck {
  /** A 200 this long before a hold's deadline has had time to reach the owner. */
  private static final long IN_GOOD_TIME = Time.SECOND / 2;

  private final Case show;
  private final Map<String, Payment> callsByKey;

  /** A call is known by the version that caused it. */
  private final Map<Integer, List<Payment>> attemptsByVersion = new HashMap<>();

  /** Takes the calls seen so far by their keys, since those must differ between shows too. */
  PaymentCheck(Case show, Map<String, Payment> callsByKey) {
    this.show = show;
    this.callsByKey = callsByKey;
  }

  void run() {
    for (Payment payment : show.dossier.payments()) {
      show.findings.reading(payment, () -> checkAttempt(payment));
    }
    for (Hold hold : show.ledger.holds()) {
      requireSettled(hold, hold.heldAt(), "charge");
      if (hold.isRefunded()) {
        requireSettled(hold, hold.endedAt(), "refund");
      }
      if (hold.paidAt() != Hold.NEVER) {
        requireWord(hold, "approved");
      } else if (hold.state().equals("declined")) {
        requireWord(hold, "declined");
      } else if (hold.state().equals("expired")) {
        Case.earliest(show.attemptsOf(hold.buyer())).ifPresent(it -> requireSilence(hold, it));
      } else if (hold.state().equals("held")) {
        show.report(PAYMENTS, "nothing ever became of " + hold, show.ledger.source());
      }
    }
  }

  /** Returns the attempts at a hold's charge, once this check has run. */
  List<Payment> chargesOf(Hold hold) {
    return attemptsByVersion.getOrDefault(hold.heldAt(), List.of());
  }

  private void checkAttempt(Payment payment) {
    JsonNode body = Json.parse(payment.request());
    int version = Json.integer(body, "version");
    Optional<Hold> owed =
        show.ledger.hold(Json.text(body, "hold")).filter(hold -> owes(hold, payment.path(), body));
    if (owed.isEmpty()) {
      String truth = show.ledger.describe(version);
      show.report(
          Promise.NO_LOST_EFFECT, "the provider got this, but in the end " + truth, payment);
      return;
    }
    List<Payment> attempts = attemptsByVersion.computeIfAbsent(version, _ -> new ArrayList<>());
    attempts.add(payment);
    Payment namesake = callsByKey.putIfAbsent(payment.key(), payment);
    if (payment.key().isEmpty()) {
      show.report(PAYMENTS, "a call has no key", payment);
    } else if (!payment.key().equals(attempts.getFirst().key())) {
      show.report(PAYMENTS, "one call came under two keys", payment, attempts.getFirst());
    } else if (namesake != null && attempts.size() == 1) {
      show.report(PAYMENTS, "two calls came under one key", payment, namesake);
    }
  }

  private static boolean owes(Hold hold, String path, JsonNode body) {
    int version = Json.integer(body, "version");
    if (path.endsWith("/refunds")) {
      return hold.isRefunded() && hold.endedAt() == version;
    }
    return path.endsWith("/charges")
        && hold.heldAt() == version
        && hold.buyer().equals(Json.text(body, "buyer"))
        && hold.seats().equals(Hold.seatsOf(body));
  }

  private void requireSettled(Hold hold, int version, String call) {
    List<Payment> attempts = attemptsByVersion.getOrDefault(version, List.of());
    if (attempts.isEmpty()) {
      show.report(PAYMENTS, "no " + call + " ever came for " + hold, show.ledger.source());
    } else if (attempts.stream().noneMatch(attempt -> attempt.status() == 200)) {
      show.report(PAYMENTS, "the " + call + " for " + hold + " was given up", attempts.getLast());
    }
  }

  private void requireSilence(Hold hold, Exchange request) {
    chargesOf(hold).stream()
        .filter(it -> it.status() == 200 && wasInTime(it, request.start()))
        .findFirst()
        .ifPresent(it -> show.report(PAYMENTS, hold + " was answered in time", it, request));
  }

  /** A hold's time goes by its owner's clock, so it is unknown if a clock was wrong by then. */
  private boolean wasInTime(Payment answer, long asked) {
    long arrived = answer.end() + IN_GOOD_TIME;
    return arrived < asked + show.holdMicros && !show.hadWrongClock(asked, arrived);
  }

  private void requireWord(Hold hold, String word) {
    show.frontier
        .firstOf(hold.decidedAt())
        .filter(seen ->
            chargesOf(hold).stream()
                .noneMatch(it -> it.end() <= seen.time() && it.response().contains(word)))
        .ifPresent(seen ->
            show.report(PAYMENTS, "the provider had not " + word + " " + hold, seen.event()));
  }
}
