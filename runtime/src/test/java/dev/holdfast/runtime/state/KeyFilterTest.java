package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  /** A generation of 65 minutes, at 22,000 a second. */
  private static final int KEYS = 85_800_000;

  private static final int SAMPLES = 100_000;

  @Test
  void afterAGenerationOfTheSalesKeysItStillRulesOutMostNewOnesAndNoneThatItHas() {
    var filter = new KeyFilter();
    new SplittableRandom(1).longs(KEYS).forEach(filter::add);

    assertThat(filter.isFull()).isFalse();
    assertThat(
            new SplittableRandom(1)
                .longs(KEYS)
                .filter(hash -> hash % 100 == 0)
                .allMatch(filter::mayHave))
        .isTrue();
    assertThat(new SplittableRandom(2).longs(SAMPLES).filter(filter::mayHave).count())
        .isLessThan(SAMPLES / 10);

    new SplittableRandom(3).longs(KEYS / 5).forEach(filter::add);
    assertThat(filter.isFull()).isTrue();
    assertThat(filter.weightBytes()).isLessThan(83L << 20);
  }
}
