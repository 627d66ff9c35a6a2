package dev.holdfast.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StillnessTest {
  @Test
  void itWaitsForAsLongAsVersionsRise() {
    var versions = new ArrayDeque<>(List.of(10, 12, 14, 14, 99));

    Stillness.await(versions::remove, Duration.ZERO);

    assertThat(versions).containsExactly(99);
  }

  @Test
  void butNotForEver() {
    var version = new AtomicInteger();

    Stillness.await(version::incrementAndGet, Duration.ZERO);

    assertThat(version).hasValue(31);
  }
}
