package dev.holdfast.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Rehearsal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

class CrowdTest {
  private static final Rehearsal ONE_READ =
      new Rehearsal() {
        @Override
        public void visit(Client client) {
          client.send("GET", "/shows/a", "");
        }

        @Override
        public String answer(String destination, String path, String body) {
          return "{}";
        }
      };

  @Test
  void aVisitEndsThoughItsHaltedNodeLeftTheConnectionOpen() throws Exception {
    Crowd crowd;
    Socket forgotten;
    try (var node = new ServerSocket(0, 128, InetAddress.getLoopbackAddress())) {
      var address = new InetSocketAddress(node.getInetAddress(), node.getLocalPort());
      crowd = new Crowd(ONE_READ, List.of(address), SocketFactory.getDefault(), new Password());
      forgotten = node.accept();
      assertThat(forgotten.getInputStream().read()).isEqualTo('G');
      crowd.close();
    }

    try (forgotten) {
      assertThat(crowd.awaitVisits(System.nanoTime() + Duration.ofSeconds(30).toNanos())).isTrue();
    }
  }
}
