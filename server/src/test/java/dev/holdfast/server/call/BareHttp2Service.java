package dev.holdfast.server.call;

import dev.holdfast.api.Destination;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** One HTTP/2 connection, frame by frame. It answers pings, and all else only when it is told. */
final class BareHttp2Service implements AutoCloseable {
  static final int FIRST_WINDOW_BYTES = 65_535;

  private static final int PREFACE_BYTES = 24;
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int WINDOW_UPDATE = 8;

  /** The streams whose requests have come whole. */
  final Queue<Integer> requests = new ConcurrentLinkedQueue<>();

  final AtomicInteger bodyBytes = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket();
  private final CompletableFuture<Socket> connection = new CompletableFuture<>();

  BareHttp2Service(boolean reads) throws IOException {
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Thread.ofPlatform().daemon().start(() -> serve(reads));
  }

  Destination destination() {
    return Destination.at("pay", URI.create("h2c://pay.test:" + listener.getLocalPort()));
  }

  void openWindow() {
    write(WINDOW_UPDATE, 0, 0, ByteBuffer.allocate(4).putInt(1 << 30).array());
  }

  void approve(int stream) {
    write(HEADERS, 5, stream, new byte[] {(byte) 0x88});
  }

  void hangUp() throws IOException {
    connection.join().close();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    if (connection.isDone()) {
      hangUp();
    }
  }

  private void serve(boolean reads) {
    try {
      Socket socket = listener.accept();
      synchronized (this) { // Its settings must be its first frame.
        connection.complete(socket);
        write(SETTINGS, 0, 0, new byte[0]);
      }
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      in.skipNBytes(PREFACE_BYTES);
      while (reads) {
        read(in);
      }
    } catch (IOException | UncheckedIOException _) {
      // The connection has ended.
    }
  }

  private void read(DataInputStream in) throws IOException {
    int lengthAndType = in.readInt();
    int type = lengthAndType & 0xFF;
    boolean endsOrAcknowledges = (in.readByte() & 1) != 0;
    int stream = in.readInt();
    byte[] payload = in.readNBytes(lengthAndType >>> 8);
    if (type == PING) {
      write(PING, 1, 0, payload);
    } else if (type == DATA) {
      if (endsOrAcknowledges) {
        requests.add(stream);
      }
      bodyBytes.addAndGet(payload.length);
    }
  }

  private void write(int type, int flags, int stream, byte[] payload) {
    Socket socket = connection.join();
    var frame = ByteBuffer.allocate(9 + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
    try {
      synchronized (this) {
        socket.getOutputStream().write(frame.array());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
