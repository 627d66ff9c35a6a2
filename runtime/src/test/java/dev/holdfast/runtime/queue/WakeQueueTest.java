package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WakeQueueTest {
  private final WakeQueue wakeQueue = new WakeQueue(() -> 2);

  @Test
  void itDropsTheLatestSleepersButNoActivationAndAsksForAScanBeforeTheirTime() {
    wakeQueue.add(thing("loaded"), 90, true);
    List.of(30, 10, 20).forEach(millis -> wakeQueue.add(thing("at" + millis), millis, false));
    assertThat(wakeQueue.needsScanBy(100)).as("while it is full").isFalse();

    assertThat(takeDue(100)).containsExactly("at10", "at20", "loaded");
    assertThat(wakeQueue.needsScanBy(29)).isFalse();
    assertThat(wakeQueue.needsScanBy(30)).isTrue();
  }

  @Test
  void anAlarmThatIsDroppedDuringAScanCallsForAnother() {
    wakeQueue.onScanBegun();
    List.of(10, 20, 30).forEach(millis -> wakeQueue.add(thing("at" + millis), millis, false));
    wakeQueue.merge(new WakeQueue(() -> 2), _ -> false);

    assertThat(takeDue(100)).hasSize(2);
    assertThat(wakeQueue.needsScanBy(30)).isTrue();
  }

  @Test
  void anObjectKeepsItsPlaceWhenItAsksAgain() {
    wakeQueue.add(thing("b"), 10, true);
    wakeQueue.add(thing("a"), 10, true);
    wakeQueue.add(thing("b"), 20, false);

    assertThat(takeDue(10)).containsExactly("b", "a");
  }

  private List<String> takeDue(long nowMillis) {
    var ids = new ArrayList<String>();
    ObjectAddress first;
    while ((first = wakeQueue.firstDue(nowMillis)) != null) {
      wakeQueue.remove(first);
      ids.add(first.id());
    }
    return ids;
  }

  private static ObjectAddress thing(String id) {
    return new ObjectAddress("thing", id);
  }
}
