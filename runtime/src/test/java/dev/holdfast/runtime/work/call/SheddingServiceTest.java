package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.work.call.SaleFixture.Hold;
import dev.holdfast.runtime.work.call.SaleFixture.Limit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A7 at three nodes, which share a service that refuses its surplus. Each has only a wavering part
 * of its pace, and a small show may wait for seconds until one of its own calls is taken.
 */
class SheddingServiceTest {
  private static final int NODES = 3;
  private static final int CARRIED = 100;
  private static final int HOLD_MILLIS = 10_000;

  private final SplittableRandom random = new SplittableRandom(0);
  private final List<SaleFixture> nodes = new ArrayList<>();
  private long freeAtMillis;

  /** With a window of 1,000 ms, the service counts its limit by the second. */
  @ParameterizedTest
  @CsvSource({"1, 400, 0", "10, 400, 0", "33, 400, 0", "100, 400, 0", "33, 150, 0", "1, 400, 1000"})
  void nearlyEveryHoldIsChargedInTime(int showsOfEach, int offered, int windowMillis) {
    while (nodes.size() < NODES) {
      addNode(showsOfEach, windowMillis);
    }
    sell(CARRIED / 4, 5);
    sell(offered, 5);

    List<Hold> asked = sell(offered, 25);
    sell(0, HOLD_MILLIS / 1000);

    assertThat(SaleFixture.grantedOf(asked))
        .hasSizeGreaterThan(CARRIED * 25 * 4 / 5)
        .filteredOn(it -> it.paidAfterMillis >= HOLD_MILLIS)
        .size()
        .isLessThanOrEqualTo(CARRIED * 25 / 500);
  }

  /** Expected to fail. The other nodes have taken all of the room, which looks like an outage. */
  @Test
  void andAtANodeWhoseEveryCallIsRefused() {
    while (nodes.size() < NODES) {
      addNode(1, 0);
    }
    sell(CARRIED / 4, 5);
    nodes.getFirst().rig.service = call -> call.answer(429, "full");

    List<Hold> asked = sell(400, 10);
    sell(0, HOLD_MILLIS / 1000);

    assertThat(SaleFixture.grantedOf(asked))
        .as("the known bug still shows")
        .anyMatch(it -> it.paidAfterMillis >= HOLD_MILLIS);
    Assumptions.abort("known bug: journal/bugs/several-nodes-lost-holds-at-a-shedding-provider.md");
  }

  private void addNode(int shows, int windowMillis) {
    var node = new SaleFixture() {};
    node.random = random.split();
    node.givenASale(Limit.LINK, 100_000, 200, HOLD_MILLIS, shows);
    Consumer<Rig.Call> serve = node.rig.service;
    node.rig.service =
        call -> {
          if (takes(node.rig.wallMillis(), windowMillis)) {
            serve.accept(call);
          } else {
            call.answer(429, "full");
          }
        };
    nodes.add(node);
  }

  private boolean takes(long nowMillis, int windowMillis) {
    long fromMillis = windowMillis == 0 ? nowMillis : nowMillis - nowMillis % windowMillis;
    boolean takes = freeAtMillis < fromMillis + Math.max(windowMillis, 100);
    freeAtMillis = takes ? Math.max(freeAtMillis, fromMillis) + 1000 / CARRIED : freeAtMillis;
    return takes;
  }

  private List<Hold> sell(int perSecond, int seconds) {
    var asked = new ArrayList<Hold>();
    for (int millis = 0; millis < seconds * 1000; millis += SaleFixture.STEP_MILLIS) {
      while (asked.size() < perSecond * millis / 1000) {
        asked.add(nodes.get(random.nextInt(NODES)).ask());
      }
      Collections.shuffle(nodes, random);
      nodes.forEach(SaleFixture::step);
    }
    return asked;
  }
}
