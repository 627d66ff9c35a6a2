package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time that a node's transport takes is not the service's. */
class SlowTransportTest {
  private final List<String> lines = new ArrayList<>();
  private Rig rig = new Rig();

  @Test
  void aServiceHasItsWholeTimeOnceTheNodeHasConnected() {
    takeOverWithoutAConnection();
    rig.passMillis(2000);
    rig.passMillis(700);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aCallThatQueuesBehindAnUnwrittenOneIsAwaitedToo() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(1));
    rig.turn("other", thing -> thing.calls.post("/", "first"));
    takeOverWithoutAConnection();
    rig.passMillis(2000);

    rig.service = call -> call.answer(200, "approved");
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(50);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void refusedConnectionsDoNotEndAnInheritedCallsDoubt() {
    rig.service =
        call ->
            call.done().accept(new CallTransport.Failed(CallTransport.Failure.UNSENT, "refused"));
    takeOverWithoutAConnection();
    rig.passMillis(30_000);

    assertThat(lines).isEmpty();
  }

  @Test
  void anApprovalBehindASlowDialAfterARefusalStillComesBeforeItsTimer() {
    takeOverWithoutAConnection();
    rig.calls
        .removeFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.UNSENT, "refused"));
    rig.passMillis(1500);
    rig.calls.getLast().answer(200, "approved");
    rig.passMillis(100);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aStatusThatRefusesAnotherCallDoesNotMakeConnectingCount() {
    rig.turn("other", thing -> thing.calls.post("/refunds", "refund"));
    rig.service =
        call -> {
          if (call.attempt().path().equals("/refunds")) {
            call.answer(503, "busy");
          } else {
            rig.calls.add(call);
          }
        };
    takeOverWithoutAConnection();
    rig.passMillis(1500);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aFailureOfLongAgoDoesNotMakeConnectingCount() {
    rig.takeOver(rig.b);
    rig.turn("other", thing -> thing.calls.post("/", "first"));
    rig.calls
        .removeFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.UNSENT, "refused"));
    rig.takeOver(rig.a);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(60_000);

    takeOverWithoutAConnection();
    rig.passMillis(1000);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @CsvSource({"0, 1800", "990, 100", "990, 1800", "0, 30000"})
  void aTimerWaitsForAnAnswerThatAStalledTransportHasNotRead(int fromMillis, int forMillis) {
    charge();
    rig.passMillis(fromMillis);
    // The service answers at once. The loop ticks on, while the thread that reads stands still.
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(forMillis);
    rig.calls.removeFirst().answer(200, "approved");
    rig.settle();
    rig.unreadSinceNanos = OptionalLong.empty();
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void alsoIfItWakesToReportATimeOutInsteadOfTheAnswer() {
    charge();
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(11_000);
    rig.calls
        .removeFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.SILENT, "timed out"));
    rig.settle();
    rig.unreadSinceNanos = OptionalLong.empty();
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(100);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anObjectWithNoCallUnderWayHardlyWaitsForIt() {
    charge();
    rig.turn("y", thing -> thing.timers.set("alarm", Duration.ofSeconds(1)));
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(1250);

    assertThat(lines).containsExactly("alarm");
  }

  @Test
  void aTransportThatIsAlwaysBehindDelaysATimerByNoMoreThanThat() {
    charge();
    for (int millis = 0; millis < 1350; millis += 10) {
      assertThat(millis > 1290 || lines.isEmpty()).isTrue();
      rig.unreadSinceNanos = OptionalLong.of(rig.nanos() - Duration.ofMillis(300).toNanos());
      rig.passMillis(10);
    }

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void silenceThatATransportReportsLateCausesNoDoubt() {
    charge();
    rig.passMillis(500);
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(400);
    rig.calls
        .removeFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.SILENT, "timed out"));
    rig.settle();
    rig.unreadSinceNanos = OptionalLong.empty();
    rig.passMillis(300);

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void aStallOfTheCallsThreadAloneCausesNoDoubt() {
    charge();
    rig.stallCallsThread(600);
    rig.passMillis(600);

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void anApprovalThatCameDuringThatStallIsNotPassed() {
    charge();
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.stallCallsThread(3000);
    rig.passMillis(50);
    rig.calls.removeFirst().answer(200, "approved");
    rig.settle();
    rig.unreadSinceNanos = OptionalLong.empty();
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aStallOfTheNodeCausesDoubtThoughTheLoopWakesFirst() {
    charge();
    rig.standStill(Duration.ofMillis(300));
    rig.stallCallsThread(100);
    rig.passMillis(3000);

    assertThat(lines).isEmpty();
  }

  private void charge() {
    rig.onLine = lines::add;
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1));
        });
  }

  private void takeOverWithoutAConnection() {
    charge();
    rig.calls.clear();
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.b);
  }
}
