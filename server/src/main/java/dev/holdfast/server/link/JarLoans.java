package dev.holdfast.server.link;

import static java.nio.file.StandardOpenOption.READ;

import dev.holdfast.host.security.Security;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.link.Packet.Kind;
import dev.holdfast.server.loop.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Carries deployed jars between nodes' peer ports. A node needs its jar before it can join, and so
 * before it has links. Each piece therefore has a connection of its own, with no handshake but that
 * of TLS, and the lender remembers nothing.
 */
public final class JarLoans {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int PIECES_AT_ONCE_MAX = 16;
  private static final int TIMEOUT_SECONDS = 2;
  private static final int TRIES = 3;
  private static final int PAUSE_MILLIS = 50;

  private final Semaphore room = new Semaphore(PIECES_AT_ONCE_MAX);
  private volatile Function<String, Optional<Path>> shelf = _ -> Optional.empty();

  /** {@code shelf} gives the file that has a digest. */
  public void lendFrom(Function<String, Optional<Path>> shelf) {
    this.shelf = shelf;
  }

  /** Copies a jar from a peer. It blocks, and the caller must check what it gets. */
  public static void borrow(
      String digest, InetSocketAddress lender, Security security, OutputStream out, long bytesMax)
      throws IOException, InterruptedException {
    EventLoopGroup thread = Transport.group("jar", 1);
    try {
      int failures = 0;
      for (long offset = 0; offset <= bytesMax; ) {
        byte[] piece;
        try {
          piece = ask(new Encoder().text(digest).number(offset), lender, security, thread);
        } catch (ExecutionException failure) {
          if (++failures == TRIES) {
            throw new IOException("no answer from " + lender, failure.getCause());
          }
          Thread.sleep(PAUSE_MILLIS);
          continue;
        }
        failures = 0;
        out.write(piece);
        offset += piece.length;
        if (piece.length < PIECE_BYTES) {
          return;
        }
      }
      throw new IOException(lender + " sent more than " + bytesMax + " bytes");
    } finally {
      var _ = thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  /** Answers off the loop, or only closes the connection if it is busy or lacks the jar. */
  void lend(Packet request, Channel channel) {
    if (request.frames().size() != 1) {
      throw new MalformedException("a request for a jar of " + request.frames().size() + " frames");
    }
    var in = new Decoder(request.frames().getFirst());
    String digest = in.text();
    long offset = in.number();
    channel.config().setAutoRead(false);
    if (offset < 0 || !room.tryAcquire()) {
      var _ = channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> room.release());
    Errands.start("jar", () -> send(digest, offset, channel));
  }

  private void send(String digest, long offset, Channel channel) {
    Optional<Path> file = shelf.apply(digest);
    if (file.isEmpty()) {
      var _ = channel.close();
      return;
    }
    try (var jar = FileChannel.open(file.get(), READ)) {
      byte[] piece = Channels.newInputStream(jar.position(offset)).readNBytes(PIECE_BYTES);
      var answer = new Packet(Kind.JAR, List.of(new Encoder().bytes(piece).toBytes()));
      channel.writeAndFlush(answer.encode(channel.alloc())).addListener(_ -> channel.close());
    } catch (IOException _) {
      var _ = channel.close();
    }
  }

  private static byte[] ask(
      Encoder request, InetSocketAddress lender, Security security, EventLoopGroup thread)
      throws ExecutionException, InterruptedException {
    var piece = new CompletableFuture<byte[]>();
    ChannelFuture dial =
        new Bootstrap()
            .group(thread)
            .channel(Transport.client())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.peers(true).protect(channel);
                    channel.pipeline().addLast(new Borrower(request.toBytes(), piece));
                  }
                })
            .connect(lender);
    dial.channel()
        .closeFuture()
        .addListener(_ -> piece.completeExceptionally(new IOException("it was closed")));
    try {
      return piece.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).get();
    } finally {
      var _ = dial.channel().close();
    }
  }

  private static final class Borrower extends ByteToMessageDecoder {
    private final byte[] request;
    private final CompletableFuture<byte[]> piece;

    Borrower(byte[] request, CompletableFuture<byte[]> piece) {
      this.request = request;
      this.piece = piece;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ = context.write(Packet.preamble(context.alloc()));
      var _ = context.writeAndFlush(new Packet(Kind.JAR, List.of(request)).encode(context.alloc()));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      Packet answer = Packet.read(in, 2 * PIECE_BYTES);
      if (answer != null) {
        piece.complete(new Decoder(answer.frames().getFirst()).bytes());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      piece.completeExceptionally(cause);
    }
  }
}
