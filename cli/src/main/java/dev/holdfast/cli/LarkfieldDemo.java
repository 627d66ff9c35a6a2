package dev.holdfast.cli;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.holdfast.cli.operate.Http;
import dev.holdfast.cli.operate.Shell;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All that the command line knows of the example application: a stand-in for its payment provider,
 * and a show to try. A node knows none of it.
 */
final class LarkfieldDemo {
  /** Long enough to see a seat held before it is sold. */
  private static final Duration CHARGE_TIME = Duration.ofMillis(400);

  private static final int DECLINES_ONE_IN = 11;
  private static final Pattern VERSION = Pattern.compile("\"version\":([0-9]+)");
  private static final int BACKLOG = 1_024;
  private static final int SHOW_ATTEMPTS_MAX = 20;

  private LarkfieldDemo() {}

  /** Starts a provider that lasts as long as this process, and returns its base URL. */
  static String startProvider(int port) throws IOException {
    // The JDK's server takes these only as properties. Its defaults suit a handful of clients.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
    var server = HttpServer.create(new InetSocketAddress(Ports.LOOPBACK, port), BACKLOG);
    server.createContext("/charges", call -> answer(call, charge(call)));
    server.createContext("/refunds", call -> answer(call, "refunded"));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return "http://" + Ports.LOOPBACK + ":" + port;
  }

  /** Makes the demo show unless it is there, and returns words on how to try it. */
  static String openShow(String node, @Nullable Path tls) throws IOException, InterruptedException {
    String show = node + "/shows/demo";
    var http = new Http(tls);
    for (int attempt = 1; http.status("PUT", show, "{\"seats\":60000}") >= 429; attempt++) {
      if (attempt == SHOW_ATTEMPTS_MAX) {
        throw new IOException("the cluster does not answer PUT " + show);
      }
      Thread.sleep(CHARGE_TIME);
    }
    return """

    Pick a seat at %s/?show=demo, or hold one from here:

      curl %s%s/holds -H 'Content-Type: application/json' -d '{"buyer":"me","seats":[14]}'
    """
        .formatted(
            node, tls == null ? "" : "--cacert " + Shell.word(tls.resolve("ca.pem")) + " ", show);
  }

  /** Decided by the hold's version, so a repeat gets the same answer, and a first try succeeds. */
  private static String charge(HttpExchange call) throws IOException {
    var version = VERSION.matcher(new String(call.getRequestBody().readAllBytes(), UTF_8));
    LockSupport.parkNanos(CHARGE_TIME.toNanos());
    boolean unlucky = version.find() && Long.parseLong(version.group(1)) % DECLINES_ONE_IN == 0;
    return unlucky ? "declined" : "approved";
  }

  private static void answer(HttpExchange call, String status) throws IOException {
    try (call) {
      byte[] body = ("{\"status\":\"" + status + "\"}").getBytes(UTF_8);
      call.getResponseHeaders().set("Content-Type", "application/json");
      call.sendResponseHeaders(HTTP_OK, body.length);
      call.getResponseBody().write(body);
    }
  }
}
