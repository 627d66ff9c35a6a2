package dev.holdfast.server.coordinator.ensemble;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.holdfast.server.coordinator.ensemble.Activity.State;
import dev.holdfast.server.coordinator.ensemble.Ensemble.Port;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;

/**
 * How members that have no quorum see each other's disks, over HTTP: {@code /state} names a {@link
 * State}, and {@code /copy} is a zip of an idle member's data.
 */
final class RecoveryPort implements AutoCloseable {
  private static final int STATE_TIMEOUT_MILLIS = 1_000;
  private static final int COPY_TIMEOUT_MILLIS = 60_000;

  private final Ensemble ensemble;
  private final HttpServer server;

  RecoveryPort(MemberConfig config, Copy own, Activity activity) throws IOException {
    ensemble = config.ensemble();
    try {
      server = HttpServer.create(ensemble.resolve(config.id(), Port.RECOVERY), 0);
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
  void download(int member, Copy into) throws IOException {
    into.unpack(new ByteArrayInputStream(get(member, "/copy", COPY_TIMEOUT_MILLIS)));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private byte[] get(int member, String path, int timeoutMillis) throws IOException {
    URI uri = URI.create("http://" + ensemble.authority(member, Port.RECOVERY) + path);
    URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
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

  private static void serveCopy(HttpExchange call, Copy own, Activity activity) throws IOException {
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
