package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private final Agenda agenda = new Agenda(() -> 2);

  @Test
  void itDropsTheLatestSleepersButNoActivationAndAsksForAScanBeforeTheirTime() {
    agenda.add(thing("loaded"), 90, true);
    List.of(30, 10, 20).forEach(millis -> agenda.add(thing("at" + millis), millis, false));
    assertThat(agenda.needsScanBy(100)).as("while it is full").isFalse();

    assertThat(takeDue(100)).containsExactly("at10", "at20", "loaded");
    assertThat(agenda.needsScanBy(29)).isFalse();
    assertThat(agenda.needsScanBy(30)).isTrue();
  }

  @Test
  void anAlarmThatIsDroppedDuringAScanCallsForAnother() {
    agenda.onScanBegun();
    List.of(10, 20, 30).forEach(millis -> agenda.add(thing("at" + millis), millis, false));
    agenda.merge(new Agenda(() -> 2), _ -> false);

    assertThat(takeDue(100)).hasSize(2);
    assertThat(agenda.needsScanBy(30)).isTrue();
  }

  @Test
  void anObjectKeepsItsPlaceWhenItAsksAgain() {
    agenda.add(thing("b"), 10, true);
    agenda.add(thing("a"), 10, true);
    agenda.add(thing("b"), 20, false);

    assertThat(takeDue(10)).containsExactly("b", "a");
  }

  private List<String> takeDue(long nowMillis) {
    var ids = new ArrayList<String>();
    ObjectAddress first;
    while ((first = agenda.firstDue(nowMillis)) != null) {
      agenda.remove(first);
      ids.add(first.id());
    }
    return ids;
  }

  private static ObjectAddress thing(String id) {
    return new ObjectAddress("thing", id);
  }
}
