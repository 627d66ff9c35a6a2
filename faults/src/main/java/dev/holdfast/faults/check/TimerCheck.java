package dev.holdfast.faults.check;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Holds must expire on time. The promise is by the owner's clock and while there is an owner, so a
 * hold counts as late only if the show kept answering all through a second after its deadline, and
 * no clock was wrong.
 */
final class TimerCheck {
  private static final long TICK = Time.SECOND / 5;

  /** The first and last answers in a row of this many ticks are more than a second apart. */
  private static final int TICKS_LATE = 7;

  /** Clocks keep milliseconds, and are slewed. */
  private static final long CLOCK_GRAIN = 2000;

  private final Case show;

  /** For each tick, the lowest version given to a read that began and ended within it. */
  private final Map<Long, Sighting> served = new HashMap<>();

  TimerCheck(Case show) {
    this.show = show;
  }

  void run() {
    for (Sighting seen : show.dossier.sightings()) {
      if (seen.event() instanceof Exchange read
          && read.method().equals("GET")
          && read.path().startsWith("/shows/")
          && read.start() / TICK == read.end() / TICK) {
        served.merge(read.start() / TICK, seen, (a, b) -> a.version() <= b.version() ? a : b);
      }
    }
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
    int row = 0;
    for (long tick = (made.get().time() + show.holdMicros) / TICK + 1; tick <= end / TICK; tick++) {
      Sighting read = served.get(tick);
      row = read != null && read.version() < hold.decidedAt() ? row + 1 : 0;
      if (read != null && row == TICKS_LATE) {
        report(hold + " was still held over a second after its time", read, request);
        return;
      }
    }
  }

  private void report(String explanation, Sighting seen, Exchange request) {
    boolean clockWasWrong =
        show.faults.stream()
            .anyMatch(it ->
                it.kind().equals(Fault.CLOCK_JUMP) && it.overlaps(request.start(), seen.time()));
    if (!clockWasWrong) {
      show.report(Promise.TIMERS, explanation, seen.event(), request);
    }
  }
}
