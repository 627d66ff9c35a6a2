package dev.holdfast.server.feed;

import dev.holdfast.host.thread.Precedence;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.Pass;
import dev.holdfast.runtime.serving.feed.Watch;
import dev.holdfast.server.loop.Loop;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and the watchers that it writes to.
 *
 * <p>It serves them by {@link Cohorts}, and makes each message just before it is sent. Those who
 * need a message of their own, or a large one, step out into a queue that gets a fixed share of the
 * thread's time: however many they are, the cohorts keep their pace.
 *
 * <p>While the node is short of CPU, a watcher that has had news waits four intervals for more. One
 * that had none costs next to nothing and keeps its pace, so heartbeats and closes are not late.
 *
 * <p>The thread is not nice, since on a starved host its heartbeats would then be seconds late.
 */
final class Pusher implements AutoCloseable {
  /**
   * For a crowd on all of a node's threads. Each costs an encoding of a whole interval's changes.
   */
  private static final int COHORTS_MAX = 8;

  /** The longest interval must stay below the silence after which a heartbeat is due. */
  static final int STRETCH_WHILE_SHORT = 4;

  /** For this long after a watcher found no room, it is taken to be waiting still. */
  private static final long LACK_NANOS = 1_000_000_000;

  /** For this long after a newcomer was refused, watchers must show that they are still there. */
  private static final long CROWDED_NANOS = 10_000_000_000L;

  private final Loop loop;
  private final FeedLimits limits;
  private final Watchers.Counters counters;
  private final AtomicInteger taken;
  private final BooleanSupplier isShortOfCpu;
  private final Frames frames = new Frames();
  private final Cohorts<Watcher> cohorts;
  private final Queue<Watcher> needChanges = new ArrayDeque<>();
  private final Queue<Watcher> needWholeView = new ArrayDeque<>();
  private final Allowance forChanges = new Allowance();
  private final Allowance forWholeViews = new Allowance();
  private int admitted;
  private int stretch = 1; // for all of a pass, so that no cohort splits
  private boolean passIsScheduled;
  private long nextPassNanos;
  private long lastPassNanos = System.nanoTime() - Cohorts.GAP_NANOS_MIN;
  private long lackedRoomAtNanos = System.nanoTime() - LACK_NANOS;
  private volatile long crowdedUntilNanos = System.nanoTime();

  /** It lowers {@code taken} for each channel that it has adopted and is done with. */
  Pusher(
      Loop loop,
      FeedLimits limits,
      Watchers.Counters counters,
      AtomicInteger taken,
      BooleanSupplier isShortOfCpu) {
    this.isShortOfCpu = isShortOfCpu;
    this.taken = taken;
    this.loop = loop;
    this.limits = limits;
    this.counters = counters;
    long intervalNanos = limits.intervalMax().toNanos();
    long originNanos = System.nanoTime() - ThreadLocalRandom.current().nextLong(intervalNanos);
    cohorts =
        new Cohorts<>(
            intervalNanos,
            Math.ceilDiv(COHORTS_MAX, limits.threads()),
            limits.threads(),
            originNanos);
    loop.execute(Precedence::keepToCorner);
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
    taken.decrementAndGet();
  }

  private void admit(Channel channel, Handshake handshake, Watch watch) {
    long now = System.nanoTime();
    var watcher = new Watcher(handshake.accept(channel), watch, handshake, admitted++, now);
    if (!channel.isOpen()) {
      watch.close();
      taken.decrementAndGet();
      return;
    }
    watcher.open();
    if (handshake.speaksFirst()) {
      returnToCohort(watcher, 1, now); // Its turns also let it go if it never speaks.
    } else {
      queueForWholeView(watcher, now);
    }
    schedulePass();
  }

