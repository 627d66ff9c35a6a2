package dev.holdfast.server.http;

import static dev.holdfast.server.http.LoadGauge.REPORT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.http.LoadGauge.Load;
import org.junit.jupiter.api.Test;

class LoopRoomTest {
  private static final Load SHORT_BURSTS = new Load(REPORT_NANOS, REPORT_NANOS, 400, false);
  private static final Load LONG_BURSTS = new Load(REPORT_NANOS, REPORT_NANOS, 20, false);

  private double clientsCores;
  private final LoopRoom room = new LoopRoom(() -> clientsCores, 0);
  private long now;

  @Test
  void aLoopIsFullOnlyIfItIsBusyAndItsBurstsAreLong() {
    assertThat(isFullAfter(SHORT_BURSTS)).isFalse();
    assertThat(isFullAfter(new Load(REPORT_NANOS / 10, REPORT_NANOS, 1, false))).isFalse();
    assertThat(isFullAfter(LONG_BURSTS)).isTrue();
  }

  @Test
  void clientsStayAwayLongerFromALoopThatTheyFillAgainAtOnce() {
    assertThat(reportsUntilRoom()).isEqualTo(25);
    assertThat(reportsUntilRoom()).isEqualTo(50);

    now += 100 * REPORT_NANOS;
    assertThat(reportsUntilRoom()).isEqualTo(25);
  }

  @Test
  void clientsDoNotComeBackWhileTheyWouldFillTheLoop() {
    var halfBusy = new Load(REPORT_NANOS / 2, REPORT_NANOS, 100, false);
    isFullAfter(LONG_BURSTS);

    clientsCores = 0.6;
    for (int report = 0; report < 1000; report++) {
      assertThat(isFullAfter(halfBusy)).isTrue();
    }
    clientsCores = 0.2;
    assertThat(isFullAfter(halfBusy)).isFalse();
  }

  @Test
  void aSurgeThatIsBeingRefusedLeavesAtOnce() {
    for (int refusal = 0; refusal < 201; refusal++) {
      assertThat(room.hasTimeToRead(0)).isTrue();
      room.onRefusal();
    }

    assertThat(room.hasTimeToRead(0)).isFalse();
    assertThat(isFullAfter(SHORT_BURSTS)).isTrue();
  }

  @Test
  void aLoopThatKeepsRunningOutOfTimeIsFullHoweverLittleOfACoreItGets() {
    var starved = new Load(REPORT_NANOS / 10, REPORT_NANOS, 1, false);

    assertThat(room.hasTimeToRead(REPORT_NANOS)).isFalse();
    assertThat(isFullAfter(starved)).isFalse();
    assertThat(room.hasTimeToRead(REPORT_NANOS)).isFalse();
    assertThat(isFullAfter(starved)).isTrue();
  }

  private int reportsUntilRoom() {
    int reports = 0;
    for (Load load = LONG_BURSTS; isFullAfter(load); load = SHORT_BURSTS) {
      reports++;
    }
    return reports;
  }

  private boolean isFullAfter(Load load) {
    now += REPORT_NANOS;
    room.report(load, now);
    return room.isFull();
  }
}
