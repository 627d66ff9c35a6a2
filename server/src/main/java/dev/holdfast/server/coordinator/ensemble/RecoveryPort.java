package dev.holdfast.server.coordinator.ensemble;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.holdfast.server.coordinator.ensemble.Activity.State;
import dev.holdfast.server.coordinator.ensemble.Ensemble.Port;
import dev.holdfast.server.security.Security;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocketFactory;

/**
 * How members that have no quorum see each other's disks, over HTTP: {@code /state} names a {@link
 * State}, and {@code /copy} is a zip of an idle member's data.
 */
final class RecoveryPort implements AutoCloseable {
  private static final int STATE_TIMEOUT_MILLIS = 1_000;
  private static final int COPY_TIMEOUT_MILLIS = 60_000;

  private final Ensemble ensemble;
  private final Security security;

  /** The JDK keeps a connection alive only for the very factory that made it. */
  private final SocketFactory sockets;

  private final HttpServer server;

  RecoveryPort(MemberConfig config, MemberData own, Activity activity) throws IOException {
    ensemble = config.ensemble();
    security = config.security();
    sockets = security.sockets();
    try {
      server = listen(ensemble.resolve(config.id(), Port.RECOVERY), security);
    } catch (BindException e) {
      String address = ensemble.authority(config.id(), Port.RECOVERY);
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.createContext(
        "/state", call -> reply(call, HTTP_OK, activity.now().state().name().getBytes(UTF_8)));
    server.createContext("/copy", call -> serveCopy(call, own, activity));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  /** Empty if the member does not answer. */
  Optional<State> stateOf(int member) {
    try {
      byte[] name = get(member, "/state", STATE_TIMEOUT_MILLIS);
      return Optional.of(State.valueOf(new String(name, UTF_8)));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Fails unless the member stayed idle while its data was read. */
  void download(int member, MemberData into) throws IOException {
    into.unpack(new ByteArrayInputStream(get(member, "/copy", COPY_TIMEOUT_MILLIS)));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer listen(InetSocketAddress address, Security security)
      throws IOException {
    // The JDK's server takes its limits only as properties, and has none by default.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "15");
    if (!(security instanceof Security.On on)) {
      return HttpServer.create(address, 0);
    }
    var server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(on.member()) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters mutual = on.member().getDefaultSSLParameters();
            mutual.setProtocols(new String[] {Security.On.PROTOCOL});
            mutual.setNeedClientAuth(true);
            parameters.setSSLParameters(mutual);
          }
        });
    return server;
  }

  private byte[] get(int member, String path, int timeoutMillis) throws IOException {
    String scheme = security instanceof Security.On ? "https://" : "http://";
    URI uri = URI.create(scheme + ensemble.authority(member, Port.RECOVERY) + path);
    URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory((SSLSocketFactory) sockets);
    }
    connection.setConnectTimeout(STATE_TIMEOUT_MILLIS);
    connection.setReadTimeout(timeoutMillis);
    try (InputStream in = connection.getInputStream()) {
      byte[] body = in.readAllBytes();
      // A zip that ends between two files would unpack without complaint.
      if (body.length != connection.getContentLengthLong()) {
        throw new IOException("the answer of member " + member + " was cut short");
      }
      return body;
    }
  }

  private static void serveCopy(HttpExchange call, MemberData own, Activity activity)
      throws IOException {
    Activity.Spell before = activity.now();
    var zip = new ByteArrayOutputStream();
    if (before.state() == State.IDLE) {
      own.pack(zip);
    }
    boolean steady = before.state() == State.IDLE && before.equals(activity.now());
    reply(call, steady ? HTTP_OK : HTTP_CONFLICT, steady ? zip.toByteArray() : new byte[0]);
  }

  private static void reply(HttpExchange call, int status, byte[] body) throws IOException {
    try (call) {
      call.sendResponseHeaders(status, body.length);
      call.getResponseBody().write(body);
    }
  }
}
