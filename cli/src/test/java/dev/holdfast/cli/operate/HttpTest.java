package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HttpTest {
  @Test
  @Timeout(60)
  void anAnswerThatFallsSilentInItsBodyTimesOut() throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 1000);
          exchange.getResponseBody().write(new byte[500]);
          exchange.getResponseBody().flush();
        });
    node.start();
    try {
      var http = new Http(null, Duration.ofSeconds(2));

      assertThatThrownBy(() -> http.send("GET", http.origin(node.getAddress()), ""))
          .isInstanceOf(HttpTimeoutException.class);
    } finally {
      node.stop(0);
    }
  }
}
