package dev.holdfast.server.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A server on loopback that answers one request on each connection, byte for byte as told. */
final class FakeStore implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> connections = new CopyOnWriteArrayList<>();

  /** The head of each request so far, in lower case. */
  final List<String> heads = new CopyOnWriteArrayList<>();

  interface Script {
    void serve(Exchange exchange) throws IOException, InterruptedException;
  }

  record Exchange(String head, InputStream in, OutputStream out) {
    int length() {
      Matcher length = Pattern.compile("\ncontent-length: (\\d+)").matcher(head);
      return length.find() ? Integer.parseInt(length.group(1)) : 0;
    }

    void write(String bytes) throws IOException {
      out.write(bytes.getBytes(ISO_8859_1));
    }

    /** Takes the request's body first. */
    void answer(int status, String body) throws IOException {
      in.skipNBytes(length());
      write(headOf(status, body.length()) + body);
    }
  }

  FakeStore(Script script) throws IOException {
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket connection = listener.accept();
          connections.add(connection);
          Thread.startVirtualThread(() -> serve(connection, script));
        }
      } catch (IOException _) {
        // It is closed.
      }
    });
  }

  static String headOf(int status, int length) {
    return "HTTP/1.1 "
        + status
        + " X\r\nConnection: close\r\nContent-Length: "
        + length
        + "\r\n\r\n";
  }

  URI endpoint() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket connection : connections) {
      connection.close();
    }
  }

  private void serve(Socket connection, Script script) {
    try (connection) {
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        int next = connection.getInputStream().read();
        if (next < 0) {
          return;
        }
        head.append((char) next);
      }
      var exchange =
          new Exchange(
              head.toString().toLowerCase(Locale.ROOT),
              connection.getInputStream(),
              connection.getOutputStream());
      heads.add(exchange.head);
      if (exchange.head.contains("\nexpect: 100")) {
        exchange.write("HTTP/1.1 100 Continue\r\n\r\n");
      }
      script.serve(exchange);
    } catch (IOException | InterruptedException _) {
      // The client has left.
    }
  }
}
