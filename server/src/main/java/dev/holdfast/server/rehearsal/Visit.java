package dev.holdfast.server.rehearsal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Rehearsal;
import dev.holdfast.runtime.serving.feed.ViewReads;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import javax.net.SocketFactory;

/**
 * One client's connections to the throw-away nodes. It uses bare sockets and knows only our own
 * server's responses: a library would keep the compiler busy with code that no node needs.
 */
final class Visit implements Rehearsal.Client, AutoCloseable {
  private static final String LENGTH = "content-length: ";
  private static final String BLANK_LINE = "\r\n\r\n";

  /** One request in so many that have a key is also sent to another node, as by a double click. */
  private static final int REPEAT_ONE_IN = 64;

  /** One read in so many that have a short answer is then made by a crowd, which may use a view. */
  private static final int THRONG_ONE_IN = 64;

  private static final int THRONG_READS = 2 * ViewReads.CROWD_READS;
  private static final int SHORT_BODY_CHARS = 256;

  /** Watchers who share a message take other paths than one who is alone. */
  private static final int WATCHERS_MAX = 4;

  /** Watchers take in what has come after one request in so many, so some of them fall behind. */
  private static final int READ_FEEDS_ONE_IN = 16;

  private final Crowd crowd;
  private final SocketFactory sockets;
  private final Queue<Socket> opened = new ConcurrentLinkedQueue<>();
  private final Socket socket;
  private final List<Socket> watching = new ArrayList<>();
  private byte[] received = new byte[4096];

  Visit(Crowd crowd, SocketFactory sockets) throws IOException {
    this.crowd = crowd;
    this.sockets = sockets;
    socket = open();
  }

  @Override
  public String busyId() {
    return crowd.busyId();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Rehearsal.Response send(String method, String path, String body) {
    StringBuilder request = begin(method, path);
    boolean keyed = !method.equals("GET") && random().nextInt(8) > 0;
    if (keyed) {
      request.append("\r\nIdempotency-Key: ");
      request.append(HexFormat.of().toHexDigits(random().nextLong()));
      request.append(HexFormat.of().toHexDigits(random().nextLong()));
    }
    if (!body.isEmpty()) {
      request.append("\r\nContent-Type: application/json\r\nContent-Length: ");
      request.append(body.getBytes(UTF_8).length);
    }
    request.append(BLANK_LINE).append(body);
    try {
      crowd.awaitTurn();
      Rehearsal.Response response =
          keyed && random().nextInt(REPEAT_ONE_IN) == 0 ? askTwice(request) : ask(request);
      crowd.onResponse(response);
      if (method.equals("GET")
          && response.body().length() <= SHORT_BODY_CHARS
          && random().nextInt(THRONG_ONE_IN) == 0) {
        throng(path);
      }
      if (random().nextInt(READ_FEEDS_ONE_IN) == 0) {
        readFeeds();
      }
      return response;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void watch(String path) {
    StringBuilder request =
        begin("GET", path)
            .append("\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13")
            .append("\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");
    try {
      request.append(BLANK_LINE);
      for (int left = random().nextInt(WATCHERS_MAX); left >= 0; left--) {
        watching.add(open());
        write(watching.getLast(), request);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Any thread may hang up, which ends the visit's wait for an answer. */
  @Override
  public void close() throws IOException {
    for (Socket each : opened) {
      each.close();
    }
  }

  private Socket open() throws IOException {
    Socket created = sockets.createSocket();
    opened.add(created);
    return created;
  }

  private void readFeeds() throws IOException {
    for (Socket watcher : watching) {
      watcher.getInputStream().skipNBytes(watcher.getInputStream().available());
    }
  }

  private Rehearsal.Response ask(StringBuilder request) throws IOException {
    write(socket, request);
    return read(socket);
  }

  /** The two race, so the repeat may find its twin queued, at the gate or long answered. */
  private Rehearsal.Response askTwice(StringBuilder request) throws IOException {
    try (Socket twin = open()) {
      write(twin, request);
      Rehearsal.Response response = ask(request);
      read(twin);
      return response;
    }
  }

  private void throng(String path) throws IOException {
    String head = begin("GET", path).toString();
    var requests = new StringBuilder((head + BLANK_LINE).repeat(THRONG_READS));
    try (Socket all = open()) {
      write(all, requests.append(head).append("\r\nConnection: close").append(BLANK_LINE));
      all.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  private StringBuilder begin(String method, String path) {
    return new StringBuilder(method)
        .append(' ')
        .append(path)
        .append(" HTTP/1.1\r\nHost: rehearsal\r\n" + Password.HEADER + ": ")
        .append(crowd.password().text());
  }

  private void write(Socket to, StringBuilder request) throws IOException {
    if (!to.isConnected()) {
      to.setTcpNoDelay(true);
      to.connect(crowd.anyNode());
    }
    to.getOutputStream().write(request.toString().getBytes(UTF_8));
  }

  private Rehearsal.Response read(Socket from) throws IOException {
    int filled = 0;
    String text = "";
    while (!text.contains(BLANK_LINE)) {
      filled = readMore(from, filled);
      text = new String(received, 0, filled, ISO_8859_1);
    }
    int bodyStart = text.indexOf(BLANK_LINE) + BLANK_LINE.length();
    int field = text.indexOf(LENGTH, 0, bodyStart);
    int length =
        field < 0
            ? 0
            : Integer.parseInt(text, field + LENGTH.length(), text.indexOf('\r', field), 10);
    while (filled < bodyStart + length) {
      filled = readMore(from, filled);
    }
    int status = Integer.parseInt(text, "HTTP/1.1 ".length(), "HTTP/1.1 200".length(), 10);
    return new Rehearsal.Response(status, new String(received, bodyStart, length, UTF_8));
  }

  private int readMore(Socket from, int filled) throws IOException {
    if (filled == received.length) {
      received = Arrays.copyOf(received, 2 * filled);
    }
    int count = from.getInputStream().read(received, filled, received.length - filled);
    if (count < 0) {
      throw new EOFException();
    }
    return filled + count;
  }
}
