package dev.holdfast.faults.check;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** One show, ready to be judged: what was seen, what is true, and what all the checks look up. */
final class Case {
  final Dossier dossier;
  final Ledger ledger;
  final Frontier frontier;
  final List<Fault> faults;
  final Findings findings;
  final int seats;
  final long holdMicros;

  private final Map<String, List<Asked>> attemptsByKey = new HashMap<>();
  private final Map<String, List<Asked>> attemptsByBuyer = new HashMap<>();

  Case(Dossier dossier, Exchange creation, Ledger ledger, List<Fault> faults, Findings findings) {
    this.dossier = dossier;
    this.ledger = ledger;
    this.faults = faults;
    this.findings = findings;
    frontier = new Frontier(dossier.sightings());
    JsonNode settings = Json.parse(creation.request());
    seats = Json.integer(settings, "seats");
    holdMicros = Json.integer(settings, "holdMillis") * 1000L;
    for (Asked asked : dossier.requests()) {
      if (!asked.exchange().key().isEmpty()) {
        attemptsByKey.computeIfAbsent(asked.exchange().key(), _ -> new ArrayList<>()).add(asked);
      }
      if (asked.route() == Asked.Route.HOLD) {
        String buyer = Json.text(Json.parse(asked.exchange().request()), "buyer");
        attemptsByBuyer.computeIfAbsent(buyer, _ -> new ArrayList<>()).add(asked);
      }
    }
  }

  /** Returns the requests under each key. */
  Iterable<List<Asked>> keys() {
    return attemptsByKey.values();
  }

  List<Asked> attemptsOf(String buyer) {
    return attemptsByBuyer.getOrDefault(buyer, List.of());
  }

  /** Returns when a request began. A repeat may get the answer to its key's first attempt. */
  long began(Asked asked) {
    return earliest(attemptsByKey.getOrDefault(asked.exchange().key(), List.of(asked)))
        .orElse(asked.exchange())
        .start();
  }

  static Optional<Exchange> earliest(List<Asked> attempts) {
    return attempts.stream().map(Asked::exchange).min((a, b) -> Long.compare(a.start(), b.start()));
  }

  boolean hadWrongClock(long from, long to) {
    return faults.stream()
        .anyMatch(it -> it.kind().equals(Fault.CLOCK_JUMP) && it.overlaps(from, to));
  }

  /** Returns whether a version is in the ledger, and reports it as lost if not. */
  boolean survives(int version, Promise promise, Event witness) {
    if (version < 0 || version > ledger.version()) {
      report(promise, "version " + version + " was seen, but " + ledger.describe(version), witness);
      return false;
    }
    return true;
  }

  /** Reports it if someone had seen past a version before the given time. */
  void requireFresh(int version, long began, Event event) {
    frontier
        .beyond(version, began)
        .ifPresent(seen ->
            report(
                Promise.FRESH,
                "this was served from version %d, but began %,d µs after version %d was seen"
                    .formatted(version, began - seen.time(), seen.version()),
                event,
                seen.event()));
  }

  void report(Promise promise, String explanation, Event... evidence) {
    findings.add(promise, dossier.show() + ": " + explanation, evidence);
  }
}
