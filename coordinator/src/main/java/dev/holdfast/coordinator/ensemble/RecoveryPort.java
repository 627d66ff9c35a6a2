package dev.holdfast.coordinator.ensemble;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.coordinator.ensemble.Ensemble.Port;
import dev.holdfast.coordinator.ensemble.MemberActivity.State;
import dev.holdfast.host.security.Security;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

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

  private final MemberData own;
  private final MemberActivity activity;
  private final MemberServer server;

  RecoveryPort(MemberConfig config, MemberData own, MemberActivity activity) throws IOException {
    ensemble = config.ensemble();
    security = config.security();
    sockets = security.sockets();
    this.own = own;
    this.activity = activity;
    try {
      server =
          new MemberServer(
              ensemble.resolve(config.id(), Port.RECOVERY),
              security,
              Acquaintances.of(ensemble),
              this::answer);
    } catch (BindException e) {
      String address = ensemble.authority(config.id(), Port.RECOVERY);
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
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
  public void close() throws IOException {
    server.close();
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

  private byte @Nullable [] answer(String path) throws IOException {
    return switch (path) {
      case "/state" -> activity.now().state().name().getBytes(UTF_8);
      case "/copy" -> copyIfIdle();
      default -> null;
    };
  }

  private byte @Nullable [] copyIfIdle() throws IOException {
    MemberActivity.Spell before = activity.now();
    if (before.state() != State.IDLE) {
      return null;
    }
    var zip = new ByteArrayOutputStream();
    own.pack(zip);
    return before.equals(activity.now()) ? zip.toByteArray() : null;
  }
}
