package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.BodyBuffer;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class JudgeTest {
  private static final Request HOLD = new Request.Hold(0, 64, Block.of(4, 2));
  private static final Request.Grant GRANT = new Request.Grant("h", 64, Block.of(4, 2), 7);
  private static final String RECORD =
      "{'hold':'h','buyer':'b64','seats':[4,5],'state':'released','heldAt':7,'paidAt':null,'endedAt':8,'version':8}";

  private final Recorder recorder = new Recorder(Plans.small());
  private final Judge judge = new Judge(1, recorder, _ -> {});

  @Test
  void rightAnswersPassWhateverFieldsAreAdded() {
    assertThat(isWrong(HOLD, 201, "{'hold':'h','more':{'version':[1]},'seats':[4,5],'version':7}"))
        .isFalse();
    assertThat(isWrong(HOLD, 409, "{'code':'seat_taken','version':7}")).isFalse();
    assertThat(isWrong(new Request.Release(0, GRANT), 200, RECORD)).isFalse();
  }

  @Test
  void aGrantMustNameItsHoldSeatsAndVersion() {
    assertThat(isWrong(HOLD, 201, "{'hold':'h','seats':[4,6],'version':7}")).isTrue();
    assertThat(isWrong(HOLD, 201, "{'seats':[4,5],'version':7}")).isTrue();
    assertThat(isWrong(HOLD, 201, "{'hold':'h','seats':[4,5]}")).isTrue();
    assertThat(isWrong(HOLD, 201, "{'hold':'h','seats':[4,5")).isTrue();
  }

  @Test
  void anyOtherStatusIsWrong() {
    assertThat(isWrong(HOLD, 500, "{}")).isTrue();
    assertThat(isWrong(HOLD, 409, "{'code':'show_exists','version':7}")).isTrue();
    assertThat(isWrong(new Request.Create(0, 100, 1000), 200, "{'version':0}")).isTrue();
  }

  @Test
  void aRecordMustBeOfTheHoldThatWasGranted() {
    var release = new Request.Release(0, GRANT);
    assertThat(isWrong(release, 200, RECORD.replace("b64", "b128"))).isTrue();
    assertThat(isWrong(release, 200, RECORD.replace("released", "paid"))).isTrue();
  }

  @Test
  void anAnswerCannotBeOlderThanOneSeenBeforeItsRequest() {
    assertThat(isWrong(HOLD, 409, "{'code':'seat_taken','version':7}")).isFalse();
    assertThat(isWrong(HOLD, 409, "{'code':'seat_taken','version':6}")).isTrue();
    assertThat(isWrong(HOLD, 201, "{'hold':'h','seats':[4,5],'version':7}")).isTrue();
  }

  private boolean isWrong(Request request, int status, String json) {
    var body = new BodyBuffer();
    body.append(Unpooled.copiedBuffer(json.replace('\'', '"'), UTF_8));
    judge.answered(judge.begin(request, 0, true), status, body);
    return recorder.takeFindings().wrongCount() > 0;
  }
}
