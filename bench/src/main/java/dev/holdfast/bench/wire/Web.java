package dev.holdfast.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Plain blocking reads, for all that is not load. */
public final class Web {
  /**
   * Made at the first read, by when the cluster and its credentials are known. Each does all its
   * work on one thread, which is too little for an audit.
   */
  private static final List<HttpClient> CLIENTS = Stream.generate(Web::newClient).limit(4).toList();

  private Web() {}

  /** An answer of any status. */
  public record Page(int status, byte[] body) {
    public String text() {
      return new String(body, UTF_8);
    }
  }

  /** Empty if the server could not be reached, or did not answer in time. */
  public static Optional<Page> get(URI base, String path, Duration timeout)
      throws InterruptedException {
    var request = HttpRequest.newBuilder(base.resolve(path)).timeout(timeout);
    Trust.current().ifPresent(trust -> request.header("Authorization", "Bearer " + trust.token()));
    try {
      var client = CLIENTS.get((int) (Thread.currentThread().threadId() % CLIENTS.size()));
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      return Optional.of(new Page(response.statusCode(), response.body()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** The text of a 200 that comes within a second. */
  public static Optional<String> text(URI base, String path) throws InterruptedException {
    return get(base, path, Duration.ofSeconds(1))
        .filter(page -> page.status() == 200)
        .map(Page::text);
  }

  private static HttpClient newClient() {
    var client =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
    Trust.current().map(Trust::forReads).ifPresent(client::sslContext);
    return client.connectTimeout(Duration.ofSeconds(2)).build();
  }
}
