package dev.holdfast.runtime.outbox;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.turn.Chore;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The open rows of one queue, for all the objects of a shard: their calls to one destination, or
 * their messages. Each object's rows are in a {@link Lane} of their own. The lanes share a bound on
 * memory, of which each may take three quarters of what the others have left.
 *
 * <p>Objects that have rows and no lane are found by a {@link Sweep} of the store. A tenure begins
 * with one, and needs another only if more objects were waiting for room than it could keep track
 * of. For the loop only, but where a method says otherwise.
 */
public final class Outbox {
  /** The patience of a queue in which no row may overtake another. */
  public static final long IN_ORDER = Long.MAX_VALUE;

  private static final int TAKEN_PER_LEFT_MAX = 3;

  private static final int TAILS_SHARE = 8;
  private static final int WAITING_LANE_BYTES = 2 << 10;
  private static final int WAITING_LANES_MIN = 8;
  private static final int READS_MAX = 4;

  /** The loop takes a page in at once. */
  private static final long PAGE_BYTES_MAX = 256 << 10;

  private static final int REVIEWS_PER_BURST = 4;

  private final ObjectHost host;
  private final Key prefix;
  private final long tenure;
  private final Key tenurePrefix;
  private final long patienceNanos;
  private final Reader reader;
  private final Sweep sweep;
  private final AtomicLong made = new AtomicLong();
  private final Map<ObjectAddress, Lane> lanes = new HashMap<>();

  /** The lanes that have rows outside memory, in the order in which they get room. */
  private final SequencedSet<Lane> waiting = new LinkedHashSet<>();

  private volatile long size;
  private long loadedRows;
  private long loadedBytes;
  private long tailBytes;
  private long deletionsPosition;
  private int reads;
  private long reviewAtNanos;

  /** Decodes a stored row. */
  public interface Reader {
    Row read(ObjectAddress object, Key key, byte[] value);
  }

  /**
   * Opens the queue whose rows lie under {@code kind} and {@code name} in each object's keys.
   *
   * @param patienceNanos how long a row may wait in the store before new ones overtake it
   */
  public Outbox(
      ObjectHost host, Head head, Key kind, String name, long patienceNanos, Reader reader) {
    this.host = host;
    this.patienceNanos = patienceNanos;
    this.reader = reader;
    prefix = kind.name(name);
    tenure = Origin.of(head).ordinalOf(host.tenure());
    tenurePrefix = prefix.number(tenure);
    sweep = new Sweep(this, host, kind);
    reviewAtNanos = host.ports().clock().nanos();
  }

  /** Returns the {@linkplain Origin#ordinalOf ordinal} of the tenure. Any thread may ask. */
  public long tenure() {
    return tenure;
  }

  /** Within a turn: returns a number that no other row of this queue has in this tenure. */
  public long nextCount() {
    return made.incrementAndGet();
  }

  /** Returns the key of this tenure's row with that number. Any thread may ask. */
  public Key keyOf(long count) {
    return tenurePrefix.number(count);
  }

  /** Returns the number of open rows, in memory or not. Any thread may ask. */
  public long size() {
    return size;
  }

  /** Returns whether an object is known to have open rows. */
  public boolean hasRowsOf(ObjectAddress object) {
    return lanes.containsKey(object);
  }

  /** Returns whether some rows are not in memory. */
  public boolean hasRowsWaiting() {
    return !waiting.isEmpty() || !sweep.isComplete();
  }

  /** Says that rows which are about to be finished are deleted by an entry not yet durable. */
  public void onDeletionsAt(long position) {
    deletionsPosition = position;
  }

  /** Forgets a row whose deletion is in the log. */
  public void finish(Row row) {
    count(-1);
    Lane lane = row.lane;
    if (lane != null) {
      lane.remove(row);
      lane.onFinished();
      advance(lane);
    }
  }

  /** Fills the lanes with rows that can make progress. */
  public void tick(long nowNanos) {
    if (nowNanos - reviewAtNanos >= 0) {
      reviewAtNanos = nowNanos + host.limits().burstNanos() / REVIEWS_PER_BURST;
      review(nowNanos);
    }
    sweep.advance(waitingMax() / 2 - waiting.size());
    advanceWaiting();
    if (!hasRowsWaiting() && size != loadedRows) {
      size = loadedRows; // A message that was set aside in flight can be finished twice.
    }
  }

  /** Takes a row that has passed its gate. */
  void add(Row row) {
    count(1);
    Lane lane = lanes.get(row.object());
    if (lane == null) {
      boolean mayHaveEarlierRows = !sweep.isComplete();
      if ((mayHaveEarlierRows || room(0) <= 0) && waiting.size() >= waitingMax()) {
        sweep.onRowsLeftBehind();
        return;
      }
      lane = open(row.object(), mayHaveEarlierRows);
    }
    lane.add(row);
    advance(lane);
  }

