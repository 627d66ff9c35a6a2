package dev.holdfast.bench.audit;

import dev.holdfast.bench.record.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a run has recorded of the causes that, by the contract, put a show's charges in doubt. */
final class Doubts {
  /** A node may begin an attempt or lose a show this much sooner or later than outsiders see. */
  private static final long IN_TRANSIT_MICROS = 500_000;

  /** The contract's 300 ms, less what answers that were already on their way can hide. */
  private static final long STALL_MICROS = 250_000;

  private final List<Fact.NewEpoch> epochs = new ArrayList<>();
  private final NavigableSet<Long> outages = new TreeSet<>();
  private final NavigableSet<Long> turnedAway = new TreeSet<>();

  /** When each time began in which the show gave no answer for as long as a stall lasts. */
  private final NavigableMap<Long, Long> silencesByEnd = new TreeMap<>();

  private long lastAnswerMicros = -1;

  void accept(Fact.Mishap mishap) {
    switch (mishap) {
      case Fact.NewEpoch epoch -> epochs.add(epoch);
      case Fact.Outage(long atMicros) -> outages.add(atMicros);
      case Fact.TurnedAway(long atMicros) -> turnedAway.add(atMicros);
    }
  }

  /** Takes the times of the show's answers, in ascending order. */
  void answered(long micros) {
    if (lastAnswerMicros >= 0 && micros - lastAnswerMicros >= STALL_MICROS) {
      silencesByEnd.put(micros, lastAnswerMicros);
    }
    lastAnswerMicros = micros;
  }

  /** Why a hold that was made after one time, and found held at another, was in doubt by then. */
  Optional<String> causeFor(ListedHold hold, long made, long found) {
    if (epochs.stream()
        .anyMatch(it -> it.fromMicros() <= found && made <= it.toMicros() + IN_TRANSIT_MICROS)) {
      return Optional.of("a new epoch");
    }
    // Once a whole 200 has arrived, the charge has no further attempt that could break.
    long until = Math.min(found - IN_TRANSIT_MICROS, hold.answeredMicros()) + IN_TRANSIT_MICROS;
    if (anyBetween(outages, made, until) || wasTurnedAway(hold, made, until)) {
      return Optional.of("a broken connection");
    }
    for (var attempt : hold.attempts) {
      long from = Math.max(made, attempt.cameMicros() - IN_TRANSIT_MICROS);
      long to = Math.min(found, attempt.endedMicros() + IN_TRANSIT_MICROS);
      var silence = silencesByEnd.higherEntry(from);
      if (from < to && silence != null && silence.getValue() < to) return Optional.of("a stall");
    }
    return Optional.empty();
  }

  /**
   * The provider reads nothing from a connection that it turns away. So that may have carried any
   * charge but those that were waiting at the provider just then.
   */
  private boolean wasTurnedAway(ListedHold hold, long made, long until) {
    long absentSince = made;
    for (var attempt : hold.attempts) {
      if (anyBetween(turnedAway, absentSince, Math.min(until, attempt.cameMicros()))) return true;
      absentSince = attempt.status() == 0 ? attempt.cameMicros() : attempt.endedMicros();
      if (attempt.status() == 200) return false;
    }
    return anyBetween(turnedAway, absentSince, until);
  }

  private static boolean anyBetween(NavigableSet<Long> times, long from, long to) {
    Long first = times.ceiling(from);
    return first != null && first <= to;
  }
}
