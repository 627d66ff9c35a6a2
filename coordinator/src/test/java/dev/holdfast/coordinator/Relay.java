package dev.holdfast.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.ZooDefs.OpCode;

/** Stands between clients and a ZooKeeper server, to count their traffic and to lose some. */
@SuppressWarnings("ByteBufferBackingArray") // Each frame has a whole array of its own.
public final class Relay implements AutoCloseable {
  enum Loss {
    REQUEST,
    REPLY
  }

  private record Trap(String path, Loss loss) {}

  final AtomicInteger sprungTraps = new AtomicInteger();
  final AtomicLong requests = new AtomicLong();
  final AtomicLong replyBytes = new AtomicLong();

  private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Trap> trap = new AtomicReference<>();
  private volatile boolean cut;

  public Relay(int serverPort) throws IOException {
    quietly(() -> {
      while (true) {
        Socket client = listener.accept();
        quietly(() -> carry(client, serverPort));
      }
    });
  }

  public String connectString() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Breaks the connection at the next transaction that names {@code path}. */
  void lose(Loss loss, String path) {
    trap.set(new Trap(path, loss));
  }

  public void cut(boolean isCut) throws IOException {
    cut = isCut;
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    cut(true);
  }

  private void carry(Socket client, int serverPort) throws IOException {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      sockets.add(client);
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      var doomedCall = new AtomicInteger(Integer.MIN_VALUE);
      quietly(() -> carryReplies(server, client, doomedCall));
      while (!cut) {
        ByteBuffer request = readFrame(client);
        Trap armed = trap.get();
        if (armed != null
            && isTransactionOn(armed.path(), request)
            && trap.compareAndSet(armed, null)) {
          sprungTraps.incrementAndGet();
          if (armed.loss() == Loss.REQUEST) {
            return;
          }
          doomedCall.set(request.getInt(4));
        }
        requests.addAndGet(request.getInt(8) == OpCode.ping ? 0 : 1);
        server.getOutputStream().write(request.array());
      }
    }
  }

  private void carryReplies(Socket server, Socket client, AtomicInteger doomedCall)
      throws IOException {
    try (client) {
      for (ByteBuffer reply = readFrame(server);
          reply.getInt(4) != doomedCall.get();
          reply = readFrame(server)) {
        replyBytes.addAndGet(reply.capacity());
        client.getOutputStream().write(reply.array());
      }
    }
  }

  private static boolean isTransactionOn(String path, ByteBuffer request) {
    return request.getInt(8) == OpCode.multi
        && new String(request.array(), ISO_8859_1).contains(path);
  }

  /** A length, then a call's number, and in a request its kind. */
  private static ByteBuffer readFrame(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    var frame = ByteBuffer.allocate(Integer.BYTES + length).putInt(length);
    in.readFully(frame.array(), Integer.BYTES, length);
    return frame;
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void quietly(Work work) {
    Thread.startVirtualThread(() -> {
      try {
        work.run();
      } catch (IOException _) {
        // A closed socket is how each of these ends.
      }
    });
  }
}
