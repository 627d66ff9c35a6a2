package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.SAVED;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Asked.Route;
import dev.holdfast.faults.history.Event.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Each answer must be the one that the ledger gives at its version, and must not be stale. */
final class AnswerCheck {
  private final Case show;
  private final Ledger ledger;

  AnswerCheck(Case show) {
    this.show = show;
    ledger = show.ledger;
  }

  void run() {
    for (Asked asked : show.dossier.requests()) {
      if (asked.hasVersion()) {
        show.findings.reading(asked.exchange(), () -> check(asked));
      }
    }
  }

  private void check(Asked asked) {
    Exchange exchange = asked.exchange();
    JsonNode answer = Json.parse(exchange.response());
    int version = Json.integer(answer, "version");
    boolean confirmed = exchange.status() == 201 || asked.route() == Route.RELEASE;
    Promise promise = confirmed ? SAVED : NO_LOST_EFFECT;
    show.requireFresh(version, show.began(asked), exchange);
    if (show.survives(version, promise, exchange)) {
      disagreement(asked, answer, version)
          .ifPresent(truth -> show.report(promise, "this was answered, but " + truth, exchange));
    }
  }

  private Optional<String> disagreement(Asked asked, JsonNode answer, int version) {
    return switch (asked.route()) {
      case HOLD -> {
        JsonNode request = Json.parse(asked.exchange().request());
        yield asked.status() == 201 ? grant(request, answer, version) : refusal(request, version);
      }
      case RECORD -> record(asked.detail(), answer, version);
      case RELEASE ->
          Hold.parse(answer).endedAt() == Hold.NEVER
              ? Optional.of("a released hold must have ended")
              : record(asked.detail(), answer, version);
      case SEAT -> seat(Integer.parseInt(asked.detail()), answer, version);
      case SUMMARY -> summary(answer, version);
      case LIST -> page(asked, answer, version);
      case CREATE, ACCOUNT -> Optional.empty();
    };
  }

  private Optional<String> grant(JsonNode request, JsonNode answer, int version) {
    boolean kept =
        ledger
            .hold(Json.text(answer, "hold"))
            .filter(hold -> hold.heldAt() == version)
            .filter(hold -> hold.buyer().equals(Json.text(request, "buyer")))
            .filter(hold -> hold.seats().equals(Hold.seatsOf(answer)))
            .isPresent();
    return kept ? Optional.empty() : Optional.of("in the end " + ledger.describe(version));
  }

  private Optional<String> refusal(JsonNode request, int version) {
    boolean taken =
        Hold.seatsOf(request).stream().anyMatch(seat -> ledger.occupant(seat, version).isPresent());
    return taken ? Optional.empty() : Optional.of("at that version all its seats were free");
  }

  private Optional<String> record(String id, JsonNode answer, int version) {
    Optional<Hold> truth =
        ledger.hold(id).filter(hold -> hold.heldAt() <= version).map(hold -> hold.at(version));
    return compare(Optional.of(Hold.parse(answer)), truth);
  }

  private Optional<String> seat(int seat, JsonNode answer, int version) {
    String hold = answer.required("hold").isNull() ? "no hold" : Json.text(answer, "hold");
    return compare(
        List.of(Json.text(answer, "state"), hold),
        List.of(
            Ledger.SEAT_STATES.get(ledger.seatState(seat, version)),
            ledger.occupant(seat, version).map(Hold::id).orElse("no hold")));
  }

  private Optional<String> summary(JsonNode answer, int version) {
    String counts = "%d seats, %d free, %d held and %d sold";
    int held = ledger.heldSeats(version);
    int sold = ledger.soldSeats(version);
    return compare(
        counts.formatted(
            Json.integer(answer, "seats"),
            Json.integer(answer, "free"),
            Json.integer(answer, "held"),
            Json.integer(answer, "sold")),
        counts.formatted(show.seats, show.seats - held - sold, held, sold));
  }

  /** A page may be short, but it may skip nothing, and is empty only at the end. */
  private Optional<String> page(Asked asked, JsonNode answer, int version) {
    if (asked.exchange().audit()) {
      return Optional.empty();
    }
    List<Hold> listed = answer.required("holds").valueStream().map(Hold::parse).toList();
    int length = Math.clamp(listed.size(), 1, asked.query("limit"));
    var truth = new ArrayList<Hold>();
    for (int at = asked.query("after") + 1; at <= version && truth.size() < length; at++) {
      Optional<Hold> hold = ledger.changedAt(at);
      if (hold.isPresent() && hold.get().heldAt() == at) {
        truth.add(hold.get().at(version));
      }
    }
    return compare(listed, truth);
  }

  private static Optional<String> compare(Object answered, Object truth) {
    return Objects.equals(answered, truth)
        ? Optional.empty()
        : Optional.of("the final history gives, at that version: " + truth);
  }
}
