package dev.holdfast.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/** Plain blocking reads, for all that is not load. */
public final class Web {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(2))
          .build();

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
    var request = HttpRequest.newBuilder(base.resolve(path)).timeout(timeout).build();
    try {
      var response = CLIENT.send(request, HttpResponse.BodyHandlers.ofByteArray());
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
}
