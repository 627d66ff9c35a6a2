package dev.holdfast.faults.report;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.http.Answer;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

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

  synchronized void add(List<Event> season) {
    Set<String> keys = new HashSet<>();
    for (Event event : season) {
      switch (event) {
        case Exchange exchange -> add(exchange, keys);
        case Payment _ -> payments++;
        case Push _ -> pushes++;
        default -> {}
      }
    }
  }

  private void add(Exchange exchange, Set<String> keys) {
    attempts++;
    if (Answer.isDefinite(exchange.status())) {
      if (exchange.key().isEmpty() || keys.add(exchange.key())) {
        operations++;
        holds += exchange.status() == 201 && exchange.method().equals("POST") ? 1 : 0;
      }
      latencies
          .computeIfAbsent(exchange.end() / Time.SECOND, _ -> new Histogram(2))
          .recordValue(exchange.end() - exchange.start());
    } else if (exchange.status() == Answer.SILENCE || exchange.status() == 503) {
      unknownOutcomes++;
    }
  }
}
