package dev.holdfast.server.call;

import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's calls and connections to one destination. A call takes whichever connection has room
 * first, new or used. Its queues are bounded by the destination's concurrency.
 *
 * <p>Events only take notes, and {@link #settle} acts on them once for each burst. That batches
 * writes and outcomes, and means that no connection is called back from inside its own event.
 */
final class Pool {
  /** A connection goes after one to two of these unused. Most load balancers allow a minute. */
  private static final long IDLE_NANOS = Duration.ofSeconds(12).toNanos();

  /**
   * Beyond the assured number, it goes after one to two of these. A service limits its connections,
   * and another node may need these: the one whose object has just become the busy one.
   */
  private static final long SURPLUS_NANOS = Duration.ofMillis(500).toNanos();

  /** More at once would overflow a server's accept queue, and each lost one waits a second. */
  private static final int DIALS_MAX = 128;

  /** So many may be open even when clients have spent the budget, or they could stop all calls. */
  static final int CONNECTIONS_ASSURED = 64;

  private final Loop thread;
  private final Dialer dialer;
  private final DialLimit dialLimit;
  private final SocketBudget sockets;
  private final int connectionsMax;
  private final long timeoutNanos;
  private final Consumer<List<Report>> onEnded;
  private final CallsByDeadline underWay = new CallsByDeadline();
  private final Deque<Call> unsent = new ArrayDeque<>();

  /**
   * The connections that have made room, of which some may have closed since. The latest is used
   * first, so that a surplus falls idle.
   */
  private final Deque<Member> withRoom = new ArrayDeque<>();

  private List<Report> ended = new ArrayList<>();
  private int open;
  private boolean watchingSurplus;
  private int dialing;
  private int expectedCapacity;
  private int wanted;
  private boolean timerSet;

  /** An attempt as the node's loop hands it over. */
  record Order(Attempt attempt, Consumer<Outcome> done) {}

  /** How one ended. It is all that the node's loop must fetch from this thread's cache. */
  record Report(Consumer<Outcome> done, Outcome outcome) {}

  /** A connection's place in the pool. */
  private final class Member {
    @Nullable Connection connection;
    boolean listed;
    boolean usedSinceSweep;

    void onRoom(Connection opened) {
      connection = opened;
      usedSinceSweep = true;
      if (!listed && opened.hasRoom()) {
        listed = true;
        withRoom.addLast(this);
      }
    }
  }

  /** {@code onEnded} gets the reports of a burst. */
  Pool(
      Loop thread,
      Dialer dialer,
      SocketBudget sockets,
      int connectionsMax,
      Duration timeout,
      Consumer<List<Report>> onEnded) {
    this.thread = thread;
    this.dialer = dialer;
    this.sockets = sockets;
    this.connectionsMax = connectionsMax;
    this.onEnded = onEnded;
    timeoutNanos = timeout.toNanos();
    dialLimit = new DialLimit(task -> thread.after(DialLimit.INTERVAL_NANOS, task));
    expectedCapacity = dialer.mayMultiplex() ? Integer.MAX_VALUE : 1;
    thread.afterEachBurst(this::settle);
    thread.every(IDLE_NANOS, () -> retireIdle(0));
  }

  /** The one method that is called from another thread. */
  void submit(List<Order> orders) {
    thread.execute(() -> {
      long deadlineNanos = System.nanoTime() + timeoutNanos;
      Consumer<Call> onEnd = this::onEnd;
      for (Order order : orders) {
        var call = new Call(order.attempt, order.done, deadlineNanos, onEnd);
        underWay.add(call);
        unsent.add(call);
      }
    });
  }

  private void onEnd(Call call) {
    underWay.remove(call);
    ended.add(call.report());
  }

  private void settle() {
    watchSurplus();
    if (thread.eventLoop().isShuttingDown()) {
      return;
    }
    send();
    dial();
    reportWanted();
    setTimer();
    // Last, since sending and dialling can fail calls, and no further burst may come for long.
    if (!ended.isEmpty()) {
      onEnded.accept(ended);
      ended = new ArrayList<>();
    }
  }

  private void send() {
    while (!unsent.isEmpty() && !withRoom.isEmpty()) {
      Member member = withRoom.removeLast();
      Connection connection = Objects.requireNonNull(member.connection);
      while (!unsent.isEmpty() && connection.hasRoom()) {
        connection.send(unsent.remove());
      }
      connection.flush();
      member.listed = false;
      member.onRoom(connection);
    }
  }

  private void dial() {
    while ((long) dialing * expectedCapacity < unsent.size()
        && dialing < DIALS_MAX
        && open + dialing < connectionsMax
        && (open + dialing < CONNECTIONS_ASSURED || sockets.hasRoomForCall())
        && dialLimit.tryDial()) {
      dialing++;
      sockets.take();
      var member = new Member();
      Future<Connection> opening = dialer.dial(member::onRoom);
      opening.addListener(_ -> onDialed(member, opening));
    }
  }

  /** After a takeover, the dead node's watchers would otherwise take the sockets first. */
  private void reportWanted() {
    int needed = Math.ceilDiv(unsent.size(), Math.max(1, expectedCapacity));
    int lacking = Math.max(0, Math.min(needed, connectionsMax - open) - dialing);
    if (lacking != wanted) {
      sockets.addWantedByCalls(lacking - wanted);
      wanted = lacking;
    }
  }

  private void onDialed(Member member, Future<Connection> opening) {
    dialing--;
    if (opening.isSuccess()) {
      Connection connection = opening.getNow();
      open++;
      expectedCapacity = connection.capacity();
      member.onRoom(connection);
      connection.channel().closeFuture().addListener(_ -> onClosed(connection));
    } else {
      onDialFailed(opening.cause());
    }
  }

  private void onDialFailed(Throwable cause) {
    sockets.giveBack();
    if (open == 0) {
      while (!unsent.isEmpty()) {
        unsent.remove().fail(cause);
      }
    } else {
      // Out of descriptors, perhaps, or at the server's limit. The open connections carry on.
      dialLimit.onRejected();
    }
  }

  private void onClosed(Connection connection) {
    open--;
    sockets.giveBack();
    if (!connection.hasHeard()) {
      dialLimit.onRejected();
    }
  }

  private void setTimer() {
    Call first = underWay.first();
    if (!timerSet && first != null) {
      timerSet = true;
      thread.after(first.deadlineNanos() - System.nanoTime(), this::expire);
    }
  }

  private void expire() {
    timerSet = false;
    long now = System.nanoTime();
    for (Call call = underWay.first();
        call != null && call.deadlineNanos() - now <= 0;
        call = underWay.first()) {
      if (call.wasSent()) {
        call.fail("timed out waiting for the response");
      } else {
        unsent.remove().fail("timed out waiting for a connection");
      }
    }
  }

  /** Its timer runs only while there is a surplus, so that an idle node is not woken for it. */
  private void watchSurplus() {
    if (!watchingSurplus && withRoom.size() > CONNECTIONS_ASSURED) {
      watchingSurplus = true;
      thread.after(
          SURPLUS_NANOS,
          () -> {
            watchingSurplus = false;
            retireIdle(CONNECTIONS_ASSURED);
            watchSurplus();
          });
    }
  }

  /**
   * Closes the connections that were not used since the last sweep, but for the last {@code kept}.
   */
  private void retireIdle(int kept) {
    for (int left = withRoom.size(); left > 0; left--) {
      Member member = withRoom.removeFirst();
      if (member.usedSinceSweep || left <= kept) {
        member.usedSinceSweep &= left <= kept;
        withRoom.addLast(member);
      } else {
        Objects.requireNonNull(member.connection).retire();
      }
    }
  }
}
