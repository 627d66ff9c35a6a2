package dev.holdfast.replication.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EncoderTest {
  @Test
  void digitsAreRightAroundEveryPowerOfTwoAndOfTen() {
    LongStream.concat(
            LongStream.range(0, Long.SIZE).map(bits -> 1L << bits),
            LongStream.iterate(1, it -> 10 * it).limit(19))
        .flatMap(it -> LongStream.of(it - 1, it, it + 1))
        .filter(it -> it >= 0)
        .forEach(it -> assertThat(textOf(new Encoder(0).digits(it))).isEqualTo(Long.toString(it)));
  }

  @Test
  void textThatWouldNeedAnEscapeLeavesNothingBehind() {
    var out = new Encoder(0);

    assertThat(out.tryQuoted("a b~")).isTrue();
    for (String text : new String[] {"a\"", "a\\", "a\n", "a\u007f", "aš"}) {
      assertThat(out.tryQuoted(text)).isFalse();
    }
    assertThat(textOf(out)).isEqualTo("\"a b~\"");
  }

  private static String textOf(Encoder out) {
    return new String(out.toBytes(), US_ASCII);
  }
}
