package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FleetDrillTest {
  @Test
  void aSmallFleetOutlivesANodeAndAZoneAtACostInProportion() {
    var drill = new FleetDrill(30, Integer.MAX_VALUE, 1);
    assertThat(drill.start().links().getMax()).isLessThanOrEqualTo(18);

    FleetDrill.Stage node = drill.loseNode();
    assertThat(node.servedNanos()).isLessThan(seconds(2));
    assertThat(node.operationsUntilServed()).isBetween(1L, 3L * node.orphans());

    FleetDrill.Stage zone = drill.loseZone();
    assertThat(zone.servedNanos()).isLessThan(seconds(10));
    assertThat(zone.operationsUntilServed()).isBetween(1L, 3L * zone.orphans());
  }

  @Test
  void aSlowCoordinatorIsAskedOnlyOnceForEachShardAtTheStart() {
    FleetDrill.Stage start = new FleetDrill(12, 20, 1).start();

    assertThat(start.servedNanos()).isGreaterThan(seconds(9));
    assertThat(start.operations()).isEqualTo(start.orphans());
  }
}
