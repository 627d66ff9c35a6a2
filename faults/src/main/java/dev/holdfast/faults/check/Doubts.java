package dev.holdfast.faults.check;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.NewEpoch;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.http.Answer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** What the record has of the causes that, by the contract, put one show's charges in doubt. */
final class Doubts {
  /** A node may begin an attempt or lose a show this much sooner or later than outsiders see. */
  private static final long IN_TRANSIT = Time.SECOND / 2;

  /** The contract's 300 ms, less what answers that were already on their way can hide. */
  private static final long STALL = Time.SECOND / 4;

  private final Case show;
  private final List<NewEpoch> epochs;
  private final Function<Hold, List<Payment>> charges;

  /** When each time began in which the show gave no answer for as long as a stall lasts. */
  private final NavigableMap<Long, Long> silencesByEnd = new TreeMap<>();

  Doubts(Case show, List<NewEpoch> epochs, Function<Hold, List<Payment>> charges) {
    this.show = show;
    this.epochs = epochs.stream().filter(it -> it.show().equals(show.dossier.show())).toList();
    this.charges = charges;
    long[] answers =
        show.dossier.sightings().stream()
            .filter(
                it -> it.event() instanceof Exchange answer && answer.path().startsWith("/shows/"))
            .mapToLong(Sighting::time)
            .sorted()
            .toArray();
    for (int i = 1; i < answers.length; i++) {
      if (answers[i] - answers[i - 1] >= STALL) {
        silencesByEnd.put(answers[i], answers[i - 1]);
      }
    }
  }

  /** Returns whether a hold made after one time, and found held at another, had a cause by then. */
  boolean hadCause(Hold hold, long made, long found) {
    return epochs.stream().anyMatch(it -> it.start() <= found && made <= it.end() + IN_TRANSIT)
        || show.faults.stream().anyMatch(it -> mayHaveBrokenAnyAttempt(it, made, found))
        || charges.apply(hold).stream().anyMatch(it -> brokeOrMetAStall(it, made, found));
  }

  /** A provider that goes down closes its connections, with calls on them that it never read. */
  private static boolean mayHaveBrokenAnyAttempt(Fault fault, long made, long found) {
    return switch (fault.kind()) {
      case Fault.UNKNOWN -> fault.overlaps(made, found);
      case Fault.PROVIDER_DOWN -> made <= fault.start() + IN_TRANSIT && fault.start() <= found;
      default -> false;
    };
  }

  private boolean brokeOrMetAStall(Payment attempt, long made, long found) {
    long from = Math.max(made, attempt.start() - IN_TRANSIT);
    long to = Math.min(found, attempt.end() + IN_TRANSIT);
    var silence = silencesByEnd.higherEntry(from);
    return (attempt.status() == Answer.SILENCE && attempt.end() <= found)
        || (from < to && silence != null && silence.getValue() < to);
  }
}
