package dev.holdfast.host.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.slf4j.LoggerFactory;

/**
 * How a process guards its connections: all of them, or none. A <em>member</em> is whoever holds a
 * certificate of the cluster's authority, and members trust each other entirely.
 */
public sealed interface Security {
  Security OFF = new Off();

  /** Reads and checks a folder. The message of a failure says what to change. */
  static On load(Path folder) throws IOException {
    try {
      return new On(new Credentials(folder.toAbsolutePath()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the files in " + folder + ": " + e.getMessage(), e);
    }
  }

  /** For the port that the public reaches. */
  Tls clients();

  /** For the admin port, which shows the member's certificate, and checks one if it is shown. */
  Tls operators();

  /** For a link that this node dialled, or one that it accepted. Both ends must be members. */
  Tls peers(boolean dialled);

  /** What the admin port demands. */
  Optional<AdminTokens> tokens();

  /** Blocking sockets to a member. */
  SocketFactory sockets();

  /** Plain text, and no questions asked. */
  record Off() implements Security {
    @Override
    public Tls clients() {
      return Tls.OFF;
    }

    @Override
    public Tls operators() {
      return Tls.OFF;
    }

    @Override
    public Tls peers(boolean dialled) {
      return Tls.OFF;
    }

    @Override
    public Optional<AdminTokens> tokens() {
      return Optional.empty();
    }

    @Override
    public SocketFactory sockets() {
      return SocketFactory.getDefault();
    }
  }

  /** TLS everywhere, by BoringSSL where it loads and by the JDK elsewhere. */
  final class On implements Security {
    public static final String PROTOCOL = "TLSv1.3";

    private static final String OLDER_PROTOCOL = "TLSv1.2";

    /** Any stranger can leave a session to be resumed, and by default 20,480 are kept. */
    private static final int SESSIONS_MAX = 1024;

    /** For the older protocol too, only ciphers that keep past traffic safe if a key is stolen. */
    private static final List<String> CIPHERS =
        List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256");

    private final Credentials credentials;
    private final AdminTokens tokens;
    private final List<String> hosts;
    private final Instant expiry;
    private final SSLContext member;
    private final Tls clients;
    private final Tls operators;
    private final Tls dialling;
    private final Tls accepting;

    private On(Credentials credentials) throws IOException, GeneralSecurityException {
      this.credentials = credentials;
      Identity own = credentials.identity();
      Identity shown = credentials.publicIdentityOr(own);
      tokens = new AdminTokens(credentials);
      Collection<List<?>> names = own.certificate().getSubjectAlternativeNames();
      hosts = names == null ? List.of() : names.stream().map(it -> "" + it.get(1)).toList();
      expiry = own.expiry().isBefore(shown.expiry()) ? own.expiry() : shown.expiry();

      TrustManagerFactory trust = credentials.trust();
      KeyManagerFactory keys = own.keyManagers();
      member = SSLContext.getInstance(PROTOCOL);
      member.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      if (!OpenSsl.isAvailable()) {
        LoggerFactory.getLogger(Security.class)
            .warn("BoringSSL does not load on this platform, so TLS is the JDK's");
      }
      var forPublic = SslContextBuilder.forServer(shown.keyManagers());
      clients = build(forPublic.trustManager(trust), PROTOCOL, OLDER_PROTOCOL);
      operators =
          build(
              SslContextBuilder.forServer(keys).trustManager(trust).clientAuth(ClientAuth.OPTIONAL),
              PROTOCOL,
              OLDER_PROTOCOL);
      accepting =
          build(
              SslContextBuilder.forServer(keys).trustManager(trust).clientAuth(ClientAuth.REQUIRE),
              PROTOCOL);
      // Which member has answered is for the link's own handshake to tell, by name, not by host.
      var forPeers = SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
      dialling = build(forPeers.keyManager(keys).trustManager(trust), PROTOCOL);
    }

    public Credentials credentials() {
      return credentials;
    }

    /** The names and addresses in this member's certificate. */
    public List<String> hosts() {
      return hosts;
    }

    /** Whether a client that checks names would take this member's certificate for that host's. */
    public boolean names(String host) {
      String name = host.contains(":") ? InetAddress.ofLiteral(host).getHostAddress() : host;
      String wildcard = name.replaceFirst("^[^.]*", "*");
      return hosts.stream()
          .anyMatch(it -> it.equalsIgnoreCase(name) || it.equalsIgnoreCase(wildcard));
    }

    /** When the first of this process's certificates runs out. */
    public Instant expiry() {
      return expiry;
    }

    /** For the JDK's own clients and servers, between members. */
    public SSLContext member() {
      return member;
    }

    @Override
    public Tls clients() {
      return clients;
    }

    @Override
    public Tls operators() {
      return operators;
    }

    @Override
    public Tls peers(boolean dialled) {
      return dialled ? dialling : accepting;
    }

    @Override
    public Optional<AdminTokens> tokens() {
      return Optional.of(tokens);
    }

    @Override
    public SocketFactory sockets() {
      return member.getSocketFactory();
    }

    /** Counted references free a connection's native memory as it closes, with no finalizer. */
    private static Tls build(SslContextBuilder builder, String... protocols) throws SSLException {
      var provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
      builder.sessionCacheSize(SESSIONS_MAX);
      return new Tls(builder.sslProvider(provider).protocols(protocols).ciphers(CIPHERS).build());
    }
  }
}
