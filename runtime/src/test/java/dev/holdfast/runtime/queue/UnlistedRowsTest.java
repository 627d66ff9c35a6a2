package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.Cancellation;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call whose row only the log has had must not come back from a store that lags. */
class UnlistedRowsTest {
  private final List<Call> handles = new ArrayList<>();
  private final List<Cancellation> cancellations = new ArrayList<>();
  private Rig rig;

  @Test
  void aCallThatWasAnsweredIsNotFoundAgain() {
    startUnderASecondOwner(100);
    start("answered");
    rig.passMillis(100);
    rig.log.applies = false;
    rig.calls.getLast().answer(200, "ok");
    rig.passMillis(100);

    cancel(handles.getLast());

    assertThat(cancellations).containsExactly(Cancellation.TOO_LATE);
    assertEndsWith("answered=ok", "inherited=ok");
  }

  @Test
  void aCallThatWasCancelledIsNotSentWithThoseThatArePutBack() {
    startUnderASecondOwner(1);
    List.of("first", "cancelled", "last").forEach(this::start);
    rig.passMillis(100);
    rig.log.applies = false;

    cancel(handles.get(2));
    rig.passMillis(5000);

    assertEndsWith("inherited=ok", "first=ok", "last=ok");
  }

  @Test
  void aCallThatIsCancelledInItsOwnTurnLeavesNothing() {
    startUnderASecondOwner(100);

    rig.turn("x", it -> cancellations.add(it.self.cancel(it.calls.start("/", "cancelled"))));

    assertThat(cancellations).containsExactly(Cancellation.NO_EFFECT);
    assertEndsWith("inherited=ok");
  }

  /** It cannot know that the store has none of the rows that it does not have in memory. */
  private void startUnderASecondOwner(int concurrency) {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(concurrency));
    start("inherited");
    rig.calls.clear();
    rig.takeOver(rig.b);
    rig.passMillis(100);
  }

  private void start(String request) {
    rig.turn("x", it -> handles.add(it.calls.start("/", request)));
  }

  private void cancel(Call handle) {
    rig.turn("x", it -> cancellations.add(it.self.cancel(handle)));
  }

  private void assertEndsWith(String... answers) {
    rig.service = call -> call.answer(200, "ok");
    rig.calls.getFirst().answer(200, "ok");
    rig.passMillis(5000);
    rig.log.applies = true;
    rig.passMillis(100);
    assertThat(rig.diary("x")).containsExactlyInAnyOrder(answers);
    assertThat(rig.store.countWork()).isZero();
  }
}
