package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Calls;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service whose every answer has the bytes of one that was cut off. */
class UnprovenAnswersTest {
  private static final Duration LONG = Duration.ofMinutes(10);

  private final Rig rig = new Rig();
  private final List<Object> handled = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();
  private HttpCaller<String> whole;
  private Calls<String> typed;
  private Calls<String> untyped;

  @BeforeEach
  void declare() {
    rig.declarations =
        self -> {
          whole = self.httpCaller("whole", "service", String.class, (_, it) -> handled.add(it));
          typed =
              self.calls(
                  "typed", "service", String.class, String.class, (_, it) -> handled.add(it));
          untyped =
              self.calls(
                  "untyped", "service", String.class, Void.class, (it, _) -> handled.add(it));
        };
    rig.service =
        call -> {
          keys.add(call.attempt().idempotencyKey());
          call.done().accept(new CallTransport.Unproven(200));
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCallIsParkedAndARetrySendsItAgain(boolean isTyped) {
    rig.turn(
        "x",
        _ -> {
          var _ = isTyped ? typed.start("/", "it") : whole.start(CallRequest.post("/"), "it");
        });
    rig.passMillis(LONG.toMillis());
    assertThat(keys).hasSize(100);
    assertThat(handled).isEmpty();
    assertThat(rig.parked()).singleElement().asString().contains("has no length");

    rig.service = rig.calls::add;
    rig.takeOver(rig.b);
    rig.retry("x");
    assertThat(handled).isEmpty();
    assertThat(keys).containsOnly(rig.calls.getFirst().attempt().idempotencyKey());
    rig.calls.removeFirst().answer(200, "whole");
    rig.settle();

    assertThat(handled).hasSize(1);
    assertThat(rig.parked()).isEmpty();
  }

  /** Expected to fail. One that was cut off brings the very same bytes. */
  @Test
  void aSoundAnswerThatHasNoLengthNeedsNoOperator() {
    rig.turn("x", _ -> whole.start(CallRequest.post("/"), "it"));
    rig.passMillis(LONG.toMillis());

    assertThat(rig.parked()).as("the known bug is gone").hasSize(1);
    Assumptions.abort("known bug: journal/bugs/http-caller-takes-a-cut-answer-as-whole.md");
  }

  @Test
  void aCallWithADeadlineExpiresInstead() {
    rig.turn("x", _ -> whole.start(CallRequest.post("/").withDeadline(LONG), "it"));

    rig.passMillis(LONG.plusSeconds(1).toMillis());

    assertThat(handled)
        .containsExactly(new CallResult.Expired(true, true, UnusableBody.UNPROVEN.words()));
  }

  @Test
  void aCallThatWantsNoBodyIsAnswered() {
    rig.turn("x", _ -> untyped.post("/", "it"));

    assertThat(handled).containsExactly("it");
  }
}
