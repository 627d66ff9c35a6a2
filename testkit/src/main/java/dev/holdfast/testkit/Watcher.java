package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.Watch;
import dev.holdfast.simulator.world.NodeProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Watches a feed. When its node dies it connects to another, and so gets the whole view again. */
public final class Watcher {
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  private final Stage stage;
  private final Routed.ToFeed feed;
  private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
  private Connection connection;
  private boolean ended;

  Watcher(Stage stage, String path) {
    this.stage = stage;
    feed =
        switch (stage.route("GET", path, new byte[0], stage.headers())) {
          case Routed.ToFeed routed -> routed;
          case Routed.Refused(var problem) ->
              throw new AssertionError("cannot watch " + path + ": " + Answer.of(problem));
          default -> throw new IllegalArgumentException(path + " is no route to a feed");
        };
    connection = new Connection(stage.anyNode());
    look();
  }

  /** Lets time pass until there is a message that this has not yet returned. */
  public byte[] nextBytes() {
    stage.await(() -> !unread.isEmpty() || ended, "a message from " + feed.object());
    if (unread.isEmpty()) {
      throw new AssertionError(feed.object() + " has nothing to watch");
    }
    return unread.remove();
  }

  /** Like {@link #nextBytes}, for a JSON feed. */
  public String next() {
    return new String(nextBytes(), UTF_8);
  }

  /** Returns whether the watcher has been told that there is nothing to watch. */
  public boolean hasEnded() {
    return ended;
  }

  private void look() {
    if (!connection.read()) {
      connection = new Connection(stage.anyNode());
    }
    if (!ended) {
      stage.after(LOOK_EVERY, this::look);
    }
  }

  private final class Connection implements Joiner {
    private final NodeProcess process;
    private @Nullable Watch watch;
    private boolean refused;

    Connection(NodeProcess process) {
      this.process = process;
      process.post(node -> node.watch(feed, this));
    }

    @Override
    public void admitted(Watch admitted) {
      watch = admitted;
    }

    @Override
    public void refused(Response response) {
      refused = response.retryable();
      ended = !refused;
    }

    /** Returns whether the connection is still of use. */
    boolean read() {
      if (refused || process.isDead()) {
        return false;
      }
      if (watch == null) {
        return true;
      }
      if (watch.hasEnded()) {
        watch.close();
        return false;
      }
      Watch.Message message = watch.next(process.nanos());
      if (message != null) {
        unread.add(message.bytes());
      }
      return true;
    }
  }
}
