package dev.holdfast.server.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Destination;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Requests that are still in the node's kernel, because their service reads nothing. */
class UnreadRequestsTest {
  @Test
  void theKernelDeliversNoMoreOfAnAttemptThatHasTimedOut() throws Exception {
    try (var listener = new ServerSocket();
        var caller = new Caller()) {
      listener.setReceiveBufferSize(1024);
      listener.setSoTimeout(60_000);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      URI url = URI.create("http://" + Provider.HOST + ":" + listener.getLocalPort());
      var service = Destination.at("pay", url).withTimeout(Duration.ofSeconds(3));

      var told = caller.start(service, "/charges", "key", "x".repeat(20_000));

      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(60_000);
        assertThat(told.join()).isEqualTo("failed: timed out waiting for the response");
        assertThatThrownBy(socket.getInputStream()::readAllBytes)
            .isInstanceOf(SocketException.class);
      }
    }
  }
}
