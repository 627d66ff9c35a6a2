package dev.holdfast.server.cli;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** The launcher's few requests to its own nodes. */
final class Http {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private Http() {}

  static String onLoopback(int port) {
    return "http://" + Ports.LOOPBACK + ":" + port;
  }

  /** The answer's status; no answer counts as 503. */
  static int status(String method, String url, String json) throws InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, BodyPublishers.ofString(json))
            .header("Content-Type", "application/json")
            .timeout(TIMEOUT)
            .build();
    try {
      return CLIENT.send(request, BodyHandlers.discarding()).statusCode();
    } catch (IOException _) {
      return HTTP_UNAVAILABLE;
    }
  }
}
