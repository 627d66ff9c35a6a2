package dev.holdfast.bench.wire;

import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A cluster's authority and admin token. A process loads one cluster, and so has one of these. */
public final class Trust {
  private static final String PROPERTY = "holdfast.tls";

  private static volatile @Nullable Trust adopted;

  private final Path folder;
  private final SslContext forLoad;
  private final SSLSocketFactory forReads;
  private final String token;

  private Trust(Path folder) throws IOException {
    this.folder = folder;
    Path authority = folder.resolve("ca.pem");
    if (!Files.isReadable(authority)) {
      throw new IOException(
          "cannot read " + authority + ": --tls takes a folder of holdfast certs");
    }
    var builder = SslContextBuilder.forClient().trustManager(authority.toFile());
    forReads =
        ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context().getSocketFactory();
    var fastest = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
    forLoad = builder.sslProvider(fastest).build();
    token = Files.readString(folder.resolve("admin.token")).strip();
  }

  /** The first folder counts, so that a flag beats what a cluster.json says. */
  public static void adopt(Path folder) throws IOException {
    if (adopted == null) adopted = new Trust(folder.toAbsolutePath());
  }

  /** The option for a child's JVM with which it will {@link #inherit} this trust. */
  public static Optional<String> bequest() {
    return current().map(trust -> "-D" + PROPERTY + "=" + trust.folder);
  }

  public static void inherit() throws IOException {
    String folder = System.getProperty(PROPERTY);
    if (folder != null) adopt(Path.of(folder));
  }

  /** Puts TLS before a connection's handler, if the node's address asks for it. */
  public static ChannelHandler protect(URI node, ChannelHandler handler) {
    if (!node.getScheme().equals("https")) return handler;
    var context =
        current().orElseThrow(() -> new IllegalStateException(node + " needs --tls=DIR")).forLoad;
    return Loop.initializer(channel ->
        channel
            .pipeline()
            .addLast(context.newHandler(channel.alloc(), node.getHost(), node.getPort()), handler));
  }

  static Optional<Trust> current() {
    return Optional.ofNullable(adopted);
  }

  SSLSocketFactory forReads() {
    return forReads;
  }

  String token() {
    return token;
  }
}
