package dev.holdfast.server.call;

import static dev.holdfast.server.call.Outages.PATIENCE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class OutagesTest {
  private static final InetAddress OLD = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress NEW = InetAddress.ofLiteral("192.0.2.2");

  private final Outages outages = new Outages();

  @Test
  void anAddressThatOnlyFailsIsLeftOnceInAWhileWhateverOthersAnswer() {
    assertThat(outages.onFailure(OLD, 0)).isFalse();
    outages.onAnswer(NEW);

    assertThat(outages.onFailure(OLD, PATIENCE_NANOS - 1)).isFalse();
    assertThat(outages.onFailure(OLD, PATIENCE_NANOS)).isTrue();
    assertThat(outages.onFailure(OLD, PATIENCE_NANOS + 1)).isFalse();
  }

  @Test
  void aCallsFirstFailureIsToldFromItsLaterOnesUnlessManyCallsFail() {
    assertThat(outages.failsAgain(OLD, "refund")).isFalse();
    assertThat(outages.failsAgain(OLD, "refund")).isTrue();
    outages.onAnswer(OLD);
    assertThat(outages.failsAgain(OLD, "refund")).isFalse();

    for (int i = 1; i < Outages.CALLS_MAX; i++) {
      assertThat(outages.failsAgain(OLD, "charge " + i)).isFalse();
    }

    assertThat(outages.failsAgain(OLD, "another")).isTrue();
  }

  @Test
  void oneThatAlsoAnswersIsKept() {
    outages.onFailure(OLD, 0);
    outages.onAnswer(OLD);

    assertThat(outages.onFailure(OLD, PATIENCE_NANOS)).isFalse();
  }
}
