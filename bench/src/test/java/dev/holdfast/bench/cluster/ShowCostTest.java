package dev.holdfast.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.cluster.ThreadTimes.Time;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShowCostTest {
  @Test
  void workCountsWhereverItMovesAndOnlyOnTheOwner() {
    var first = second("n1");
    first.setThreads("n1", List.of(new Time("turn-1", 0.5), new Time("turn-2", 0.125)));
    first.setThreads("n2", List.of(new Time("loop", 1)));
    var next = second("n2");
    next.setThreads("n2", List.of(new Time("turn-7", 0.75), new Time("loop", 0.25)));

    var cost = ShowCost.over(List.of(first, next));
    assertThat(cost.busiestThreadSeconds()).isEqualTo(1.25);
    assertThat(cost.busiestThread()).contains("turn-7");
    assertThat(cost.secondsByKindOfThread()).isEqualTo(Map.of("turn", 1.375, "loop", 0.25));
  }

  @Test
  void theLogIsOneReplicasLessThatOfANodeWithoutTheShow() {
    var second = second("n1");
    Map.of("n1", 1100.0, "n2", 1300.0, "n3", 150.0, "n4", 250.0).forEach(second::setLogBytes);
    assertThat(ShowCost.over(List.of(second, second)).logBytes()).isEqualTo(2000);
  }

  @Test
  void aThreadsTimeIsItsUserAndKernelTicksSinceTheLastSample() throws IOException {
    var time = ThreadTimes.parse("77 (C2 (x) Thre) S 1 2 3 0 -1 4194368 5 0 6 0 150 50 9 9 20 0");
    var earlier = new ThreadTimes(Map.of("77", new Time("C2 (x) Thre", 0.5)));
    assertThat(new ThreadTimes(Map.of("77", time)).since(earlier))
        .containsExactly(new Time("C2 (x) Thre", 1.5));
  }

  private static Usage second(String owner) {
    var usage = new Usage();
    usage.setPlacement(new Placement(owner, List.of("n1", "n2")));
    return usage;
  }
}
