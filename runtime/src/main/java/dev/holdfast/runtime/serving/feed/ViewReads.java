package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.admission.Budget;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes this node's reads of routes that can be answered from a view. They run as turns until they
 * are a crowd, which then has {@link Readers} for as long as it stays. For the loop only.
 *
 * <p>Only reads that overlap can share a probe, so only those are counted. One client that reads
 * again and again is no crowd.
 */
public final class ViewReads {
  /** A read that finds so many others in hand is an overlap. Fewer would share too little. */
  private static final int OTHERS_MIN = 4;

  /** So many overlaps between two sweeps begin a crowd, and as many each second keep it. */
  private static final int CROWD_OVERLAPS = 16;

  /** So many reads that come at once are a crowd. */
  public static final int CROWD_READS = OTHERS_MIN + CROWD_OVERLAPS;

  private static final long SWEEP_NANOS = 100_000_000;
  private static final long CROWD_NANOS = 1_000_000_000;

  private final AppDefinition application;
  private final RuntimePorts ports;
  private final Limits limits;
  private final Feeds feeds;
  private final BiFunction<ObjectRequest, Consumer<Response>, Runnable> owners;
  private final Budget waitingRoom;
  private final Map<Topic, Interest> interests = new LinkedHashMap<>();
  private final Map<Topic, Interest> crowds = new LinkedHashMap<>();

  /** The reads that have waited for a view, and then run as turns. They keep their deadlines. */
  private final Set<Read> delayed = new LinkedHashSet<>();

  private long sweepAtNanos;
  private long viewBytes;
  private int waitingReads;

  /** A topic that is being read, or whose reads have lately overlapped. */
  private static final class Interest {
    int inHand;
    int overlaps;
    long crowdedAtNanos;
    @Nullable Readers readers;
  }

  /** {@code owners} carries a request to its object's owner, and returns what cancels it. */
  public ViewReads(
      AppDefinition application,
      RuntimePorts ports,
      Limits limits,
      Feeds feeds,
      BiFunction<ObjectRequest, Consumer<Response>, Runnable> owners) {
    this.application = application;
    this.ports = ports;
    this.limits = limits;
    this.feeds = feeds;
    this.owners = owners;
    waitingRoom = new Budget(limits.nodeWaitingBytes());
    sweepAtNanos = ports.clock().nanos();
  }

  /** Answers a read of {@code feed}'s view exactly once. Returns what to run if its client goes. */
  public Runnable submit(ObjectRequest request, String feed, Consumer<Response> done) {
    long now = ports.clock().nanos();
    var topic = new Topic(request.object(), feed);
    Interest interest = interests.computeIfAbsent(topic, _ -> new Interest());
    if (interest.inHand++ >= OTHERS_MIN && ++interest.overlaps >= CROWD_OVERLAPS) {
      interest.overlaps = 0;
      interest.crowdedAtNanos = now;
      if (interest.readers == null) {
        interest.readers = new Readers(topic, this, application, ports, waitingRoom.share());
        crowds.put(topic, interest);
      }
    }
    var read = new Read(topic, interest, request, now, done);
    if (interest.readers != null && now - interest.crowdedAtNanos < CROWD_NANOS) {
      interest.readers.add(read);
    } else {
      read.runAsTurn();
    }
    return read;
  }

  /** Returns whether {@link #tick} has nothing to do. */
  public boolean isAtRest() {
    return interests.isEmpty();
  }

  /** Returns how many reads wait for a view. */
  public int waitingReads() {
    return waitingReads;
  }

