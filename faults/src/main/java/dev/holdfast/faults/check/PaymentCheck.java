package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.PAYMENTS;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Payment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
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
    long expired =
        show.frontier
            .firstOf(hold.endedAt())
            .map(Frontier.Sighting::time)
            .orElse(show.ledger.source().end());
    attemptsByVersion.getOrDefault(hold.heldAt(), List.of()).stream()
        .filter(it -> it.status() == 200)
        .filter(it -> it.end() < request.start() + show.holdMicros - IN_GOOD_TIME)
        .filter(it -> !couldNotBeKnown(it, request.start(), expired))
        .findFirst()
        .ifPresent(it -> show.report(PAYMENTS, hold + " was answered in time", it, request));
  }

  /**
   * An answer that is lost with its owner can be learnt only by asking again. So it takes two
   * faults to excuse an expiry: one of a node that could have lost this answer, and one of the
   * provider after it. A clock that is wrong excuses it too.
   */
  private boolean couldNotBeKnown(Payment answer, long asked, long expired) {
    return hadFault(it -> it.kind().equals(Fault.CLOCK_JUMP), asked, expired)
        || (hadFault(it -> !it.struck(Fault.PROVIDER), answer.start(), expired)
            && hadFault(it -> it.struck(Fault.PROVIDER), answer.end(), expired));
  }

  private boolean hadFault(Predicate<Fault> kind, long from, long to) {
    return show.faults.stream().anyMatch(it -> kind.test(it) && it.overlaps(from, to));
  }

  private void requireWord(Hold hold, String word) {
    show.frontier
        .firstOf(hold.decidedAt())
        .filter(seen ->
            attemptsByVersion.getOrDefault(hold.heldAt(), List.of()).stream()
                .noneMatch(it -> it.end() <= seen.time() && it.response().contains(word)))
        .ifPresent(seen ->
            show.report(PAYMENTS, "the provider had not " + word + " " + hold, seen.event()));
  }
}
