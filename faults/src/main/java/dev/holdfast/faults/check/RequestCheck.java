package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.AT_MOST_ONCE;
import static java.util.stream.Collectors.groupingBy;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Asked.Route;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Answer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Each change must come from a request that could have made it, once, and after it was sent. */
final class RequestCheck {
  private final Case show;
  private final Map<String, List<Asked>> releases;

  RequestCheck(Case show) {
    this.show = show;
    releases = show.dossier.requests(Route.RELEASE).stream().collect(groupingBy(Asked::detail));
  }

  void run() {
    var holdsByBuyer = new HashMap<String, Hold>();
    for (Hold hold : show.ledger.holds()) {
      List<Asked> attempts = show.attemptsOf(hold.buyer());
      Hold twin = holdsByBuyer.put(hold.buyer(), hold);
      if (twin != null && !attempts.isEmpty()) {
        report("one request made both " + twin + " and " + hold, attempts);
      }
      requireCause(hold, hold.heldAt(), attempts);
      requireAsAsked(hold, attempts);
      if (hold.state().equals("released")) {
        requireCause(hold, hold.endedAt(), releases.getOrDefault(hold.id(), List.of()));
      }
    }
    show.keys().forEach(this::checkKey);
  }

  private void requireCause(Hold hold, int version, List<Asked> attempts) {
    Optional<Exchange> cause =
        Case.earliest(attempts.stream().filter(Asked::mayHaveWritten).toList());
    if (attempts.isEmpty()) {
      show.report(Promise.ONE_ORDER, "nobody asked for " + hold, show.ledger.source());
    } else if (cause.isEmpty()) {
      report("every attempt was refused, and yet there is " + hold, attempts);
    } else {
      show.requireFresh(version - 1, cause.get().start(), cause.get());
    }
  }

  private void requireAsAsked(Hold hold, List<Asked> attempts) {
    for (Asked asked : attempts) {
      if (asked.status() == 409) {
        report("a buyer was told that the seats were taken, and yet there is " + hold, attempts);
      }
    }
    if (!attempts.isEmpty()) {
      Exchange first = attempts.getFirst().exchange();
      if (!Hold.seatsOf(Json.parse(first.request())).equals(hold.seats())) {
        show.report(Promise.ONE_ORDER, "these are not the seats of " + hold, first);
      }
    }
  }

  /**
   * Every definite answer is kept under its key. So all attempts at one request must get the same
   * answer, and another request under the key must get 422.
   */
  private void checkKey(List<Asked> attempts) {
    Exchange original = Case.earliest(attempts).orElseThrow();
    List<Exchange> answered =
        attempts.stream()
            .map(Asked::exchange)
            .filter(it -> Answer.isDefinite(it.status()))
            .toList();
    Optional<Exchange> kept = answered.stream().filter(it -> isSame(it, original)).findFirst();
    for (Exchange other : answered) {
      if (isSame(other, original)) {
        if (other.status() == 422) {
          show.report(AT_MOST_ONCE, "a true repeat was taken for a reuse of its key", other);
        } else {
          show.findings.reading(other, () -> requireEqual(other, kept.orElseThrow()));
        }
      } else if (kept.isPresent() && other.status() != 422) {
        show.report(AT_MOST_ONCE, "a key was reused, and not refused", other, kept.orElseThrow());
      }
    }
  }

  private void requireEqual(Exchange repeat, Exchange first) {
    if (repeat != first
        && (repeat.status() != first.status()
            || !Json.parse(repeat.response()).equals(Json.parse(first.response())))) {
      show.report(AT_MOST_ONCE, "a repeat did not get the first answer", repeat, first);
    }
  }

  private static boolean isSame(Exchange one, Exchange other) {
    return one.path().equals(other.path()) && one.request().equals(other.request());
  }

  private void report(String explanation, List<Asked> attempts) {
    show.report(
        AT_MOST_ONCE,
        explanation,
        attempts.stream().map(Asked::exchange).limit(5).toArray(Exchange[]::new));
  }
}
