package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnreadableAnswersTest {
  private static final byte[] BODY = "{\"cents\":{\"ann@example.com\":\"none\"}}".getBytes(UTF_8);

  record Sums(Map<String, Long> cents) {}

  @Test
  void theReasonThatIsLoggedQuotesNothingOfTheAnswer() {
    assertThatThrownBy(() -> Json.readAnswer(BODY, Sums.class, Set.of()))
        .hasMessageContaining("$.cents.* is")
        .hasNoCause();
  }

  @Test
  void aClientIsToldWhichOfItsOwnKeysIsWrong() {
    assertThatThrownBy(() -> Json.read(BODY, Sums.class)).hasMessageContaining("ann@example.com");
  }
}
