package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MailboxTest {
  private static final long TURN_NANOS = 30_000;

  private final Mailbox mailbox = new Mailbox();

  @Test
  void onlyOneWorkerIsSentUntilItFindsTheMailboxEmpty() {
    assertThat(mailbox.add(new Knock(), 0)).isTrue();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.add(new Knock(), 0)).isFalse();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.take(0)).isNull();
    assertThat(mailbox.add(new Knock(), 0)).isTrue();
  }

  @Test
  void atThreeTimesItsCapacityAnObjectStaysBusyAndItsQueueShort() {
    long longestLateWait = 0;
    for (long now = 0; now < TimeUnit.SECONDS.toNanos(10); now += TURN_NANOS) {
      for (int i = 0; i < 3; i++) {
        if (mailbox.forecastNanos(now, Limits.DEFAULTS) <= Limits.DEFAULTS.queueDelayNanos()) {
          mailbox.add(new Knock(), now);
        }
      }
      Mailbox.Letter next = mailbox.take(now);
      assertThat(next).isNotNull();
      if (now > TimeUnit.SECONDS.toNanos(4)) {
        longestLateWait = Math.max(longestLateWait, now - next.postedAtNanos());
      }
    }
    assertThat(longestLateWait).isLessThan(2 * Limits.DEFAULTS.queueDelayNanos());
  }
}
