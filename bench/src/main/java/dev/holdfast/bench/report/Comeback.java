package dev.holdfast.bench.report;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.cluster.Standstills;
import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.RunClock;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Judges whether a sale came back from its events by itself. Seconds count from the end of the
 * warm-up.
 *
 * @param openCalls all nodes' calls that had no answer yet, in a given second
 */
record Comeback(
    Plan plan, Findings findings, List<Event.Outcome> events, IntToDoubleFunction openCalls) {
  private static final int GRACE_SECONDS = 60;
  private static final int FALL_SECONDS = 20;
  private static final int LEAN_SECONDS = 5;
  private static final double P99_MILLIS_MAX = 1000;

  /** A run may be too short to tell, or lack the figures. */
  enum Outcome {
    MET,
    MISSED,
    UNJUDGED
  }

  record Verdict(String goal, Outcome outcome, String figures) {
    static Verdict of(String goal, boolean met, String figures) {
      return new Verdict(goal, met ? Outcome.MET : Outcome.MISSED, figures);
    }
  }

  List<Verdict> verdicts() {
    double done = events.stream().mapToDouble(Event.Outcome::doneSeconds).max().orElseThrow();
    int from = (int) Math.ceil(done) + GRACE_SECONDS;
    return List.of(answers(), service(from), backlog(from), grants());
  }

  private Verdict answers() {
    long unread = findings.counts().getOrDefault(Findings.UNAUDITED, 0L);
    long gaveUp = sum(List.of(Measure.UNANSWERED), 0, plan.measuredSeconds()).getTotalCount();
    return Verdict.of(
        "no wrong answer",
        findings.wrongCount() + unread == 0,
        "%d wrong, %d objects unread; %d buyers gave up"
            .formatted(findings.wrongCount(), unread, gaveUp));
  }

  private Verdict service(int from) {
    var goal = "full service from second " + from;
    int to = plan.measuredSeconds();
    if (from >= to) return new Verdict(goal, Outcome.UNJUDGED, "the run had ended");
    var demand = new Demand(plan, Traffic.HOT);
    double due =
        plan.hot().rate()
            * IntStream.range(from, to).mapToDouble(second -> demand.at(micros(second))).sum();
    long granted = sum(List.of(Measure.GRANTED), from, to).getTotalCount();
    // Buyers come by chance, so their number is known only to some standard deviations.
    boolean inFull =
        granted >= due - 4 * Math.sqrt(due)
            && sum(List.of(Measure.UNANSWERED), from, to).getTotalCount() == 0;
    double waits = Text.millis(sum(Measure.WAITS, from, to), 99);
    double charges = Text.millis(sum(List.of(Measure.CHARGE_LAG), from, to), 99);
    return Verdict.of(
        goal,
        inFull && waits < P99_MILLIS_MAX && charges < P99_MILLIS_MAX,
        String.format(
            Locale.ROOT,
            "%.1f%% granted; p99 of buyers %s ms, of new charges %s ms",
            100 * granted / due,
            Text.number(waits),
            Text.number(charges)));
  }

  /** Calls under way count as open, so a backlog has ended once a second's calls are left. */
  private Verdict backlog(int from) {
    var goal = "the backlog falls in every " + FALL_SECONDS + " s from then, and ends";
    int last = plan.measuredSeconds() - 1;
    if (from > last) return new Verdict(goal, Outcome.UNJUDGED, "the run had ended");
    double usual = plan.hot().rate() + plan.others().rate();
    long rises =
        IntStream.rangeClosed(from + FALL_SECONDS, last)
            .filter(second ->
                !(openCalls.applyAsDouble(second)
                    < Math.max(usual, openCalls.applyAsDouble(second - FALL_SECONDS))))
            .count();
    double left = openCalls.applyAsDouble(last);
    return Verdict.of(
        goal,
        rises == 0 && left < usual,
        "%s open calls then, %s at the end; %d seconds with no fall"
            .formatted(Text.number(openCalls.applyAsDouble(from)), Text.number(left), rises));
  }

  private Verdict grants() {
    var standstills = new Standstills(events, plan.warmupSeconds()).ofMajority();
    int longest = 0;
    int longestFrom = 0;
    int lean = 0;
    for (int second = 0; second < plan.measuredSeconds(); second++) {
      long from = micros(second);
      long to = micros(second + 1);
      boolean excused =
          standstills.stream().anyMatch(span -> span.fromMicros() < to && from < span.toMicros());
      long grants = sum(List.of(Measure.GRANTS), second, second + 1).getTotalCount();
      lean = excused || 4 * grants >= plan.hot().rate() ? 0 : lean + 1;
      if (lean > longest) {
        longest = lean;
        longestFrom = second + 1 - lean;
      }
    }
    return Verdict.of(
        "with a majority, never under a quarter of the grants for " + LEAN_SECONDS + " s",
        longest < LEAN_SECONDS,
        longest == 0 ? "in no second" : "for %d s from second %d".formatted(longest, longestFrom));
  }

  private long micros(int second) {
    return (plan.warmupSeconds() + second) * RunClock.SECOND_MICROS;
  }

  private Histogram sum(List<Measure> measures, int from, int to) {
    return findings
        .timeline()
        .sum(Traffic.HOT, measures, plan.warmupSeconds() + from, plan.warmupSeconds() + to);
  }
}
