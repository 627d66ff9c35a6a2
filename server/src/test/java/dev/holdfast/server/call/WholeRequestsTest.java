package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Head;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.server.call.Provider.Wire;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WholeRequestsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(50);

  private static Certificate certificate;

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1", "HTTP_2"})
  void anyMethodAndHeadersAreSentAndTheResponsesHeadersComeBack(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller()) {
      Destination to = provider.destination();

      assertThat(caller.start(attempt(to, "PUT", "/a?b=c", "x")).join())
          .isEqualTo("200 PUT /v1/a?b=c key x");
      assertThat(caller.start(attempt(to, "GET", "/headers", "")).join())
          .isEqualTo("200 [[], [], [a, b]]");
      assertThat(caller.start(attempt(to, "GET", "/", ""), WholeRequestsTest::retryAfter).join())
          .isEqualTo("7");
      assertThat(caller.start(typed(to, "/busy"), WholeRequestsTest::retryAfter).join())
          .isEqualTo("7");
      assertThat(caller.start(typed(to, "/"), WholeRequestsTest::retryAfter).join())
          .isEqualTo("not copied");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1", "HTTP_2"})
  void aCallHasOneUserAgentWhichItsAuthorMayChoose(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller()) {
      Destination to = provider.destination();
      var head = new Head("GET", Headers.NONE.with("User-Agent", "Shop/2"));
      var own = new Attempt(to, "/agent", "key", new byte[0], null, _ -> true, head, () -> true);

      assertThat(caller.call(to, "/agent")).isEqualTo("200 [Holdfast]");
      assertThat(caller.start(attempt(to, "GET", "/agent", "")).join()).isEqualTo("200 [Holdfast]");
      assertThat(caller.start(own).join()).isEqualTo("200 [Shop/2]");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "HTTP_1")
  void theResponseToAHeadEndsWithoutTheBodyThatItsLengthNames(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller()) {
      assertThat(caller.start(attempt(provider.destination(), "HEAD", "/a", "")).join())
          .isEqualTo("200 ");
      assertThat(caller.call(provider.destination(), "/b")).isEqualTo("200 POST /v1/b key {}");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1", "HTTP_2"})
  void aCredentialFollowsItsFileAndNothingIsSentWithoutIt(Wire wire, @TempDir Path folder)
      throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller()) {
      Path file = folder.resolve("token");
      Destination to = provider.destination().withBearerToken(file);

      assertThat(caller.kindOf(to, "/headers").join()).isEqualTo("UNSENT");
      assertThat(provider.accepted).hasValue(0);
      for (String token : new String[] {"first", "second"}) {
        Files.writeString(file, token + "\n");
        String echo = "200 [[Bearer " + token + "], [application/json], []]";
        await().atMost(PATIENCE).until(() -> caller.call(to, "/headers"), echo::equals);
      }
      Files.writeString(file, "sesame\nand more");
      String failure =
          await()
              .atMost(PATIENCE)
              .until(() -> caller.call(to, "/headers"), it -> it.contains("one line"));
      assertThat(failure).contains(file.toString()).doesNotContain("sesame");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1", "HTTP_2"})
  void anAttemptThatIsWithdrawnWhileItWaitsForAConnectionNeverLeaves(Wire wire) throws Exception {
    var isWanted = new AtomicBoolean(true);
    Dialer.Resolver withdrawing =
        host -> {
          isWanted.set(false);
          return Caller.LOOPBACK.resolve(host);
        };
    try (var provider = new Provider(wire, certificate);
        var caller = new Caller(1, 1, withdrawing, new OutsideTls(null))) {
      Destination to = provider.destination();
      var attempt =
          new Attempt(to, "/drop", "key", new byte[0], null, _ -> true, null, isWanted::get);

      assertThat(caller.start(attempt, Caller::kindOf).join()).isEqualTo("WITHDRAWN");
      assertThat(caller.call(to, "/next")).isEqualTo("200 POST /v1/next key {}");
      assertThat(provider.accepted).as("connections, of which /drop would end one").hasValue(1);
    }
  }

  @Test
  void anAttemptThatWaitedForAConnectionDoesNotLeaveWithAWithdrawnCredential(@TempDir Path folder)
      throws Exception {
    Path file = Files.writeString(folder.resolve("token"), "withdrawn");
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(null))) {
      Destination to = provider.destination().withBearerToken(file).withTimeout(PATIENCE);
      var _ = caller.start(typed(to, "/held"));
      var waiting = caller.kindOf(to, "/headers");
      caller.flush();
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);

      Files.delete(file);
      var isNoticed = new AtomicBoolean();
      await()
          .atMost(PATIENCE)
          .until(() -> {
            var _ = caller.kindOf(to, "/").thenRun(() -> isNoticed.set(true));
            return isNoticed.get();
          });
      provider.release();

      assertThat(waiting.join()).isEqualTo("UNSENT");
    }
  }

  private static String retryAfter(Outcome outcome) {
    return ((Answered) outcome).headers().first("Retry-After").orElse("not copied");
  }

  private static Attempt typed(Destination to, String path) {
    return new Attempt(to, path, "key", new byte[0], null, _ -> true);
  }

  private static Attempt attempt(Destination to, String method, String path, String body) {
    var head = new Head(method, Headers.NONE.with("X-Tag", "a").with("X-Tag", "b"));
    return new Attempt(to, path, "key", body.getBytes(UTF_8), null, _ -> true, head, () -> true);
  }
}
