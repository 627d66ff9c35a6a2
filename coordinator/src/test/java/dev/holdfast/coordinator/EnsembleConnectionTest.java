package dev.holdfast.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Security;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EnsembleConnectionTest {
  @Test
  void closingDoesNotWaitForAnEnsembleThatIsOutOfReach() throws Exception {
    try (var silent = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
      var connection = new EnsembleConnection("127.0.0.1:" + silent.getLocalPort(), Security.OFF);
      try (var _ = silent.accept()) {
        Thread closing = Thread.ofPlatform().start(connection::close);

        while (!closing.join(Duration.ofMillis(1))) {
          assertThat(closing.getState()).isNotEqualTo(Thread.State.TIMED_WAITING);
        }
      }
    }
  }
}
