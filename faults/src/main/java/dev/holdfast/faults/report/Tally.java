package dev.holdfast.faults.report;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Conversation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.history.Event.Update;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.forum.Line;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** Counts what a record holds, so that a clean verdict can be told from an empty one. */
final class Tally {
  /** For each second, the microseconds that the attempts which ended in it took to be answered. */
  final NavigableMap<Long, Histogram> latencies = new TreeMap<>();

  /** Requests that got a definite answer. All attempts and repeats under one key count as one. */
  long operations;

  long attempts;
  long holds;
  long unknownOutcomes;
  long payments;
  long pushes;
  long sockets;

  /** Only a record of Notebooks has these. */
  final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);

  final Map<Operation, Long> successes = new EnumMap<>(Operation.class);

  /** Reads that showed a component of one jar in a value that the other jar had written last. */
  long keptComponents;

  synchronized void add(List<Event> season) {
    Set<String> keys = new HashSet<>();
    for (Event event : season) {
      switch (event) {
        case Exchange exchange -> add(exchange, keys);
        case Payment _ -> payments++;
        case Invocation invocation -> add(invocation);
        case Push _, Update _ -> pushes++;
        case Conversation socket -> {
          sockets++;
          pushes += Line.parseAll(socket.heard()).size();
        }
        default -> {}
      }
    }
  }

  String ofLarkfield() {
    return "%,d operations in %,d attempts: %,d holds granted, %,d outcomes unknown"
        .formatted(operations, attempts, holds, unknownOutcomes);
  }

  String ofForums() {
    return "%,d operations in %,d attempts, and %,d sockets"
        .formatted(operations, attempts, sockets);
  }

  String ofNotebooks() {
    return ("%,d calls of the clients: %s%n  the successes: %s%n"
            + "  %,d reads showed a component that the other jar had to keep")
        .formatted(attempts, outcomes, successes, keptComponents);
  }

  private void add(Exchange exchange, Set<String> keys) {
    attempts++;
    if (Answer.isDefinite(exchange.status())) {
      if (exchange.key().isEmpty() || keys.add(exchange.key())) {
        operations++;
        holds += exchange.status() == 201 && exchange.method().equals("POST") ? 1 : 0;
      }
      time(exchange.start(), exchange.end());
    } else if (exchange.status() == Answer.SILENCE || exchange.status() == 503) {
      unknownOutcomes++;
    }
  }

  private void add(Invocation call) {
    attempts++;
    outcomes.merge(call.outcome(), 1L, Long::sum);
    if (call.outcome().isDefinite()) {
      operations++;
      time(call.start(), call.end());
    }
    if (call.outcome() == Outcome.SUCCEEDED) {
      successes.merge(call.operation(), 1L, Long::sum);
      if (call.operation() == Operation.READ
          && Json.parse(call.response()).findParents("token").stream().anyMatch(Tally::wasKept)) {
        keptComponents++;
      }
    }
  }

  private static boolean wasKept(JsonNode value) {
    return Stream.of("writtenByV1", "writtenByV2")
        .map(value::path)
        .anyMatch(signature -> signature.isString() && !signature.equals(value.path("token")));
  }

  private void time(long start, long end) {
    latencies.computeIfAbsent(end / Time.SECOND, _ -> new Histogram(2)).recordValue(end - start);
  }
}
