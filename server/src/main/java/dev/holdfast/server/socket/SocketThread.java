package dev.holdfast.server.socket;

import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import dev.holdfast.server.feed.Frames;
import dev.holdfast.server.loop.Courier;
import dev.holdfast.server.loop.Linger;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One thread that reads and writes sockets, and what they share. */
final class SocketThread implements AutoCloseable {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a hand-over weighs besides its payload. */
  private static final int TASK_BYTES = 64;

  /** A busy thread would otherwise be woken for each message. See journal/two-way-sockets.md. */
  private static final long LINGER_NANOS_MAX = 500_000;

  /** So many messages a second count towards the {@link Linger} as one request in hand. */
  private static final int MESSAGES_PER_REQUEST = 500;

  // The parts of its memory that messages may take on their way to the node's loop.
  private static final int PASSING_PART = 8;
  private static final int PASSING_LAST_PART = 4;

  private final Loop loop = new Loop("socket");
  private final Courier<Runnable> toNode;
  private final Courier<Runnable> fromNode;
  private final long bytesMax;
  private final Set<SocketConnection> connections = new LinkedHashSet<>();
  private final List<SocketConnection> unflushed = new ArrayList<>();

  /** Those that may read on as soon as this thread has room, in turn. */
  private final SequencedSet<SocketConnection> paused = new LinkedHashSet<>();

  /** Those that hold more than a socket's limit, which they may only while there is room. */
  private final SequencedSet<SocketConnection> overdrawn = new LinkedHashSet<>();

  /** Of the messages that this thread has decoded, and the node's loop has yet to come to. */
  private final AtomicLong passingBytes = new AtomicLong();

  /** Of the messages that the node has handed over, and this thread has yet to come to. */
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Of half-read messages, and of what the kernel has had no room for. */
  private long heldBytes;

  /** The last payload that the node's loop handed over, which others may share. */
  private byte @Nullable [] lastQueued;

  private int messagesSinceTick;

  /** How busy the last tick's second was, in requests in hand. */
  private int load;

  private byte @Nullable [] lastFramed;
  private boolean lastWasText;
  private @Nullable SharedFrame lastFrame;

  SocketThread(Loop nodeLoop, long bytesMax) {
    this.bytesMax = bytesMax;
    loop.afterEachBurst(this::flush);
    toNode = new Courier<>(loop, nodeLoop, Runnable::run);
    fromNode = new Courier<>(nodeLoop, loop, Runnable::run);
    loop.every(TICK_NANOS, this::tick);
    loop.linger(new Linger(LINGER_NANOS_MAX, () -> load));
  }

  /** For any thread: takes a channel that no thread has, and asks its object to accept it. */
  void adopt(SocketConnection connection, Function<SocketClient, SocketInlet> opener) {
    loop.eventLoop()
        .register(connection.channel())
        .addListener(registered -> {
          if (registered.isSuccess()) {
            connections.add(connection);
            connection.open(opener);
          }
        });
  }

  void forget(SocketConnection connection) {
    connections.remove(connection);
    paused.remove(connection);
  }

  /** For this thread: runs a task on the node's loop, after those that came before. */
  void toNode(Runnable task) {
    toNode.send(task);
  }

  /** For the node's loop: runs a task on this thread, after those that came before. */
  void fromNode(Runnable task) {
    fromNode.send(task);
  }

  /** For the node's loop: has a message written, unless this thread is too far behind. */
  @SuppressWarnings("ReferenceEquality") // A broadcast gives every socket the same array.
  boolean queue(SocketConnection connection, boolean isText, byte[] payload) {
    int weightBytes = TASK_BYTES + (payload == lastQueued ? 0 : payload.length);
    if (queuedBytes.get() > bytesMax) {
      return false;
    }
    lastQueued = payload;
    queuedBytes.addAndGet(weightBytes);
    fromNode(() -> {
      queuedBytes.addAndGet(-weightBytes);
      connection.write(frameOf(isText, payload));
    });
    return true;
  }

  /** As {@link #toNode}, for a client's message. */
  void passOn(int weightBytes, Runnable task) {
    messagesSinceTick++;
    passingBytes.addAndGet(weightBytes);
    toNode(() -> {
      task.run();
      long roomBytes = bytesMax / PASSING_PART - passingBytes.addAndGet(-weightBytes);
      if (roomBytes > 0 && roomBytes <= weightBytes) {
        fromNode(this::resumePaused);
      }
    });
  }

  boolean mayPassOn() {
    return passingBytes.get() < bytesMax / PASSING_PART;
  }

  /** As {@link #mayPassOn}, for messages that would otherwise be lost with their connection. */
  boolean mayPassOnLast() {
    return passingBytes.get() < bytesMax / PASSING_LAST_PART;
  }

  void resumeLater(SocketConnection connection) {
    paused.add(connection);
  }

  void flushLater(SocketConnection connection) {
    unflushed.add(connection);
  }

  /** Changes what the sockets hold, and returns whether that is now too much. */
  boolean hold(long bytes) {
    heldBytes += bytes;
    return heldBytes > bytesMax;
  }

  void setOverdrawn(SocketConnection connection, boolean isOverdrawn) {
    if (isOverdrawn) {
      overdrawn.add(connection);
    } else {
      overdrawn.remove(connection);
    }
  }

  /** Drops overdrawn sockets until the rest fit, and returns whether they do. */
  boolean makeRoom() {
    while (heldBytes > bytesMax && !overdrawn.isEmpty()) {
      overdrawn.removeFirst().drop();
    }
    return heldBytes <= bytesMax;
  }

  @Override
  public void close() {
    loop.close();
  }

  /** One or two clients are no crowd, however fast they talk, so they never wait for company. */
  private void tick() {
    int speakers = (int) connections.stream().filter(SocketConnection::hasJustSpoken).count();
    load = Math.min(speakers, messagesSinceTick / MESSAGES_PER_REQUEST);
    messagesSinceTick = 0;
    connections.forEach(SocketConnection::askKernel);
    List.copyOf(connections).forEach(SocketConnection::tick);
  }

  /** A broadcast is framed once. */
  @SuppressWarnings("ReferenceEquality")
  private SharedFrame frameOf(boolean isText, byte[] payload) {
    if (lastFrame == null || payload != lastFramed || isText != lastWasText) {
      releaseFrame();
      lastFramed = payload;
      lastWasText = isText;
      lastFrame = new SharedFrame(this, isText ? Frames.TEXT : Frames.BINARY, payload);
    }
    return lastFrame.retain();
  }

  private void resumePaused() {
    for (int left = paused.size(); left > 0 && !paused.isEmpty() && mayPassOn(); left--) {
      paused.removeFirst().resume();
    }
  }

  private void flush() {
    resumePaused();
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
    releaseFrame();
  }

  private void releaseFrame() {
    if (lastFrame != null) {
      lastFrame.release();
      lastFrame = null;
      lastFramed = null;
    }
  }
}
