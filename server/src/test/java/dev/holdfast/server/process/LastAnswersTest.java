package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.UnknownHostException;
import java.net.spi.InetAddressResolverProvider;
import java.time.Duration;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LastAnswersTest {
  private final CompletableFuture<String> silence = new CompletableFuture<>();
  private final LastAnswers<String, String> answers = new LastAnswers<>(Duration.ZERO);

  @AfterEach
  void endTheSilence() {
    silence.complete("late");
  }

  @Test
  void aSilentNameServerIsAskedOnceAndHoldsUpNobodyWhoHasAnAddress() throws Exception {
    assertThat(answers.get("peer", () -> "first")).isEqualTo("first");

    assertThat(answers.get("peer", silence::join)).isEqualTo("first");
    assertThat(answers.get("peer", () -> "not asked")).isEqualTo("first");
    assertThat(answers.get("other", () -> "its own")).isEqualTo("its own");
  }

  @Test
  void norAnybodyWhoseNameWasUnknownTheLastTime() {
    assertThatThrownBy(() -> answers.get("peer", LastAnswersTest::fail)).hasMessage("no such name");

    assertThatThrownBy(() -> answers.get("peer", silence::join)).hasMessage("no such name");
  }

  @Test
  void aPromptAnswerIsUsedAtOnceAndOutlastsFailures() throws Exception {
    var patient = new LastAnswers<String, String>(Duration.ofHours(1));
    patient.get("peer", () -> "first");

    assertThat(patient.get("peer", () -> "moved")).isEqualTo("moved");
    assertThat(patient.get("peer", LastAnswersTest::fail)).isEqualTo("moved");
  }

  @Test
  void theJdkFindsTheResolver() {
    assertThat(ServiceLoader.load(InetAddressResolverProvider.class).findFirst())
        .containsInstanceOf(NameCache.class);
  }

  private static String fail() throws UnknownHostException {
    throw new UnknownHostException("no such name");
  }
}
