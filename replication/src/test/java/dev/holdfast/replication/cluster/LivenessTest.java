package dev.holdfast.replication.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LivenessTest {
  private final Liveness liveness = new Liveness(run("self", 2), () -> 0, 1);

  @Test
  void aSilentRunHasNoKnownFateUntilItsSuccessorSpeaks() {
    liveness.onHeartbeat(run("a", 1), 0);
    assertThat(liveness.fateOf(run("a", 1))).isEqualTo(Fate.NOT_OUT_OF_MEMORY);
    assertThat(liveness.fateOf(run("a", 2))).isEqualTo(Fate.UNKNOWN);

    liveness.onLinkClosed(new NodeId("a"));
    assertThat(liveness.fateOf(run("a", 1))).isEqualTo(Fate.UNKNOWN);

    liveness.onHeartbeat(run("a", 2), 0);
    assertThat(liveness.fateOf(run("a", 1))).isEqualTo(Fate.NOT_OUT_OF_MEMORY);
  }

  @Test
  void onlyTheRunThatIsNamedRanOutOfMemory() {
    liveness.onHeartbeat(run("a", 3), 2);
    liveness.onOwnOutOfMemory(1);

    assertThat(liveness.fateOf(run("a", 1))).isEqualTo(Fate.NOT_OUT_OF_MEMORY);
    assertThat(liveness.fateOf(run("a", 2))).isEqualTo(Fate.OUT_OF_MEMORY);
    assertThat(liveness.fateOf(run("self", 1))).isEqualTo(Fate.OUT_OF_MEMORY);
    assertThat(liveness.fateOf(run("self", 2))).isEqualTo(Fate.NOT_OUT_OF_MEMORY);
  }

  private static Peer run(String node, long run) {
    return new Peer(new NodeId(node), 1, run);
  }
}
