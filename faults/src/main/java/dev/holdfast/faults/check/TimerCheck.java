package dev.holdfast.faults.check;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Push;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Holds must expire on time, unless a clock was wrong. No read that is sent over a second after a
 * hold's time may find it held, unless that hold has a cause of doubt, and then it never expires.
 */
final class TimerCheck {
  /** Clocks keep milliseconds, and are slewed. */
  private static final long CLOCK_GRAIN = 2000;

  private final Case show;
  private final Doubts doubts;

  /** The show's reads and first maps, in the order in which they were sent. */
  private final List<Sighting> reads;

  TimerCheck(Case show, Doubts doubts) {
    this.show = show;
    this.doubts = doubts;
    var watchers = new HashSet<Long>();
    reads =
        show.dossier.sightings().stream()
            .filter(seen ->
                switch (seen.event()) {
                  case Exchange it -> it.method().equals("GET") && it.path().startsWith("/shows/");
                  case Push it -> watchers.add(it.watcher());
                  default -> false;
                })
            .sorted(Comparator.comparingLong(seen -> seen.event().start()))
            .toList();
  }

  void run() {
    for (Hold hold : show.ledger.holds()) {
      Case.earliest(show.attemptsOf(hold.buyer()))
          .ifPresent(request -> {
            checkNotEarly(hold, request);
            checkNotLate(hold, request);
          });
    }
  }

  private void checkNotEarly(Hold hold, Exchange request) {
    if (hold.state().equals("expired")) {
      show.frontier
          .firstOf(hold.endedAt())
          .filter(seen -> seen.time() + CLOCK_GRAIN < request.start() + show.holdMicros)
          .ifPresent(seen -> report(hold + " expired early", seen, request));
    }
  }

  private void checkNotLate(Hold hold, Exchange request) {
    Optional<Sighting> made = show.frontier.firstOf(hold.heldAt());
    if (made.isEmpty()) {
      return;
    }
    long end =
        show.frontier
            .firstOf(hold.decidedAt())
            .map(Sighting::time)
            .orElse(show.ledger.source().end());
    long lateAfter = made.get().time() + show.holdMicros + Time.SECOND + CLOCK_GRAIN;
    int timely = Search.count(reads.size(), i -> reads.get(i).event().start() <= lateAfter);
    reads.subList(timely, reads.size()).stream()
        .takeWhile(read -> read.event().start() <= end)
        .filter(read -> read.version() < hold.decidedAt())
        .findFirst()
        .ifPresent(read -> requireDoubt(hold, request, read));
  }

  private void requireDoubt(Hold hold, Exchange request, Sighting read) {
    String late = hold + " was still held over a second after its time";
    if (hold.state().equals("expired")) {
      report(late + ", and expired after that", read, request);
    } else if (!doubts.hadCause(hold, request.start(), read.time())) {
      report(late + ", with no cause of doubt", read, request);
    }
  }

  private void report(String explanation, Sighting seen, Exchange request) {
    if (!show.hadWrongClock(request.start(), seen.time())) {
      show.report(Promise.TIMERS, explanation, seen.event(), request);
    }
  }
}
