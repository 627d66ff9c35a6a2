package dev.holdfast.server.feed;

import dev.holdfast.runtime.feed.Joiner;
import dev.holdfast.runtime.feed.Pass;
import dev.holdfast.runtime.feed.Watch;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.Precedence;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and the watchers that it writes to.
 *
 * <p>The watchers stand in a ring, which the thread goes round once a tick, a slice at a time. So
 * the writes are spread evenly over the tick, and yet each message is made just before it is sent.
 * Neighbours in the ring were last served together, so they are at the same version and share one
 * message. Those who need a message of their own, or a large one, step out of the ring into a queue
 * that gets a fixed share of each slice: however many they are, the ring keeps its pace.
 */
final class Pusher implements AutoCloseable {
  private static final long SLICE_NANOS = 10_000_000;

  /** Each slice of a tick costs an encoding of the whole tick's changes. */
  private static final int SLICES_MAX = 8;

  /**
   * A write is a system call and a packet. The tick grows with the square root of the ring, so that
   * lag and writes share the cost of a crowd: 100 watchers get 2,000 writes a second, and 2,500 get
   * 10,000. At a fixed rate of writes, spreading a crowd over more nodes would cost more.
   */
  private static final long TICK_NANOS_FOR_ONE = 5_000_000;

  /** For this long after a watcher found no room, it is taken to be waiting still. */
  private static final long LACK_NANOS = 1_000_000_000;

  /** For this long after a newcomer was refused, watchers must show that they are still there. */
  private static final long CROWDED_NANOS = 10_000_000_000L;

  private final Loop loop;
  private final FeedLimits limits;
  private final Watchers.Counters counters;
  private final Semaphore places;
  private final Frames frames = new Frames();
  private final Spool spool = new Spool();
  private final Queue<Watcher> ring = new ArrayDeque<>();
  private final Queue<Watcher> needChanges = new ArrayDeque<>();
  private final Queue<Watcher> needWholeView = new ArrayDeque<>();
  private final Allowance forChanges = new Allowance();
  private final Allowance forWholeViews = new Allowance();
  private boolean running;
  private long lastSliceNanos;
  private long lackedRoomAtNanos = System.nanoTime() - LACK_NANOS;
  private volatile long crowdedUntilNanos = System.nanoTime();

  /** It releases one of {@code places} for each channel that it has adopted and is done with. */
  Pusher(Loop loop, FeedLimits limits, Watchers.Counters counters, Semaphore places) {
    this.places = places;
    this.loop = loop;
    this.limits = limits;
    this.counters = counters;
    loop.execute(Precedence::workInBulk);
  }

  /** Takes a channel that belongs to no thread. The 101 waits until there is something to watch. */
  void adopt(Channel channel, Handshake handshake, Consumer<Joiner> relay) {
    var joiner =
        new Joiner() {
          @Override
          public void admitted(Watch watch) {
            loop.execute(() -> admit(channel, handshake, watch));
          }

          @Override
          public void refused(Response response) {
            loop.execute(() -> refuse(channel, handshake, response));
          }
        };
    loop.eventLoop().register(channel).addListener(_ -> relay.accept(joiner));
  }

  /** Notes that a newcomer found no place. Any thread may call it. */
  void onCrowded() {
    crowdedUntilNanos = System.nanoTime() + CROWDED_NANOS;
  }

  @Override
  public void close() {
    loop.close();
  }

  private void refuse(Channel channel, Handshake handshake, Response response) {
    handshake.refuse(channel, response);
    places.release();
  }

  private void admit(Channel channel, Handshake handshake, Watch watch) {
    long now = System.nanoTime();
    var watcher = new Watcher(handshake.accept(channel), watch, handshake, now);
    if (!channel.isOpen()) {
      watch.close();
      places.release();
      return;
    }
    watcher.open();
    if (handshake.speaksFirst()) {
      ring.add(
          watcher); // Blocked watchers wait in the ring, which also lets go of those that stall.
    } else {
      queueForWholeView(watcher, now);
    }
    if (!running) {
      running = true;
      lastSliceNanos = now;
      slice();
    }
  }

  private void slice() {
    long now = System.nanoTime();
    long wantedNanos = (long) (Math.sqrt(ring.size()) * TICK_NANOS_FOR_ONE);
    long tickNanos = Math.clamp(wantedNanos, SLICE_NANOS, limits.tickMax().toNanos());
    long sliceNanos = Math.max(SLICE_NANOS, tickNanos / SLICES_MAX);
    long elapsedNanos = Math.min(now - lastSliceNanos, tickNanos);
    lastSliceNanos = now;
    var pass = new Pass(now);
    for (long due = Math.ceilDiv(ring.size() * elapsedNanos, tickNanos); due > 0; due--) {
      visit(ring.remove(), pass);
    }
    forChanges.earn(elapsedNanos);
    forWholeViews.earn(elapsedNanos);
    serve(needChanges, forChanges, pass);
    serve(needWholeView, forWholeViews, pass);
    spool.clear();
    frames.sweep();
    running = !ring.isEmpty() || !needChanges.isEmpty() || !needWholeView.isEmpty();
    if (running) {
      loop.after(Math.max(0, now + sliceNanos - System.nanoTime()), this::slice);
    }
  }

