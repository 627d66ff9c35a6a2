package dev.holdfast.faults.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a client holds of a cluster's credentials.
 *
 * @param tls null for plain text
 * @param token sent with each request, unless it is empty
 */
public record Trust(@Nullable SslContext tls, String token) {
  public static final Trust NONE = new Trust(null, "");

  /** For a buyer, who believes the authority in a folder of {@code holdfast certs}. */
  public static Trust in(Path folder) {
    try (var authority = Files.newInputStream(folder.resolve("ca.pem"))) {
      return new Trust(SslContextBuilder.forClient().trustManager(authority).build(), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For an operator, who also has that folder's token. */
  public static Trust ofOperatorIn(Path folder) {
    try {
      return in(folder).bearing(Files.readString(folder.resolve("admin.token")).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Trust bearing(String newToken) {
    return new Trust(tls, newToken);
  }

  HttpHeaders headers() {
    return token.isEmpty()
        ? EmptyHttpHeaders.INSTANCE
        : new DefaultHttpHeaders().set("Authorization", "Bearer " + token);
  }

  void protect(Channel channel, URI node) {
    if (tls != null) {
      var handler = tls.newHandler(channel.alloc(), node.getHost(), node.getPort());
      // As in plain text, a request to a paused node must be there when the node wakes.
      handler.setHandshakeTimeoutMillis(Client.PATIENCE.toMillis());
      channel.pipeline().addFirst(handler);
    }
  }
}
