package dev.holdfast.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Rehearsal;
import dev.holdfast.server.process.SocketBudget;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;

class StubServiceTest {
  private static final Rehearsal SILENT =
      new Rehearsal() {
        @Override
        public void visit(Client client) {}

        @Override
        public String answer(String destination, String path, String body) {
          return "";
        }
      };

  @Test
  void idleConnectionsToAllServicesShareOneBudget() throws IOException {
    var sockets = new SocketBudget(1);
    try (var understudy = new StubService(SILENT, new Password(), sockets);
        var _ = connect(understudy, "payments")) {
      await().until(() -> sockets.excess() >= 0);
      try (var second = connect(understudy, "mail")) {
        assertThat(second.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  private static Socket connect(StubService understudy, String service) throws IOException {
    URI url = understudy.replace(Destination.at(service, URI.create("http://localhost"))).url();
    var socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }
}
