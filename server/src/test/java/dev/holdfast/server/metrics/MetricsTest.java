package dev.holdfast.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Event;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private final Metrics metrics = new Metrics();

  @Test
  void aGateWaitOnABoundFallsInThatBucket() {
    metrics.gateWait(3_000_000, 1);
    metrics.gateWait(10_000_000, 1);
    metrics.gateWait(10_000_001, 1);
    metrics.gateWait(60_000_000_000L, 1);

    assertThat(lines())
        .contains(
            "holdfast_gate_wait_seconds_bucket{le=\"0.0025\"} 0",
            "holdfast_gate_wait_seconds_bucket{le=\"0.003\"} 1",
            "holdfast_gate_wait_seconds_bucket{le=\"0.01\"} 2",
            "holdfast_gate_wait_seconds_bucket{le=\"+Inf\"} 4",
            "holdfast_gate_wait_seconds_count 4",
            "holdfast_gate_wait_seconds_sum 60.023");
  }

  @Test
  void refusalsAreCountedAndAShardsFirstOwnerIsNoTakeover() {
    var shards = new ShardMonitor(metrics);
    shards.onEvent(new Event(Event.Kind.SERVING, 1, 1));
    shards.onEvent(new Event(Event.Kind.SERVING, 2, 2));
    var refusals = new Refusals();
    metrics.include(refusals);
    refusals.count(429, Problems.overloaded(Refusal.THROTTLED).body());

    assertThat(lines())
        .contains(
            "holdfast_takeovers_total 1.0",
            "holdfast_overloaded_requests_total{reason=\"throttled\"} 1.0");
  }

  private List<String> lines() {
    return new String(metrics.scrape(), UTF_8).lines().toList();
  }
}