  /** Call it every tick, unless it {@link #isAtRest}. */
  public void tick() {
    long now = ports.clock().nanos();
    boolean sweeps = now - sweepAtNanos >= 0;
    for (Topic topic : crowds.isEmpty() ? List.<Topic>of() : List.copyOf(crowds.keySet())) {
      tend(topic, now);
    }
    if (sweeps) {
      sweepAtNanos = now + SWEEP_NANOS;
      long overdueNanos = overdueNanos();
      delayed.stream()
          .filter(it -> it.cameAtNanos - overdueNanos < 0)
          .toList()
          .forEach(Read::giveUp);
      interests.values().removeIf(it -> it.readers == null && it.inHand == 0);
      for (Interest interest : interests.values()) {
        interest.overlaps = interest.readers == null ? 0 : interest.overlaps;
      }
    }
  }

  /** Watchers come first, since reads can do without a view. */
  long viewRoomBytes() {
    return limits.nodeViewBytes() - feeds.viewBytes() - viewBytes;
  }

  void addViewBytes(long change) {
    viewBytes += change;
  }

  /** Returns the time before which a read must have come to be past its deadline. */
  long overdueNanos() {
    return ports.clock().nanos() - limits.deadlineNanos();
  }

  void send(ObjectRequest probe, Consumer<Response> done) {
    var _ = owners.apply(probe, done);
  }

  private void tend(Topic topic, long nowNanos) {
    Interest interest = crowds.get(topic);
    if (interest == null || interest.readers == null) {
      return;
    }
    Readers readers = interest.readers;
    readers.tick(overdueNanos());
    if (readers.isIdle() && nowNanos - interest.crowdedAtNanos >= CROWD_NANOS) {
      readers.forgetCopy();
      interest.readers = null;
      crowds.remove(topic);
    } else if (viewRoomBytes() < 0) {
      readers.forgetCopy();
    }
  }

  /** One read, until it is answered. Running it cancels it. */
  final class Read implements Consumer<Response>, Runnable {
    private final Topic topic;
    private final Interest interest;
    private final ObjectRequest request;
    private final long cameAtNanos;
    private final Consumer<Response> done;
    private @Nullable Budget room; // while it waits for a view
    private @Nullable Runnable cancelTurn;
    private boolean isCancelled;
    private boolean isAnswered;

    private Read(
        Topic topic,
        Interest interest,
        ObjectRequest request,
        long cameAtNanos,
        Consumer<Response> done) {
      this.topic = topic;
      this.interest = interest;
      this.request = request;
      this.cameAtNanos = cameAtNanos;
      this.done = done;
    }

    ObjectRequest request() {
      return request;
    }

    long cameAtNanos() {
      return cameAtNanos;
    }

    /** Returns false if there is no room. */
    boolean waitIn(Budget share) {
      if (!share.fits(request.weightBytes())) {
        return false;
      }
      room = share;
      share.add(request.weightBytes());
      waitingReads++;
      return true;
    }

    void runAsTurn() {
      if (room != null && ports.clock().nanos() - cameAtNanos >= SWEEP_NANOS) {
        delayed.add(this);
      }
      stopWaiting();
      cancelTurn = owners.apply(request, this);
      if (isCancelled) {
        cancelTurn.run();
      }
    }

    void refuse(Response refusal) {
      if (refusal.status() == 429) {
        ports.metrics().refused(Refusal.NODE_FULL);
      } else {
        ports.metrics().count(Count.UNAVAILABLE_REQUESTS);
      }
      accept(refusal);
    }

    @Override
    public void accept(Response response) {
      if (isAnswered) {
        return;
      }
      isAnswered = true;
      if (!delayed.isEmpty()) {
        delayed.remove(this);
      }
      stopWaiting();
      if (--interest.inHand == 0 && interest.overlaps == 0 && interest.readers == null) {
        interests.remove(topic);
      }
      done.accept(response);
    }

    @Override
    public void run() {
      isCancelled = true;
      if (cancelTurn != null) {
        cancelTurn.run();
      }
    }

    private void giveUp() {
      run();
      refuse(Problems.UNAVAILABLE);
    }

    private void stopWaiting() {
      if (room != null) {
        room.add(-request.weightBytes());
        room = null;
        waitingReads--;
      }
    }
  }
}
