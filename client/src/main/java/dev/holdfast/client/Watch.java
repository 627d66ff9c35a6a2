package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A feed that is being watched, on a thread of its own. When its node dies or falls silent, it
 * connects to another, whose first message is a whole view at least as new as all that came before.
 */
public final class Watch implements AutoCloseable {
  /** After this much silence it pings, and after as much again it gives the node up. */
  private static final Duration SILENCE = Duration.ofSeconds(4);

  private static final Duration HANDSHAKE = Duration.ofSeconds(5);

  /**
   * A WebSocket does not say when its TLS is ready, and a node accepts it only once it has the
   * view. So a turn ends after this long too, or the watches of a stuck shard would stop all
   * others.
   */
  private static final long TURN_MILLIS_MAX = 500;

  private static final long CREDENTIALS_MILLIS_MAX = 120_000;
  private static final System.Logger LOG = System.getLogger(Watch.class.getName());

  private final Wire wire;
  private final Guide guide;
  private final String path;
  private final Consumer<byte[]> listener;
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
  private final Thread thread;
  private int failures;

  /** It doubles, so that a slow supplier gets its time. */
  private long credentialsMillis = HANDSHAKE.toMillis();

  /** Hears a JSON feed. */
  public interface Listener<V, C> {
    /** Takes the whole view, in place of all before it. It may come at any time. */
    void view(long version, V view);

    /** Takes the change that made {@code version}. */
    void change(long version, C change);
  }

  Watch(Wire wire, Guide guide, String path, Consumer<byte[]> listener) {
    this.wire = wire;
    this.guide = guide;
    this.path = path;
    this.listener = listener;
    thread = NewerJava.thread("watch " + path, this::run);
    wire.endAtClose(ended, this::close);
    thread.start();
  }

  /**
   * Completes once the watch is closed. It fails with {@link HoldfastException.Refused} if there is
   * nothing to watch or the caller may not, and with whatever the listener throws.
   */
  public CompletableFuture<@Nullable Void> ended() {
    return ended.copy();
  }

  @Override
  public void close() {
    ended.complete(null);
    thread.interrupt();
  }

  private void run() {
    try {
      long ticket = wire.watchHandshakes.newTicket();
      while (!ended.isDone() && !wire.isClosed()) {
        Map<String, String> credentials = askForCredentials();
        if (credentials != null) {
          guide.refresh(credentials);
          // The watches of a node that has died spread over all the others.
          URI node = failures <= 1 ? guide.anyNode() : guide.seedOrAnyNode();
          Handshakes.Turn turn = wire.watchHandshakes.awaitTurn(node, HANDSHAKE, ticket);
          if (turn == null) {
            continue; // The node may have been paused meanwhile, so the choice is made again.
          }
          try {
            follow(node, guide.headers(credentials), turn);
          } finally {
            turn.end();
          }
          guide.failed(node);
          ticket = wire.watchHandshakes.newTicket();
        }
        Thread.sleep(Wire.backOff(failures++).toMillis());
      }
      ended.complete(null);
    } catch (InterruptedException closed) {
      ended.complete(null);
    } catch (RuntimeException | Error failure) {
      ended.completeExceptionally(failure);
    }
  }

  /** Returns null if the supplier fails or hangs, which is only one more attempt that failed. */
  private @Nullable Map<String, String> askForCredentials() throws InterruptedException {
    var asking = new FutureTask<>(wire::credentials);
    NewerJava.thread("credentials for " + path, asking).start();
    try {
      return asking.get(credentialsMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      if (failure instanceof TimeoutException) {
        credentialsMillis = Math.min(2 * credentialsMillis, CREDENTIALS_MILLIS_MAX);
      }
      LOG.log(Level.WARNING, "A watch got no credentials, and will ask again", failure);
      return null;
    } finally {
      asking.cancel(true);
    }
  }

  private void follow(URI node, Map<String, String> headers, Handshakes.Turn turn)
      throws InterruptedException {
    var connection = new Connection();
    boolean needsProof = guide.mustProveItself(node);
    CompletableFuture<WebSocket> opening =
        wire.open(Wire.uriAt(node, path), headers, HANDSHAKE, needsProof, connection);
    opening
        .copy()
        .orTimeout(TURN_MILLIS_MAX, TimeUnit.MILLISECONDS)
        .whenComplete((socket, failure) -> turn.end());
    try {
      WebSocket socket = opening.get();
      if (!needsProof || socket.getSubprotocol().equals(Wire.PROTOCOL)) {
        // A handshake shows no headers, and the next connection must be to the same cluster.
        var unused = guide.greet(node, headers, HANDSHAKE);
        read(socket, connection.events, () -> guide.learnCluster(node, headers, HANDSHAKE));
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof WebSocketHandshakeException refusal) {
        int status = refusal.getResponse().statusCode();
        String body = String.valueOf(refusal.getResponse().body());
        var refused = new HoldfastException.Refused(status, body.getBytes(UTF_8));
        // Any other status is a proxy's own page, or says to try again.
        if (status / 100 == 4
            && status != 429
            && status != 408
            && !refused.isAProxysNotFound()
            && !guide.isStranger(node, refusal.getResponse())) {
          throw refused;
        }
      }
    } finally {
      opening.thenAccept(WebSocket::abort);
    }
  }

  private void read(WebSocket socket, BlockingQueue<Event> events, Runnable onHeard)
      throws InterruptedException {
    for (boolean pinged = false; !ended.isDone() && !wire.isClosed(); ) {
      Event event = events.poll(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
      if (event == null ? pinged : event.last) {
        return;
      }
      pinged = event == null;
      if (event == null) {
        socket.sendPing(ByteBuffer.allocate(0));
      } else {
        failures = 0;
        onHeard.run();
        event.message.ifPresent(listener);
        socket.request(1);
      }
    }
  }

  /** A sign of life, which may complete a message, or else the end of the connection. */
  private record Event(Optional<byte[]> message, boolean last) {}

  /** The next frame is asked for only once the last is handled, which bounds the queue. */
  private final class Connection implements WebSocket.Listener {
    final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final StringBuilder text = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean whole) {
      text.append(part);
      if (whole) {
        bytes.writeBytes(text.toString().getBytes(UTF_8));
        text.setLength(0);
      }
      return heard(whole);
    }

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer part, boolean whole) {
      var copy = new byte[part.remaining()];
      part.get(copy);
      bytes.writeBytes(copy);
      return heard(whole);
    }

    @Override
    public @Nullable CompletionStage<?> onPong(WebSocket socket, ByteBuffer message) {
      return heard(false);
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      if (!reason.isEmpty()) {
        // A query may have credentials.
        LOG.log(
            Level.WARNING,
            "The watch of {0} was closed, and will connect again. {1}",
            path.replaceFirst("\\?.*", ""),
            reason);
      }
      events.add(new Event(Optional.empty(), true));
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      events.add(new Event(Optional.empty(), true));
    }

    private @Nullable CompletionStage<?> heard(boolean whole) {
      events.add(new Event(whole ? Optional.of(bytes.toByteArray()) : Optional.empty(), false));
      if (whole) {
        bytes.reset();
      }
      return null;
    }
  }
}
