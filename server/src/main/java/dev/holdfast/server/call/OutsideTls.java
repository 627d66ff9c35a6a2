package dev.holdfast.server.call;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** TLS towards outside services, set up once. There is no way to skip verification. */
final class OutsideTls {
  private final @Nullable TrustManagerFactory trust;
  private @Nullable SslContext context;

  /** With no {@code trust}, the JDK's trust store counts ({@code -Djavax.net.ssl.trustStore}). */
  OutsideTls(@Nullable TrustManagerFactory trust) {
    this.trust = trust;
  }

  /** Reads the trust store, and loads the code of a handshake's first message. */
  void warmUp() {
    try {
      SSLEngine engine = context().newEngine(ByteBufAllocator.DEFAULT);
      ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
      engine.wrap(ByteBuffer.allocate(0), hello);
    } catch (SSLException | RuntimeException _) {
      // The first call meets the same failure, and reports it.
    }
  }

  /** Blocks the first time, to read the trust store. */
  synchronized SslContext context() throws SSLException {
    if (context == null) {
      context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(trust)
              .endpointIdentificationAlgorithm("HTTPS")
              .applicationProtocolConfig(
                  new ApplicationProtocolConfig(
                      Protocol.ALPN,
                      SelectorFailureBehavior.NO_ADVERTISE,
                      SelectedListenerFailureBehavior.ACCEPT,
                      ApplicationProtocolNames.HTTP_2,
                      ApplicationProtocolNames.HTTP_1_1))
              .build();
    }
    return context;
  }
}
