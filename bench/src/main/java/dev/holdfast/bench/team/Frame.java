package dev.holdfast.bench.team;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;

/** A message between a process and the hub. */
record Frame(Kind kind, long number, byte[] bytes) {
  private static final int BYTES_MAX = 256 << 20;

  /** What the number and the bytes mean. */
  enum Kind {
    /** To the hub: the worker whose facts this process checks, or -1. Back: the briefing. */
    HELLO,
    /** Back: the hub's clock. */
    TIME,
    /** To the hub: an offer. Back, once all have made one: the highest. */
    MEET,
    /** A block of facts, for the worker with that number. */
    FACTS,
    FINDINGS,
    GOODBYE
  }

  Frame(Kind kind, long number) {
    this(kind, number, new byte[0]);
  }

  /** A socket that carries frames. Any thread may send; one receives. */
  static final class Line implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    Line(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      this.socket = socket;
      this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      this.out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    synchronized void send(Frame frame) throws IOException {
      out.writeByte(frame.kind.ordinal());
      out.writeLong(frame.number);
      out.writeInt(frame.bytes.length);
      out.write(frame.bytes);
      out.flush();
    }

    Frame receive() throws IOException {
      int kind = in.readUnsignedByte();
      long number = in.readLong();
      int length = in.readInt();
      if (kind >= Kind.values().length || length < 0 || length > BYTES_MAX) {
        throw new IOException(
            "what came from " + socket.getRemoteSocketAddress() + " is not a frame");
      }
      var bytes = new byte[length];
      in.readFully(bytes);
      return new Frame(Kind.values()[kind], number, bytes);
    }

    @Override
    public void close() {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