  private void visit(Watcher watcher, Pass pass) {
    long now = pass.nowNanos();
    if (dismisses(watcher, now)) {
      return;
    }
    watcher.answerPing(now);
    if (isCrowded(now)) {
      watcher.demandPong(now);
    }
    if (watcher.isBlocked()) {
      counters.skips().increment();
      watcher.isOutOfStep = true;
      ring.add(watcher);
    } else if (watcher.watch.needsWholeView()) {
      queueForWholeView(watcher, now);
    } else if (watcher.isOutOfStep) {
      needChanges.add(watcher);
    } else {
      if (send(watcher, watcher.watch.next(pass), pass) == 0) {
        watcher.keepAlive(now, limits.quiet().toNanos());
      }
      ring.add(watcher);
    }
  }

  private void queueForWholeView(Watcher watcher, long now) {
    watcher.queuedAtNanos = now;
    needWholeView.add(watcher);
  }

  /** Encoding is the dear part, so all who can share changes get them, allowance or none. */
  private void serve(Queue<Watcher> queue, Allowance allowance, Pass pass) {
    for (int left = queue.size(); left > 0; left--) {
      Watcher watcher = queue.remove();
      boolean hasTurn = !watcher.isOpen() || watcher.watch.canShare(pass);
      if (!hasTurn && allowance.isSpent()) {
        queue.add(watcher);
        continue;
      }
      long start = System.nanoTime();
      boolean whole = watcher.watch.needsWholeView();
      Watch.Message pinned = null;
      if (!hasTurn && waitsForRoom(watcher, whole, pass.nowNanos())) {
        pinned = whole ? watcher.watch.nextIfHeld(frames::holds) : null;
        if (pinned == null) {
          queue.add(watcher);
          continue;
        }
      }
      if (!dismisses(watcher, pass.nowNanos())) {
        int sent = send(watcher, pinned != null ? pinned : watcher.watch.next(pass), pass);
        allowance.spend(System.nanoTime() - start, sent);
        counters.wholeViews().add(whole && sent > 0 ? 1 : 0);
        watcher.isOutOfStep = false;
        (whole && sent == 0 ? needWholeView : ring).add(watcher);
      }
    }
  }

  private boolean waitsForRoom(Watcher watcher, boolean whole, long now) {
    Room room = room();
    int viewBytes = watcher.watch.viewBytes();
    if (!room.fits(viewBytes)) {
      lackedRoomAtNanos = now;
      return true;
    }
    return whole && now - watcher.queuedAtNanos < room.gatherNanos(viewBytes);
  }

  /** Sends the watcher its next message, if there is one, and returns how many bytes that took. */
  private int send(Watcher watcher, Watch.@Nullable Message message, Pass pass) {
    if (message == null) {
      return 0;
    }
    var frame = frames.share(message, watcher.watch.isText() ? Frames.TEXT : Frames.BINARY);
    int bytes = frame.readableBytes();
    watcher.send(frame, spool, pass.nowNanos());
    counters.messages().increment();
    counters.bytes().add(bytes);
    return bytes;
  }

  /** Lets a watcher go if it has left, its feed has ended or it has stopped reading. */
  private boolean dismisses(Watcher watcher, long now) {
    if (watcher.watch.hasEnded()) {
      watcher.close(WebSocketCloseStatus.SERVICE_RESTART);
    } else if ((watcher.isBlocked() && hasStalled(watcher, now))
        || (isCrowded(now) && watcher.isPongOverdue(now))) {
      counters.evictions().increment();
      watcher.close(WebSocketCloseStatus.TRY_AGAIN_LATER);
    } else if (watcher.isOpen()) {
      return false;
    }
    watcher.watch.close();
    places.release();
    return true;
  }

  private boolean hasStalled(Watcher watcher, long now) {
    return room()
        .evicts(
            watcher.takenBytes(),
            watcher.nanosSinceLastWrite(now),
            watcher.nanosSinceProgress(now),
            now - lackedRoomAtNanos < LACK_NANOS);
  }

  private boolean isCrowded(long now) {
    return now - crowdedUntilNanos < 0;
  }

  private Room room() {
    return new Room(limits, frames.pinnedBytes(), frames.pinnedBytesBesidesLargest());
  }
}