  private void schedulePass() {
    boolean hasQueue = !needChanges.isEmpty() || !needWholeView.isEmpty();
    if (!hasQueue && cohorts.isEmpty()) {
      return;
    }
    long gapNanos = hasQueue ? 0 : cohorts.nextTurnNanos() - lastPassNanos;
    long atNanos = lastPassNanos + Math.max(gapNanos, Cohorts.GAP_NANOS_MIN);
    if (!passIsScheduled || atNanos - nextPassNanos < 0) {
      passIsScheduled = true;
      nextPassNanos = atNanos;
      loop.after(Math.max(0, atNanos - System.nanoTime()), () -> passUnlessMoved(atNanos));
    }
  }

  private void passUnlessMoved(long atNanos) {
    if (passIsScheduled && atNanos == nextPassNanos) {
      passIsScheduled = false;
      makePass(new Pass(System.nanoTime()));
      schedulePass();
    }
  }

  private void makePass(Pass pass) {
    long now = pass.nowNanos();
    stretch = isShortOfCpu.getAsBoolean() ? STRETCH_WHILE_SHORT : 1;
    for (var due = cohorts.takeDue(now); !due.isEmpty(); due = cohorts.takeDue(now)) {
      pass.unite(due.stream().filter(Watcher::keepsUp).map(it -> it.watch).toList());
      for (Watcher watcher : due) {
        visit(watcher, pass);
      }
    }
    forChanges.earn(now - lastPassNanos);
    forWholeViews.earn(now - lastPassNanos);
    lastPassNanos = now;
    serve(needChanges, forChanges, pass);
    serve(needWholeView, forWholeViews, pass);
    frames.sweep();
  }

  private void returnToCohort(Watcher watcher, int intervals, long now) {
    int all = taken.get();
    long intervalNanos = Cohorts.intervalNanos(watcher.watch.audience(), all, limits.threads());
    if (watcher.owesFirstFrame()) {
      // Its first view would otherwise wait for a crowd's whole interval.
      intervalNanos = Math.min(intervalNanos, watcher.nanosSinceLastWrite(now));
    }
    cohorts.add(watcher, watcher.number, intervalNanos, intervals, now);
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
      returnToCohort(watcher, watcher.owesFirstFrame() ? 1 : stretch, now);
    } else if (!watcher.watch.canShare(pass) && watcher.watch.needsWholeView(pass)) {
      queueForWholeView(watcher, now);
    } else if (watcher.isOutOfStep) {
      needChanges.add(watcher);
    } else if (send(watcher, watcher.watch.next(pass), pass) > 0) {
      returnToCohort(watcher, stretch, now);
    } else {
      watcher.keepAlive(now, limits.quiet().toNanos());
      returnToCohort(watcher, 1, now);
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
      boolean whole = watcher.watch.needsWholeView(pass);
      Watch.Message pinned = null;
      if (!hasTurn && waitsForRoom(watcher, whole, pass.nowNanos())) {
        pinned = whole ? watcher.watch.nextIfHeld(pass, frames::holds) : null;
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
        if (whole && sent == 0) {
          needWholeView.add(watcher);
        } else {
          returnToCohort(watcher, sent > 0 ? stretch : 1, pass.nowNanos());
        }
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
    if (stretch > 1
        && watcher.isNew()
        && Room.awaitsOthers(viewBytes, watcher.queuedAtNanos, now)) {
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
    watcher.send(frame, pass.nowNanos());
    counters.messages().increment();
    counters.bytes().add(bytes);
    return bytes;
  }

  /** Lets a watcher go if it has left, its feed has ended or it has stopped reading. */
  private boolean dismisses(Watcher watcher, long now) {
    if (watcher.watch.hasEnded()) {
      String failure = watcher.watch.failure();
      if (failure == null) {
        watcher.close(WebSocketCloseStatus.SERVICE_RESTART);
      } else {
        watcher.close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR, failure);
      }
    } else if ((watcher.isBlocked() && hasStalled(watcher, now))
        || (isCrowded(now) && watcher.isPongOverdue(now))) {
      counters.evictions().increment();
      watcher.close(WebSocketCloseStatus.TRY_AGAIN_LATER);
    } else if (watcher.isOpen()) {
      return false;
    }
    watcher.watch.close();
    taken.decrementAndGet();
    return true;
  }

  private boolean hasStalled(Watcher watcher, long now) {
    watcher.noteProgress();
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
