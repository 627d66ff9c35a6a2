package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One thread's calls and connections to one destination. A call takes whichever connection has room
 * first, new or used. The runtime keeps to the destination's {@link Capacity}, so a call waits here
 * only for a connection to open.
 *
 * <p>Events only take notes, and {@link #settle} acts on them once for each burst. That batches
 * writes and outcomes, and means that no connection is called back from inside its own event.
 */
final class Pool {
  /** Shorter than the minute after which most load balancers drop a connection. */
  private static final long IDLE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A service's cap on connections is shared by all nodes, so none keeps a surplus for long. */
  static final long SURPLUS_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * When most of a large pool falls idle, its load has ended or moved. Another node may need those
   * connections at once, and refuses requests until it has them.
   */
  private static final long DESERTED_IDLE_NANOS = Duration.ofMillis(200).toNanos();

  static final int DESERTED_MIN = 256;

  /** The other address may be silent, so a trial that has no connection by then is called off. */
  private static final long TRIAL_DIAL_NANOS_MIN = Duration.ofSeconds(1).toNanos();

  private static final long LAST_LOOK_NANOS = Duration.ofMillis(5).toNanos();

  private static final int ANSWERS_AVERAGED = 64;
  private static final int SHORT_PART = 16;

  /** More at once would overflow a server's accept queue, and each lost one waits a second. */
  private static final int DIALS_MAX = 128;

  /** A kind of call that hangs gets half of the capacity, and must be able to grow too. */
  private static final int SOUGHT_PER_CALL = 3;

  /** So many may be open even when clients have spent the budget, or they could stop all calls. */
  static final int CONNECTIONS_ASSURED = 64;

  private final EventLoop thread;
  private final Looks looks;
  private final Dialer dialer;
  private final DialLimit dialLimit = new DialLimit(this::afterDialInterval);
  private final Failover failover = new Failover();
  private final Spares spares = new Spares(System.nanoTime());
  private final Unheard unheard = new Unheard();
  private final Vetting vetting;
  private final NameWatch nameWatch;
  private final SoloCalls solo;
  private final SocketBudget sockets;
  private final Capacity capacity;
  private final int connectionsMax;
  private final Consumer<List<Call>> onEnded;

  /** Each is in the order of its deadlines, since all have the same time-out: one timer serves. */
  private final Deque<Call> unsent = new ArrayDeque<>();

  private final SequencedSet<Call> sent = new LinkedHashSet<>();

  /** With when each last made room. The latest is used first, so that a surplus falls idle. */
  private final SequencedMap<CallConnection, Long> withRoom = new LinkedHashMap<>();

  private final Set<CallConnection> open = new LinkedHashSet<>();
  private List<Call> ended = new ArrayList<>();
  private volatile int callsSent;
  private volatile long places;
  private long answerNanos;
  private int dialing;
  private int expectedCapacity;
  private int wanted;
  private boolean settling;
  private boolean timerSet;
  private boolean idleTimerSet;

  /** Calls wait in the runtime, so the next burst may dial for so many though none waits here. */
  private long placesSought;

  /** {@code onEnded} gets the calls that ended in a burst. */
  Pool(
      EventLoop thread,
      Looks looks,
      Dialer dialer,
      SocketBudget sockets,
      Capacity capacity,
      int connectionsMax,
      Consumer<List<Call>> onEnded) {
    this.thread = thread;
    this.looks = looks;
    this.dialer = dialer;
    this.sockets = sockets;
    this.capacity = capacity;
    this.connectionsMax = connectionsMax;
    this.onEnded = onEnded;
    vetting = new Vetting(thread);
    nameWatch = new NameWatch(thread, dialer, open);
    solo = new SoloCalls(dialer, sockets, this::sendAlone, this::queueAgain);
    expectedCapacity = dialer.mayMultiplex() ? Integer.MAX_VALUE : 1;
  }

  /**
   * For any thread. The sockets are read first, so a call is not written to an idle connection
   * whose close had already come, which would put it in doubt.
   */
  void submit(List<Call> calls) {
    thread.execute(() -> looks.afterQuickPass(() -> take(calls)));
  }

  /** For any thread: has it try for more connections than so many calls need. */
  void askForMoreThan(int calls) {
    thread.execute(() -> {
      placesSought = SOUGHT_PER_CALL * (calls + 1L);
      settleSoon();
    });
  }

  /** For any thread: ends all calls that have been submitted, and still lack a connection. */
  void recall() {
    Runnable recall =
        () -> {
          send();
          while (!unsent.isEmpty()) {
            unsent.removeLast().recall();
          }
          settleSoon();
        };
    thread.execute(() -> thread.schedule(recall, 0, NANOSECONDS));
  }

  /** For any thread: returns how many calls its connections could carry after the last burst. */
  long places() {
    return places;
  }

  /** For any thread: returns how many calls its connections carried after the last burst. */
  int callsSent() {
    return callsSent;
  }

  /** Returns whether nearly all its connections are in use, and it can have no more. */
  boolean isShortOfConnections() {
    return sent.size() > places - places / SHORT_PART && capacity.isLimited(System.nanoTime());
  }

  /** Returns a moving average of the time that its service takes to answer. */
  long answerNanos() {
    return answerNanos;
  }

  /** Returns how long ago its service may have written an answer that has yet to come. */
  long transitNanos() {
    return dialer.mayMultiplex()
        ? open.stream().mapToLong(CallConnection::transitNanos).max().orElse(Transit.NANOS_MIN)
        : Transit.NANOS_MIN;
  }

  private void take(List<Call> calls) {
    long now = System.nanoTime();
    for (Call call : calls) {
      InetAddress failing = failover.beginTrial(call.attempt().idempotencyKey(), now);
      if (failing != null) {
        tryBeside(failing, call);
      } else if (!solo.take(call)) {
        unsent.add(call);
      }
    }
    settleSoon();
  }

  void onEnd(Call call) {
    sent.remove(call);
    unheard.onEnd(call);
    InetAddress address = call.address();
    if (address != null) {
      solo.onEnd(call);
    }
    if (address != null && call.wasServed()) {
      answerNanos += (call.nanosSinceSent() - answerNanos) / ANSWERS_AVERAGED;
      failover.onAnswer(address);
      call.avoided().ifPresent(failing -> move(failing, address));
    } else if (address != null && call.avoided().isEmpty()) {
      failover.onFailure(address, call.attempt().idempotencyKey(), System.nanoTime());
    }
    ended.add(call);
    settleSoon();
  }

  /** Sends a trial on a connection of its own. If there is none, it goes the usual way. */
  private void tryBeside(InetAddress failing, Call call) {
    long tenth = call.attempt().destination().timeout().toNanos() / 10;
    Future<CallConnection> opening =
        dialer.dialBeside(failing, Math.max(TRIAL_DIAL_NANOS_MIN, tenth));
    opening.addListener(_ -> {
      CallConnection connection = opening.getNow();
      if (connection == null) {
        queueAgain(call);
      } else {
        call.avoids(failing);
        sendAlone(call, connection);
      }
    });
  }

  private void sendAlone(Call call, CallConnection connection) {
    send(call, connection);
    connection.retire();
    settleSoon();
  }

  private void queueAgain(Call call) {
    call.restartTimeout(); // The queue stays in the order of its deadlines.
    unsent.add(call);
    settleSoon();
  }

  private void onRoom(CallConnection connection) {
    if (connection.hasRoom()) {
      withRoom.putLast(connection, System.nanoTime());
      settleSoon();
    }
  }

  private void settleSoon() {
    if (!settling && !thread.isShuttingDown()) {
      settling = true;
      thread.execute(this::settle);
    }
  }

  private void settle() {
    settling = false;
    if (!ended.isEmpty()) {
      List<Call> burst = ended;
      ended = new ArrayList<>();
      onEnded.accept(burst);
    }
    giveBack();
    send();
    callsSent = sent.size();
    spares.onLoad(sent.size() + unsent.size(), System.nanoTime());
    places = (long) open.size() * expectedCapacity;
    dial();
    reportWanted();
    setTimer();
    setIdleTimer();
  }

  /** To close a connection that the service may be about to reject would make no room there. */
  private void giveBack() {
    if (capacity.owesConnections()) {
      for (CallConnection idle : List.copyOf(withRoom.keySet())) {
        if (!idle.wasRejected() && capacity.tryGiveBack()) {
          withRoom.remove(idle);
          idle.retire();
        }
      }
    }
  }

  private void move(InetAddress from, InetAddress to) {
    dialer.prefer(to);
    open.stream()
        .filter(connection -> Dialer.addressOf(connection).equals(from))
        .toList()
        .forEach(CallConnection::retire);
  }

  private void send() {
    while (!unsent.isEmpty() && !withRoom.isEmpty()) {
      CallConnection connection = withRoom.lastEntry().getKey();
      while (!unsent.isEmpty() && connection.hasRoom()) {
        send(unsent.remove(), connection);
      }
      if (!connection.hasRoom()) {
        withRoom.remove(connection);
      }
    }
  }

  /** A6: each call is written by itself, so a pause finds at most one decided and not yet sent. */
  private void send(Call call, CallConnection connection) {
    if (!call.mayLeave()) {
      return;
    }
    call.goesBy(connection);
    sent.add(call);
    unheard.onSent(call, connection);
    call.attempt().room().onSent(() -> cutOff(call));
    connection.send(call);
    connection.flush();
    // Last, since a stall just before the write must not shorten the service's time.
    call.restartTimeout();
  }

  private void dial() {
    long sought = placesSought - places;
    placesSought = 0;
    while ((long) (dialing - vetting.scouts()) * expectedCapacity < Math.max(unsent.size(), sought)
        && dialing < DIALS_MAX
        && open.size() + dialing < connectionsMax
        && findsRoom()
        && dialLimit.tryDial()) {
      dialing++;
      sockets.take();
      Future<CallConnection> opening = dialer.dial(this::onRoom);
      long dialedAtNanos = System.nanoTime();
      opening.addListener(_ -> onDialed(opening, dialedAtNanos));
    }
  }

  private boolean findsRoom() {
    boolean found =
        unheard.allowsOneBeside(dialing)
            && (open.size() + dialing < CONNECTIONS_ASSURED || sockets.hasRoomForCall());
    if (!found && !unheard.hasWrittenOff()) {
      capacity.onDenied(System.nanoTime());
    }
    return found;
  }

  private void onRejected() {
    dialLimit.onRejected();
    capacity.onServiceFull(System.nanoTime());
  }

  /**
   * Keeps watchers from the sockets that its calls need, and from half as many again, with which
   * they catch up. After a takeover, the dead node's watchers would otherwise take them for good.
   */
  private void reportWanted() {
    int needed = Math.ceilDiv(sent.size() + unsent.size(), Math.max(1, expectedCapacity));
    int lacking =
        Math.max(0, Math.min(needed + needed / 2, connectionsMax) - open.size() - dialing);
    if (lacking != wanted) {
      sockets.addWantedByCalls(lacking - wanted);
      wanted = lacking;
    }
  }

  private void onDialed(Future<CallConnection> opening, long dialedAtNanos) {
    CallConnection connection = opening.getNow();
    if (!opening.isSuccess()) {
      onDialFailed(opening.cause());
    } else if (thread.isShuttingDown()) {
      admit(connection, dialedAtNanos);
    } else {
      long now = System.nanoTime();
      boolean wasDenied = dialLimit.isLimited() || capacity.isLimited(now);
      Runnable admit = () -> admit(connection, dialedAtNanos);
      vetting.vet(connection, now - dialedAtNanos, wasDenied, dialing == 1, admit);
      settleSoon();
    }
  }

  private void admit(CallConnection connection, long dialedAtNanos) {
    dialing--;
    if (!connection.channel().isActive()) {
      sockets.giveBack();
      onRejected();
    } else {
      open.add(connection);
      unheard.onOpened(connection);
      nameWatch.start();
      capacity.onOpened(connection.capacity());
      capacity.leaveRoomIfFullSince(dialedAtNanos);
      looks.addSockets(1);
      expectedCapacity = connection.capacity();
      onRoom(connection);
      connection.channel().closeFuture().addListener(_ -> onClosed(connection));
    }
    settleSoon();
  }

  private void onDialFailed(Throwable cause) {
    dialing--;
    sockets.giveBack();
    settleSoon();
    if (!capacity.hasConnections()) {
      capacity.onDenied(System.nanoTime());
      while (!unsent.isEmpty()) {
        unsent.remove().fail(cause);
      }
    } else {
      // Out of descriptors, perhaps, or at the server's limit. The open connections carry on.
      onRejected();
    }
  }

  private void afterDialInterval(Runnable task) {
    Runnable resume =
        () -> {
          task.run();
          settleSoon();
        };
    if (!thread.isShuttingDown()) {
      thread.schedule(resume, DialLimit.INTERVAL_NANOS, NANOSECONDS);
    }
  }

  private void onClosed(CallConnection connection) {
    open.remove(connection);
    unheard.onClosed(connection);
    capacity.onClosed();
    looks.addSockets(-1);
    sockets.giveBack();
    withRoom.remove(connection);
    settleSoon();
  }

  private void setTimer() {
    if (!timerSet && !(unsent.isEmpty() && sent.isEmpty())) {
      timerSet = true;
      long now = System.nanoTime();
      long delay = Math.min(nanosLeft(unsent, now), nanosLeft(sent, now));
      thread.schedule(this::lookOnceMore, delay, NANOSECONDS);
    }
  }

  private static long nanosLeft(SequencedCollection<Call> calls, long nowNanos) {
    return calls.isEmpty() ? Long.MAX_VALUE : calls.getFirst().deadlineNanos() - nowNanos;
  }

  /** A thread that has stood still runs its timers before it reads the answers that have come. */
  private void lookOnceMore() {
    long dueNanos = System.nanoTime();
    thread.schedule(() -> looks.afterNext(() -> expire(dueNanos)), LAST_LOOK_NANOS, NANOSECONDS);
  }

  private void expire(long dueNanos) {
    timerSet = false;
    while (nanosLeft(unsent, dueNanos) <= 0) {
      unsent.remove().fail("timed out waiting for a connection");
    }
    // An answer that this thread's own stalls have kept behind a full socket was still in time.
    long heldUpNanos = Math.max(0, transitNanos() - Transit.NANOS_MAX);
    while (nanosLeft(sent, dueNanos - heldUpNanos) <= 0) {
      timeOut(sent.getFirst());
    }
    setTimer();
  }

  /** For any thread. */
  private void cutOff(Call call) {
    if (!thread.isShuttingDown()) {
      thread.execute(() -> timeOut(call));
    }
  }

  private void timeOut(Call call) {
    if (sent.remove(call)) {
      call.connection().timeOut(call);
    }
  }

  private void setIdleTimer() {
    if (!idleTimerSet && !withRoom.isEmpty()) {
      idleTimerSet = true;
      boolean isWanted = open.size() > DESERTED_MIN || capacity.isServiceFull(System.nanoTime());
      long nanos = (isWanted ? DESERTED_IDLE_NANOS : SURPLUS_IDLE_NANOS) / 4;
      thread.schedule(this::retireIdle, nanos, NANOSECONDS);
    }
  }

  private void retireIdle() {
    idleTimerSet = false;
    long now = System.nanoTime();
    while (!withRoom.isEmpty() && now - withRoom.firstEntry().getValue() > idleNanosMax(now)) {
      withRoom.pollFirstEntry().getKey().retire();
    }
    setIdleTimer();
  }

  private long idleNanosMax(long nowNanos) {
    if (withRoom.size() > Math.max(DESERTED_MIN, sent.size())
        || (capacity.isServiceFull(nowNanos)
            && withRoom.size() + sent.size() > spares.placesNeeded(nowNanos))) {
      return DESERTED_IDLE_NANOS;
    }
    return withRoom.size() > CONNECTIONS_ASSURED ? SURPLUS_IDLE_NANOS : IDLE_NANOS;
  }
}
