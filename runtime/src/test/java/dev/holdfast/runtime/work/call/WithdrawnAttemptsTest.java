package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An attempt that the transport has been given, and that waits there for a connection. */
class WithdrawnAttemptsTest {
  private final Rig rig = new Rig();
  private final List<CallResult> results = new ArrayList<>();
  private HttpCaller<String> charges;
  private Call call;

  @BeforeEach
  void charge() {
    rig.declarations =
        self ->
            charges =
                self.httpCaller("charge", "service", String.class, (_, it) -> results.add(it));
    CallRequest request = CallRequest.post("/").withDeadline(Duration.ofSeconds(1));
    rig.turn("x", _ -> call = charges.start(request, "memo"));
    rig.passMillis(990);
    assertThat(isWanted()).isTrue();
  }

  @Test
  void itMayNotLeaveAfterItsDeadlineAndItsCallExpiresWithNoEffect() {
    rig.passMillis(10);

    withdraw();

    assertThat(results).containsExactly(new CallResult.Expired(false, false, "no connection"));
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void itMayNotLeaveOnceItsCallIsCancelled() {
    rig.turn("x", thing -> thing.self.cancel(call));

    withdraw();

    assertThat(results).isEmpty();
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void itMayNotLeaveAFencedOwnerWhichWouldNotHearOfACancellation() {
    rig.takeOver(rig.b);

    assertThat(isWanted()).isFalse();
  }

  private boolean isWanted() {
    return rig.calls.getFirst().attempt().isWanted().getAsBoolean();
  }

  private void withdraw() {
    assertThat(isWanted()).isFalse();
    rig.calls.removeFirst().done().accept(new Failed(Failure.WITHDRAWN, "no connection"));
    rig.passMillis(1000);
  }
}
