package dev.holdfast.faults.check;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.http.Answer;
import java.util.List;
import java.util.Map;

/** What can be said of one exchange alone: whether it may have this status, and in this shape. */
final class StatusCheck {
  private static final Map<Integer, String> CODES =
      Map.of(409, "seat_taken", 422, "key_reused", 429, "overloaded", 503, "unavailable");

  private final List<Shut> shutTimes;
  private final Findings findings;

  StatusCheck(List<Shut> shutTimes, Findings findings) {
    this.shutTimes = shutTimes;
    this.findings = findings;
  }

  void check(Asked asked) {
    Exchange exchange = asked.exchange();
    if (exchange.status() == 404) {
      // The load asks only about shows and holds whose making has been confirmed.
      findings.add(Promise.SAVED, "something that was confirmed is not found", exchange);
    } else if (!isAllowed(asked)) {
      findings.add(Promise.CONTRACT, "this request cannot be answered with this status", exchange);
    } else if (exchange.status() >= 400) {
      checkProblem(exchange);
    }
    for (Shut shut : shutTimes) {
      if (shut.start() < exchange.start()
          && exchange.end() < shut.end()
          && Answer.isDefinite(exchange.status())
          && shut.show().equals(asked.object())) {
        findings.add(Promise.MAJORITY, "this was answered while " + shut.why(), exchange, shut);
      }
    }
  }

  private static boolean isAllowed(Asked asked) {
    int status = asked.status();
    return !Answer.isDefinite(status)
        || switch (asked.route()) {
          case CREATE -> status == 200 || status == 201;
          case HOLD ->
              status == 201
                  || status == 409
                  || (status == 422 && !asked.exchange().key().isEmpty());
          default -> status == 200;
        };
  }

  private void checkProblem(Exchange exchange) {
    String code = Json.text(Json.parse(exchange.response()), "code");
    boolean retryable = !Answer.isDefinite(exchange.status());
    if (!exchange.contentType().startsWith("application/problem+json")
        || !code.equals(CODES.get(exchange.status()))
        || (retryable && exchange.retryAfter().isEmpty())) {
      findings.add(Promise.CONTRACT, "an error lacks its type, code or Retry-After", exchange);
    }
  }
}
