package dev.holdfast.bench.report;

import static dev.holdfast.bench.report.Comeback.Outcome.MET;
import static dev.holdfast.bench.report.Comeback.Outcome.MISSED;
import static dev.holdfast.bench.report.Comeback.Outcome.UNJUDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A sale of 100 holds a second lasts 140 s. */
class ComebackTest {
  private static final Event.Outcome PAUSE = event(Event.Kind.PAUSE_OWNER, 10, 20);

  private IntUnaryOperator grants = _ -> 100;
  private IntToDoubleFunction openCalls = second -> Math.max(30, 12_000 - 100 * second);
  private long chargeLagMicros = 5000;
  private boolean losesAHold;

  @Test
  void aSaleThatComesBackMeetsEveryGoalUnlessAnAnswerWasWrong() {
    assertThat(judge(PAUSE)).containsExactly(MET, MET, MET, MET);
    losesAHold = true;
    assertThat(judge(PAUSE)).containsExactly(MISSED, MET, MET, MET);
  }

  @Test
  void aRunThatEndsWithinAMinuteOfItsFaultIsNotJudged() {
    assertThat(judge(event(Event.Kind.PAUSE_OWNER, 80, 90)))
        .containsExactly(MET, UNJUDGED, UNJUDGED, MET);
  }

  @Test
  void lateChargesAreNoFullService() {
    chargeLagMicros = 1_100_000;
    assertThat(judge(PAUSE)).containsExactly(MET, MISSED, MET, MET);
  }

  @Test
  void tooFewGrantsAreNoFullService() {
    grants = _ -> 90;
    assertThat(judge(PAUSE)).containsExactly(MET, MISSED, MET, MET);
  }

  @Test
  void aBacklogMustBothKeepFallingAndEnd() {
    openCalls = second -> 12_000 - second;
    assertThat(judge(PAUSE)).containsExactly(MET, MET, MISSED, MET);
    openCalls = second -> second < 110 ? 12_000 : 30;
    assertThat(judge(PAUSE)).containsExactly(MET, MET, MISSED, MET);
  }

  @Test
  void fiveLeanSecondsAreExcusedOnlyWithoutAMajority() {
    grants = second -> second >= 12 && second < 17 ? 24 : 100;
    assertThat(judge(PAUSE)).endsWith(MISSED);
    assertThat(judge(PAUSE, event(Event.Kind.KILL_FOLLOWER, 21, 25))).endsWith(MISSED);
    assertThat(judge(PAUSE, event(Event.Kind.KILL_FOLLOWER, 12, 17))).endsWith(MET);
    assertThat(judge(event(Event.Kind.PAUSE_MAJORITY, 10, 20))).endsWith(MET);
  }

  private static Event.Outcome event(Event.Kind kind, int start, int done) {
    return new Event.Outcome(kind, "n", start, done, OptionalDouble.of(done), Map.of(), Set.of(0));
  }

  private List<Comeback.Outcome> judge(Event.Outcome... events) {
    var findings = new Findings();
    if (losesAHold) findings.wrong(Check.LOST_HOLD, "one");
    for (int second = 0; second < 140; second++) {
      for (int i = 0; i < grants.applyAsInt(second); i++) {
        long due = second * 1_000_000L + i;
        findings.finished(Traffic.HOT, Measure.GRANTED, due, due + 2000);
        findings.timeline().record(Traffic.HOT, Measure.CHARGE_LAG, due, due + chargeLagMicros);
      }
    }
    var plan = Plans.hot(100, 100_000, 140, Plan.Backend.FULL);
    return new Comeback(plan, findings, List.of(events), openCalls)
        .verdicts().stream().map(Comeback.Verdict::outcome).toList();
  }
}
