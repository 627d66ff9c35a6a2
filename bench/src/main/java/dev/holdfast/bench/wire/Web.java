package dev.holdfast.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;

/**
 * Plain blocking reads, for all that is not load. An audit makes hundreds of thousands, and the
 * JDK's newer HttpClient would pass them all through one thread, at a quarter of the rate.
 */
public final class Web {
  /** How many may read at once, and each keep a connection to a server open. */
  public static final int READERS_MAX = 128;

  private static final int CONNECT_MILLIS = 2000;

  static {
    System.setProperty("http.maxConnections", Integer.toString(READERS_MAX));
  }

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
    if (Thread.interrupted()) throw new InterruptedException();
    try {
      var request = (HttpURLConnection) base.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
      request.setConnectTimeout(CONNECT_MILLIS);
      request.setReadTimeout((int) timeout.toMillis());
      request.setRequestProperty("Accept", "*/*");
      Trust.current().ifPresent(trust -> secure(request, trust));
      int status = request.getResponseCode();
      try (var in = status < 400 ? request.getInputStream() : request.getErrorStream()) {
        var body = in == null ? new byte[0] : in.readAllBytes();
        boolean cutShort = body.length < request.getContentLengthLong();
        return cutShort ? Optional.empty() : Optional.of(new Page(status, body));
      }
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

  private static void secure(HttpURLConnection request, Trust trust) {
    request.setRequestProperty("Authorization", "Bearer " + trust.token());
    if (request instanceof HttpsURLConnection https) https.setSSLSocketFactory(trust.forReads());
  }
}
