package dev.holdfast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.cluster.Usage;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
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
      for (long due = worker * 10_000; due < 7_000_000; due += 20_000) {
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
                Event.Kind.KILL_OWNER, "n1", 2.5, 3, OptionalDouble.of(3.7), Map.of()));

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
    findings.wrong("a seat was granted twice");
    assertThat(Report.publish(results(Findings.decode(findings.encode())), folder)).isEqualTo(1);
  }

  @Test
  void aServerThatFallsBehindGetsCreditOnlyForTheRateThatItKeptUp() {
    var findings = new Findings();
    for (long due = 0; due < 7_000_000; due += 10_000)
      findings.finished(Traffic.HOT, Measure.GRANTED, due, 2 * due);
    assertThat(results(findings).at("/measured/hot/grantedPerSecond").asDouble()).isEqualTo(50);
  }

  private static JsonNode results(Findings findings, Event.Outcome... events) {
    var usage = Stream.generate(Usage::new).limit(PLAN.totalSeconds()).toList();
    return new Results(PLAN, 3, List.of("test"), findings, usage, List.of(events)).toJson();
  }
}
