package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.holdfast.host.security.Authority;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  @Timeout(60)
  void aLongCommandFollowsAChangeOfTheToken(@TempDir Path folder) throws Exception {
    Path tls = Authority.in(folder).issue(List.of("localhost"), Duration.ofDays(1));
    var seen = new CopyOnWriteArrayList<String>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          seen.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(204, -1);
        });
    node.start();
    try {
      var http = new Http(tls);
      for (String token : List.of("a".repeat(32), "", "b".repeat(32))) {
        Files.writeString(tls.resolve("admin.token"), token);
        http.send("GET", "http://localhost:" + node.getAddress().getPort(), "");
      }

      assertThat(seen)
          .containsExactly(
              "Bearer " + "a".repeat(32), "Bearer " + "a".repeat(32), "Bearer " + "b".repeat(32));
    } finally {
      node.stop(0);
    }
  }
}
