package dev.holdfast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.cluster.Usage;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ReportTest {
  private static final Plan PLAN =
      new Plan(
          "test", 1, 6, 2, new Plan.Hot(100, 100, false, 0), Plan.Others.NONE, Plan.Backend.FULL);

  @TempDir Path folder;

  @Test
  void twoWorkersFindingsAddUpAroundAStall() throws IOException {
    var total = new Findings();
    for (int worker = 0; worker < 2; worker++) {
      var findings = new Findings();
      for (long due = worker * 10_000L; due < 7_000_000; due += 20_000) {
        boolean stalled = due >= 3_500_000 && due < 3_800_000;
        long answered = due < 1_000_000 ? due + 5000 : stalled ? 3_800_000 : due + 200;
        findings.finished(Traffic.HOT, Measure.GRANTED, due, answered);
      }
      total.add(Findings.decode(findings.encode()));
    }
    var json =
        results(
            total,
            new Event.Outcome(
                Event.Kind.KILL_OWNER, "n1", 2.5, 3, OptionalDouble.of(3.7), Map.of(), Set.of(0)));

    assertThat(json.at("/measured/hot/grantedPerSecond").asDouble()).isEqualTo(100);
    assertThat(json.at("/measured/hot/waitMs/p50").asDouble()).isEqualTo(0.2);
    assertThat(json.at("/measured/hot/waitMs/max").asDouble()).isCloseTo(300, within(3.0));
    assertThat(json.at("/measured/hot/longestStallMs").asInt()).isEqualTo(310);
    assertThat(json.at("/measured/hot/worstSecond/second").asInt()).isEqualTo(2);
    assertThat(json.at("/events/0/before/hot/waitMs/max").asDouble())
        .as("without the warm-up")
        .isEqualTo(0.2);
    assertThat(json.at("/events/0/during/hot/longestStallMs").asInt()).isEqualTo(310);
    assertThat(json.at("/events/0/after/hot/waitMs/count").asInt()).isEqualTo(200);
    assertThat(Report.publish(json, folder)).isZero();
    assertThat(folder.resolve("chart.svg")).content().contains("kill-owner").doesNotContain("NaN");
  }

  @Test
  void aRequestThatWasNeverAnsweredFailsTheRunAndAWrongAnswerMoreSo() throws IOException {
    var findings = new Findings();
    findings.timeline().record(Traffic.HOT, Measure.UNANSWERED, 0, 30_000_000);
    assertThat(Report.publish(results(findings), folder)).isEqualTo(3);
    findings.wrong(Check.SEAT_GRANTED_TWICE, "seat 7");
    assertThat(Report.publish(results(Findings.decode(findings.encode())), folder)).isEqualTo(1);
  }

  @Test
  void everyWrongAnswerIsCountedAndKeptUnderItsKind() throws IOException {
    var findings = new Findings();
    for (int i = 0; i < 500; i++) findings.wrong(Check.LATE_EXPIRY, "hold " + i);
    findings.wrong(Check.LOST_HOLD, "the last");
    var total = new Findings();
    total.add(Findings.decode(findings.encode()));

    Report.keepWrongs(total, folder);

    assertThat(Files.readAllLines(folder.resolve("wrong.txt")))
        .hasSize(501)
        .endsWith("late expiry: hold 499", "lost hold: the last");
    assertThat(results(total).at("/wrongByKind/late expiry").asInt()).isEqualTo(500);
    assertThat(total.wrongExamples()).hasSize(5).endsWith("lost hold: the last");
  }

  @Test
  void aServerThatFallsBehindGetsCreditOnlyForTheRateThatItKeptUp() {
    var findings = new Findings();
    for (long due = 0; due < 7_000_000; due += 10_000)
      findings.finished(Traffic.HOT, Measure.GRANTED, due, 2 * due);
    assertThat(results(findings).at("/measured/hot/grantedPerSecond").asDouble()).isEqualTo(50);
  }

  @Test
  void recoveryIsTimedWithAndWithoutTheNodeThatWasStruck() {
    var findings = new Findings();
    for (long due = 0; due < 7_000_000; due += 1000) {
      int node = (int) (due / 1000 % 3);
      boolean slow = due >= 2_500_000 && due < (node == 0 ? 4_500_000 : 2_900_000);
      findings.nodeCounts().record(node, due, due + (slow ? 50_000 : 200));
    }
    findings.timeline().record(Traffic.HOT, Measure.RETRIED_429, 2_600_000, 2_600_100, 5);
    for (int node = 0; node < 3; node++) findings.nodeCounts().recordFailure(node, 2_600_000);
    var pause =
        new Event.Outcome(
            Event.Kind.PAUSE_OWNER, "n1", 1.5, 3.5, OptionalDouble.of(4), Map.of(), Set.of(0));

    var event = results(findings, pause).at("/events/0");
    assertThat(event.path("calmAfterSeconds").asDouble()).isEqualTo(2.5);
    assertThat(event.path("calmAtOtherNodesAfterSeconds").asDouble()).isEqualTo(0.5);
    assertThat(event.path("refusals").asInt()).isEqualTo(5);
    assertThat(event.path("failedAtOtherNodes").asInt()).isEqualTo(2);
    assertThat(event.path("slowestAtOtherNodesMs").valueStream().map(JsonNode::asInt))
        .startsWith(0, 0, 0, 0, 0, 50, 50, 50, 50, 0);

    for (int i = 0; i < 100; i++) findings.nodeCounts().record(1, 6_500_000, 6_600_000);
    assertThat(results(findings, pause).at("/events/0").has("calmAfterSeconds")).isFalse();
  }

  @Test
  void aGeneratorThatLagsByOverAMillisecondAndAFifthOfTheWaitSaysSo() {
    assertThat(measuredItself(1500, 7000)).isTrue();
    assertThat(measuredItself(1500, 8000)).isFalse();
    assertThat(measuredItself(900, 1000)).isFalse();
  }

  @Test
  void aTrialFailsOnItsP99OrOnABacklogThatGrows() {
    assertThat(trial(9000, _ -> 300_000).failure()).isEmpty();
    assertThat(trial(11_000, _ -> 300_000).failure().orElseThrow()).contains("p99");
    assertThat(trial(9000, due -> 300_000 + due / 20).failure().orElseThrow()).contains("backlog");
  }

  private static boolean measuredItself(long lagMicros, long waitMicros) {
    var findings = new Findings();
    findings.timeline().record(Traffic.HOT, Measure.OWN_LAG, 2_000_000, 2_000_000 + lagMicros);
    findings.finished(Traffic.HOT, Measure.GRANTED, 2_000_000, 2_000_000 + waitMicros);
    return new Trial(results(findings)).measuredItself();
  }

  private static Trial trial(long waitMicros, LongUnaryOperator verdictLagMicros) {
    var findings = new Findings();
    for (long due = 0; due < 7_000_000; due += 10_000) {
      findings.finished(Traffic.HOT, Measure.GRANTED, due, due + waitMicros);
      findings
          .timeline()
          .record(Traffic.HOT, Measure.VERDICT_LAG, due, due + verdictLagMicros.applyAsLong(due));
    }
    return new Trial(results(findings));
  }

  private static JsonNode results(Findings findings, Event.Outcome... events) {
    var usage = Stream.generate(Usage::new).limit(PLAN.totalSeconds()).toList();
    return new Results(PLAN, 3, List.of("test"), findings, usage, List.of(events), List.of())
        .toJson();
  }
}
