package dev.holdfast.server.cli;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** The command line's few requests to nodes. */
final class Http {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private Http() {}

  static String onLoopback(int port) {
    return "http://" + Ports.LOOPBACK + ":" + port;
  }

  static String origin(InetSocketAddress address) {
    String host = address.getHostString();
    return "http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }

  /** The answer's status; no answer counts as 503. */
  static int status(String method, String url, String json) throws InterruptedException {
    try {
      return send(method, url, json).statusCode();
    } catch (IOException _) {
      return HTTP_UNAVAILABLE;
    }
  }

  static HttpResponse<byte[]> send(String method, String url, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .timeout(TIMEOUT)
            .build();
    return CLIENT.send(request, BodyHandlers.ofByteArray());
  }
}
