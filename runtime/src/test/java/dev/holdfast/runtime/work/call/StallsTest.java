package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** An owner that keeps standing still, too briefly to be replaced. */
class StallsTest {
  private static final Duration STALL = Duration.ofMillis(350);

  private final Rig rig = new Rig();
  private final List<String> lines = new ArrayList<>();

  @BeforeEach
  void charge() {
    rig.onLine = lines::add;
    hold("expiry", 2000);
  }

  @ParameterizedTest
  @CsvSource({"650, false", "650, true", "100, false", "100, true"})
  void aCallThatMetAStallStaysInDoubtThroughFurtherStalls(int runningMillis, boolean hasFailed) {
    rig.leap(STALL);
    if (hasFailed) {
      rig.service = call -> call.answer(503, "down");
      rig.calls.forEach(rig.service);
    }
    rig.passMillis(1640);
    rig.service = _ -> {};
    for (int ranMillis = 0; ranMillis < 900; ranMillis += runningMillis) {
      rig.passMillis(runningMillis);
      rig.leap(STALL);
    }

    assertThat(lines).isEmpty();
  }

  @Test
  void aCallThatOnlyWaitedForAConnectionIsInNoDoubt() {
    rig.writesCalls = false;
    rig.turn(
        "y", thing -> thing.timers.set("unsent", STALL, List.of(thing.calls.start("/", "charge"))));
    rig.leap(STALL);
    rig.passMillis(100);

    assertThat(lines).containsExactly("unsent");
  }

  @Test
  void attemptsThatHungWhileOthersWereAnsweredAreNotLoggedAsAnOutage() {
    rig.turn("y", y -> IntStream.range(0, 100).forEach(i -> y.calls.post("/", "" + i)));
    rig.passMillis(200);
    rig.calls.removeLast().answer(200, "ok");
    rig.passMillis(9800);

    var silence = new Failed(Failure.SILENT, "late");
    assertThat(loggedIn(() -> rig.calls.forEach(it -> it.done().accept(silence)))).isEmpty();
  }

  @Test
  void theLogNamesTheCauseOfDoubtOnceForAllCalls() {
    hold("another", 2000);

    assertThat(loggedIn(() -> rig.leap(STALL)))
        .singleElement(STRING)
        .contains("in doubt", "stood still");
  }

  @Test
  void aNodeThatDoesNothingButStallStillFiresATimerThatGuardsNoCall() {
    rig.turn("x", thing -> thing.timers.set("tick", Duration.ofSeconds(3), List.of()));
    for (int i = 0; i < 25; i++) {
      rig.leap(STALL);
    }

    assertThat(lines).containsExactly("tick");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerComesBeforeItsTimerAfterManyStalls(boolean inherited) {
    if (inherited) {
      rig.wallOffsetMillis += 5000;
      rig.takeOver(rig.b);
    } else {
      rig.passMillis(1990);
    }
    for (int i = 0; i < 4; i++) {
      rig.leap(Duration.ofSeconds(2));
      rig.passMillis(100);
    }
    rig.calls.removeLast().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  private List<String> loggedIn(Runnable event) {
    var log = (Logger) LoggerFactory.getLogger(Attempts.class);
    var events = new ListAppender<ILoggingEvent>();
    events.start();
    log.addAppender(events);
    log.setLevel(Level.INFO);
    try {
      event.run();
      rig.passMillis(100);
    } finally {
      log.setLevel(null);
      log.detachAppender(events);
    }
    return events.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
  }

  private void hold(String name, int millis) {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set(name, Duration.ofMillis(millis));
        });
  }
}
