package dev.holdfast.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.BodyBuffer;
import io.netty.buffer.Unpooled;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

class JudgeTest {
  private static final Request HOLD = new Request.Hold(0, 64, Block.of(4, 2));
  private static final Request.Grant GRANT = new Request.Grant("h", 64, Block.of(4, 2), 7);
  private static final String RECORD =
      "{'hold':'h','buyer':'b64','seats':[4,5],'state':'released','heldAt':7,'paidAt':null,'endedAt':8,'version':8}";

  private final Recorder recorder = new Recorder(Plans.small());
  private final Judge judge =
      new Judge(
          Plans.setup(Plans.small()), new AtomicLongArray(2), recorder, new Judge.Listener() {});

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

  @Test
  void bothHalvesOfADoubleClickGetOneAnswer() {
    var granted = "{'hold':'h','seats':[4,5],'version':7}";
    var taken = "{'code':'seat_taken','version':7}";
    assertThat(halvesDisagree(201, granted, 201, granted)).isFalse();
    assertThat(halvesDisagree(409, taken, 409, taken)).isFalse();
    assertThat(halvesDisagree(409, taken, 201, granted)).isTrue();
    assertThat(halvesDisagree(409, taken, 409, taken.replace("7", "9"))).isTrue();
    assertThat(halvesDisagree(201, granted, 201, granted.replace("'h'", "'g'"))).isTrue();
  }

  @Test
  void aPageKeepsToItsLimitAndToOneVersion() {
    var page = "{'holds':[" + RECORD + "," + RECORD + "],'version':8}";
    assertThat(isWrong(new Request.ReadPage(0, 0, 2), 200, page)).isFalse();
    assertThat(isWrong(new Request.ReadPage(0, 0, 1), 200, page)).isTrue();
    assertThat(
            isWrong(
                new Request.ReadPage(0, 0, 2), 200, page.replace("],'version':8", "],'version':9")))
        .isTrue();
    assertThat(isWrong(new Request.ReadPage(0, 0, 2), 200, "{'version':9}")).isTrue();
  }

  @Test
  void anAccountNeverLosesATicketThatItHasShown() {
    var read = new Request.ReadAccount(1);
    assertThat(isWrong(read, 200, "{'tickets':[]}")).isFalse();
    assertThat(isWrong(read, 200, "{'tickets':[{'show':'s0','hold':'h','paidAt':8}]}")).isFalse();
    assertThat(isWrong(read, 200, "{'tickets':[]}")).isTrue();
  }

  private boolean halvesDisagree(int firstStatus, String first, int secondStatus, String second) {
    var one = new Call(HOLD, 0, true, 0);
    var other = new Call(HOLD, 0, true, 0);
    one.twin = other;
    other.twin = one;
    assertThat(isWrong(one, firstStatus, first)).isFalse();
    return isWrong(other, secondStatus, second);
  }

  private boolean isWrong(Request request, int status, String json) {
    return isWrong(judge.begin(request, 0, true), status, json);
  }

  private boolean isWrong(Call call, int status, String json) {
    var body = new BodyBuffer();
    body.append(Unpooled.copiedBuffer(json.replace('\'', '"'), UTF_8));
    judge.answered(call, status, body);
    return recorder.takeFindings().wrongCount() > 0;
  }
}
