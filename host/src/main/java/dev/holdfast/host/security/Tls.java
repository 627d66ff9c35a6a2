package dev.holdfast.host.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One end of TLS on one kind of connection, or the lack of it. */
public final class Tls {
  public static final Tls OFF = new Tls(null);

  private final @Nullable SslContext context;

  Tls(@Nullable SslContext context) {
    this.context = context;
  }

  /** Encrypts a channel on which nothing has been said. When off, it adds nothing at all. */
  public void protect(Channel channel) {
    if (context != null) {
      channel.pipeline().addFirst(new Layer(context.newEngine(channel.alloc())));
    }
  }

  /** Whether the other end has shown a certificate of the cluster's authority. */
  public static boolean leadsToMember(Channel channel) {
    Layer layer = channel.pipeline().get(Layer.class);
    try {
      return layer != null && layer.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Makes an encrypted channel close and fail as a plain one does. */
  private static final class Layer extends SslHandler {
    Layer(SSLEngine engine) {
      super(engine);
    }

    /** Netty would wait seconds for room to say goodbye, and so put off a takeover. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      if (context.channel().isActive() && handshakeFuture().isSuccess()) {
        closeOutbound();
      }
      context.close(promise);
    }

    /** A node halts on exceptions that it does not expect, so a stranger must not cause one. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
      Throwable cause =
          thrown instanceof DecoderException && thrown.getCause() != null
              ? thrown.getCause()
              : thrown;
      context.fireExceptionCaught(cause instanceof IOException ? cause : new SSLException(cause));
    }
  }
}
