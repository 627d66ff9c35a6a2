package dev.holdfast.cli.operate;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.security.AdminTokens;
import dev.holdfast.host.security.Credentials;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The command line's few requests to nodes. */
public final class Http {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final HttpClient client;
  private final @Nullable AdminTokens tokens;
  private final Duration timeout;

  /** With a folder of credentials, every request goes by TLS and bears the admin token. */
  public Http(@Nullable Path tls) throws IOException {
    this(tls, TIMEOUT);
  }

  /** {@code timeout} is for the answer's head, and again for each further part of it. */
  Http(@Nullable Path tls, Duration timeout) throws IOException {
    this(tls, tls == null ? null : new Credentials(tls).clientContext(), timeout);
  }

  /** The same, and it shows the folder's certificate too. */
  static Http asMember(Path tls) throws IOException {
    Path identity = new Credentials(tls).identityFile();
    if (Files.notExists(identity)) {
      throw new IOException(
          "this runs code in the nodes, so it needs a member's key, and %s does not exist. Make a folder for this machine with holdfast certs"
              .formatted(identity));
    }
    return new Http(tls, Security.load(tls).member(), TIMEOUT);
  }

  private Http(@Nullable Path tls, @Nullable SSLContext context, Duration timeout)
      throws IOException {
    this.timeout = timeout;
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (context != null) {
      builder.sslContext(context);
    }
    client = builder.build();
    tokens = tls == null ? null : new AdminTokens(new Credentials(tls));
  }

  public String origin(InetSocketAddress address) {
    String host = address.getHostString();
    return (tokens == null ? "http://" : "https://")
        + (host.contains(":") ? "[" + host + "]" : host)
        + ":"
        + address.getPort();
  }

  /** The answer's status; no answer counts as 503. */
  public int status(String method, String url, String json) throws InterruptedException {
    try {
      return send(method, url, json).statusCode();
    } catch (IOException _) {
      return HTTP_UNAVAILABLE;
    }
  }

  HttpResponse<byte[]> send(String method, String url, String body)
      throws IOException, InterruptedException {
    return send(method, url, body.getBytes(UTF_8));
  }

  HttpResponse<byte[]> send(String method, String url, byte[] body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, BodyPublishers.ofByteArray(body))
            .header("Content-Type", "application/json")
            .timeout(timeout);
    if (tokens != null) {
      request.header("Authorization", "Bearer " + tokens.first());
    }
    return client.send(request.build(), _ -> new TimedBody(timeout));
  }
}
