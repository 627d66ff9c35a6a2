package dev.holdfast.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;

class TuningTest {
  /** A test cannot set the machine's clock, so this looks for the cause of the hang instead. */
  @Test
  void noTableWaitsForTheRateLimiterWhichGoesByTheWallClock(@TempDir Path scratch)
      throws IOException, ReflectiveOperationException {
    Databases.loadLibrary(scratch);
    var limiter = Options.class.getDeclaredField("rateLimiter_");
    limiter.setAccessible(true);

    try (var tuning = new Tuning(true)) {
      assertThat(limiter.get(tuning.options())).isNull();
    }
  }
}