  /**
   * Opens a lane for an object that a sweep has found.
   *
   * @param onlyInherited whether all the rows that it needs from the store are earlier owners'
   */
  void onFound(ObjectAddress object, boolean onlyInherited) {
    if (lanes.containsKey(object)) {
      return;
    }
    Lane lane = open(object, true);
    if (onlyInherited) {
      lane.endGapAt(tenurePrefix);
    } else {
      // G1: the store may have rows that are still behind the object's gate. A turn shows where
      // those begin, since its output comes after all earlier rows and before all later ones.
      host.deliver(
          object,
          new Chore(turn -> {
            Key unmade = keyOf(made.get() + 1);
            turn.emit(() -> lane.endGapAt(unmade));
          }));
    }
    waiting.add(lane);
  }

  void onInherited(long rows) {
    count(rows);
  }

  /** Gives each waiting lane its turn at the room that there is. */
  void advanceWaiting() {
    for (int left = waiting.size();
        left > 0 && ((reads < READS_MAX && room(0) > 0) || areTailsFull());
        left--) {
      advance(waiting.removeFirst());
    }
  }

  /**
   * Returns a position at which the store has every released row, and no finished one. If a
   * finished message came back, a new one would name it as its predecessor, overtake the open
   * messages in between, and so make their receiver drop them as repeats.
   */
  long settledPosition() {
    return Math.max(host.tenure().durable(), deletionsPosition);
  }

  /** Returns how many more bytes a lane that has {@code laneBytes} may load. */
  long room(long laneBytes) {
    return (TAKEN_PER_LEFT_MAX * (host.windowBytesMax() - loadedBytes) - laneBytes)
        / (TAKEN_PER_LEFT_MAX + 1);
  }

  /** Returns how much such a lane should read from the store, or 0 if it is not worth a read. */
  long pageBytes(long laneBytes) {
    long room = Math.clamp(room(laneBytes), 0, PAGE_BYTES_MAX);
    return room >= Math.min(laneBytes / 2, PAGE_BYTES_MAX) ? room : 0;
  }

  boolean isOverdue(long waitedNanos) {
    return waitedNanos >= patienceNanos;
  }

  /** Rows are counted before any of them can be finished, so no lane reads until then. */
  boolean mayRead() {
    return reads < READS_MAX && sweep.hasCounted();
  }

  /**
   * Reads about {@code bytesMax} of a lane's rows on a worker, and at least one if there is any.
   */
  void read(Lane lane, Key from, Key to, long bytesMax) {
    reads++;
    host.read(
        store -> Page.read(store.of(lane.object()), from, to, bytesMax),
        page -> {
          reads--;
          lane.onPage(page);
          advance(lane);
          advanceWaiting();
        });
  }

  Row decode(ObjectAddress object, Key key, byte[] value) {
    return reader.read(object, key, value);
  }

  void addLoaded(int rows, long bytes) {
    loadedRows += rows;
    loadedBytes += bytes;
    host.addWindowBytes(bytes);
  }

  void addTailBytes(long bytes) {
    tailBytes += bytes;
    host.addWindowBytes(bytes);
  }

  boolean areTailsFull() {
    return tailBytes > host.windowBytesMax() / TAILS_SHARE;
  }

  Key prefix() {
    return prefix;
  }

  Key tenurePrefix() {
    return tenurePrefix;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  private void count(long change) {
    size = Math.max(0, size + change);
  }

  private Lane open(ObjectAddress object, boolean mayHaveEarlierRows) {
    var lane = new Lane(this, host, object);
    if (mayHaveEarlierRows) {
      lane.openGap(sweep.isAsInherited() ? 0 : settledPosition());
    }
    lanes.put(object, lane);
    return lane;
  }

  private void advance(Lane lane) {
    lane.fill();
    if (lane.hasRowsElsewhere()) {
      waiting.add(lane);
      return;
    }
    if (!waiting.isEmpty()) {
      waiting.remove(lane);
    }
    if (lane.isEmpty()) {
      lanes.remove(lane.object());
    }
  }

  /** One object's or one call's trouble must not stop the rows behind it from ever being loaded. */
  private void review(long nowNanos) {
    if (!hasRowsWaiting()) {
      return;
    }
    boolean isFull = room(0) <= 0;
    List<Lane> reviewed =
        isFull ? lanes.keySet().stream().sorted().map(lanes::get).toList() : List.copyOf(waiting);
    for (Lane lane : reviewed) {
      lane.review(nowNanos, isFull);
      if (lane.hasOnlyRowsSetAside() && (!sweep.isComplete() || waiting.size() >= waitingMax())) {
        lanes.remove(lane.object());
        waiting.remove(lane);
        sweep.onRowsLeftBehind();
      } else {
        advance(lane);
      }
    }
  }

  private int waitingMax() {
    return (int) Math.max(WAITING_LANES_MIN, host.windowBytesMax() / WAITING_LANE_BYTES);
  }
}
