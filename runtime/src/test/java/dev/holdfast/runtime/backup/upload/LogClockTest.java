package dev.holdfast.runtime.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Clock;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogClockTest {
  private static final long TRUE_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void aNodeThatDoesNotKnowItsClusterYetIsNoMajority() {
    var clock =
        new LogClock(
            new Clock() {
              @Override
              public long nanos() {
                return 0;
              }

              @Override
              public long wallMillis() {
                return TRUE_MILLIS + DAY_MILLIS;
              }
            });
    clock.follow(Set::of, BackupSettings.keeping(DAY_MILLIS));

    clock.hear(TRUE_MILLIS);

    assertThat(clock.now()).isEqualTo(TRUE_MILLIS);
  }
}
