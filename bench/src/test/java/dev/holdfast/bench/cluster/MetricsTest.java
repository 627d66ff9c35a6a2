package dev.holdfast.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetricsTest {
  private static final String PAGE =
      """
      # TYPE holdfast_gate_wait_seconds histogram
      holdfast_gate_wait_seconds_bucket{kind="read",le="0.001"} 50
      holdfast_gate_wait_seconds_bucket{kind="write",le="0.001"} 40
      holdfast_gate_wait_seconds_bucket{le="0.01"} 99
      holdfast_gate_wait_seconds_bucket{le="+Inf"} 100
      holdfast_log_syncs_total 1.2E3
      """;

  @Test
  void aGateWaitIsRoundedUpToItsBucket() {
    var usage = new Usage();
    Metrics.parse(PAGE).gateWaitsUpTo().forEach(usage::addGateWaits);
    assertThat(usage.gateWaitMillis(90)).isEqualTo(1);
    assertThat(usage.gateWaitMillis(91)).isEqualTo(10);
    assertThat(usage.gateWaitMillis(99.9)).isInfinite();
    assertThat(usage.gateWaitShareWithin10Millis()).isEqualTo(0.99);
  }

  @Test
  void countersThatGoDownMeanARestart() {
    var later = Metrics.parse(PAGE.replace("1.2E3", "1300"));
    assertThat(later.restartedSince(Metrics.parse(PAGE))).isFalse();
    assertThat(Metrics.parse(PAGE).restartedSince(later)).isTrue();
  }
}
