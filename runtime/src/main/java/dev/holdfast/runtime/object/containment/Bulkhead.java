package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.admission.Budget;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps handlers that block or spin from taking all of a node's threads, or all of its room for the
 * bodies of requests and messages. Any thread may use it.
 *
 * <p>The rule is that of a {@link Budget}: a handler may start another turn only while it is
 * running fewer than are still free. So one handler gets at most half of the places, the next a
 * quarter, and so on, and room is always left for those that return.
 */
public final class Bulkhead {
  /** With no more workers than this at work, none is asked which handler it runs. */
  private static final int UNCOUNTED_MAX = 16;

  /** But a body larger than this part of the node's room is always counted. */
  private static final int LARGE_PART = 1024;

  /** A turn that spins takes a share of the cores from the whole node, and not only a thread. */
  static final int TURNS_WHILE_SPINNING_MAX = 16;

  /** So many of a handler's timers and answers may spin for as long as they like. */
  private static final int PASSED_TURNS_MAX = 128;

  /**
   * Beyond those, places are lent until a deadline. The node has so few that it need not halt even
   * if none of their turns can be stopped.
   */
  private static final int LOANS_MAX = 8;

  private static final int DEBTORS_MAX = 4096;

  /** One passes at a time, and the next after this long if that one spins too. */
  private static final long PASSING_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

  private final long roomBytes;
  private final AtomicInteger workers = new AtomicInteger();

  /** At most one for each handler that the application declares. */
  private final Map<String, Handler> handlers = new HashMap<>();

  /** By handler, the last turn that was let past those that spin, while it runs. */
  private final Map<String, Passing> passing = new HashMap<>();

  /** Hashes of handler and object, for each loan whose turn has not been seen to finish. */
  private final SequencedSet<Integer> debtors = new LinkedHashSet<>();

  private int loans;
  private int free = Limits.TURNS_AT_ONCE_MAX - UNCOUNTED_MAX;

  /**
   * What one handler's running turns hold. Objects that have had a turn here are counted apart, so
   * that a flood of new ones that all block cannot take the route away from those that are in use.
   */
  private record Handler(Budget bodies, AtomicInteger ofUsedObjects, AtomicInteger ofNewObjects) {}

  private record Passing(Place place, long sinceNanos) {}

  /** One running turn's thread and body. */
  public final class Place {
    private final AtomicInteger turns;
    private final Budget body;
    private volatile @Nullable Integer debtor;

    private Place(AtomicInteger turns, Budget body) {
      this.turns = turns;
      this.body = body;
    }

    /** Stops counting the body. It may be repeated. */
    public void releaseBody() {
      body.set(0);
    }

    /** Returns whether its turn must be given up once it is overdue. */
    public boolean isLent() {
      return debtor != null;
    }

    /** The turn has finished and was not given up, so its object may borrow again. */
    public void onFinished() {
      if (isLent()) {
        synchronized (Bulkhead.this) {
          debtors.remove(debtor);
        }
      }
    }

    /** Call it once, when the turn has ended. */
    public void leave() {
      releaseBody();
      synchronized (Bulkhead.this) {
        turns.decrementAndGet();
        passing.values().removeIf(it -> it.place == this);
        free++;
        loans -= isLent() ? 1 : 0;
      }
    }
  }

  /** Makes the bulkhead of a node that runs nothing yet. */
  public Bulkhead(Limits limits) {
    roomBytes = limits.nodeWaitingBytes();
  }

  /** A worker starts on an object. Returns whether each of its turns must {@link #enter}. */
  public boolean workerArrived() {
    return workers.incrementAndGet() > UNCOUNTED_MAX;
  }

  /** A worker has finished its batch. */
  public void workerLeft() {
    workers.decrementAndGet();
  }

  /** Returns whether a turn with such a body must {@link #enter}, however few workers there are. */
  public boolean isLarge(int bodyBytes) {
    return bodyBytes > roomBytes / LARGE_PART;
  }

  /** Returns a place for a turn of this handler, or null if the handler has its whole share. */
  public synchronized @Nullable Place enter(
      String name, boolean objectIsInUse, int bodyBytes, boolean workersSpin) {
    Handler handler =
        handlers.computeIfAbsent(
            name,
            _ -> new Handler(new Budget(roomBytes / 2), new AtomicInteger(), new AtomicInteger()));
    AtomicInteger turns = objectIsInUse ? handler.ofUsedObjects : handler.ofNewObjects;
    Budget body = handler.bodies.share();
    int turnsMax = workersSpin ? Math.min(free, TURNS_WHILE_SPINNING_MAX) : free;
    if (turns.get() >= turnsMax || (bodyBytes > 0 && !body.fits(bodyBytes))) {
      return null;
    }
    turns.incrementAndGet();
    free--;
    body.add(bodyBytes);
    return new Place(turns, body);
  }

  /** For an event that cannot be refused, and found no place: returns one if it may pass now. */
  public synchronized @Nullable Place pass(
      String name, ObjectAddress object, boolean objectIsInUse, long nowNanos) {
    Handler handler = Objects.requireNonNull(handlers.get(name));
    Passing last = passing.get(name);
    boolean borrows = handler.ofUsedObjects.get() + handler.ofNewObjects.get() >= PASSED_TURNS_MAX;
    int borrower = Objects.hash(name, object.id());
    if ((borrows && (loans == LOANS_MAX || debtors.contains(borrower)))
        || (last != null && nowNanos - last.sinceNanos < PASSING_NANOS_MAX)) {
      return null;
    }
    Place place = enter(name, objectIsInUse, 0, false);
    if (place != null) {
      passing.put(name, new Passing(place, nowNanos));
      if (borrows) {
        lend(place, borrower);
      }
    }
    return place;
  }

  private void lend(Place place, int borrower) {
    place.debtor = borrower;
    loans++;
    debtors.add(borrower);
    if (debtors.size() > DEBTORS_MAX) {
      debtors.removeFirst();
    }
  }
}
