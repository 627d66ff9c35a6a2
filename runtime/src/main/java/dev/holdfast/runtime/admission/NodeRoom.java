package dev.holdfast.runtime.admission;

import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The memory that a node's unfinished work may hold, which its shards share. For the loop only. */
public final class NodeRoom {
  /** Overload is reported for this many intervals, so that a load balancer's checks see it. */
  private static final int REPORTED_INTERVALS = 5;

  final Limits limits;

  /** Requests and messages, from their admission until they are answered. */
  final Budget arrivals;

  /**
   * What turns have written or emitted, until it is logged or released. It is counted apart because
   * it drains with no further turn, so turns may safely wait for it.
   */
  final Budget results;

  /** Activations that cannot be evicted until their work is done and the store has it. */
  final Budget busyObjects;

  final AlarmRoom alarms;
  final LastReserve lastReserve = new LastReserve();

  /** The objects whose answers carry credits. */
  final Map<ObjectAddress, Credits> crowded = new HashMap<>();

  private boolean wasOverloaded;
  private long overloadedAtNanos;

  /** Makes the room of a node that holds nothing. */
  public NodeRoom(Limits limits) {
    this.limits = limits;
    alarms = new AlarmRoom(limits.nodeAlarmBytes());
    arrivals = new Budget(limits.nodeWaitingBytes());
    results = new Budget(limits.nodeWaitingBytes());
    busyObjects = new Budget(limits.nodeCacheBytes() + 2 * limits.nodeWaitingBytes());
  }

  /** Returns how much is in mailboxes and behind gates. */
  public long waitingBytes() {
    return arrivals.bytes() + results.bytes();
  }

  /** Returns whether busy objects hold so much that one shard with them all would be crowded. */
  public boolean mayRefuseToLoadSoon() {
    return busyObjects.roomOfOnlyShard() <= limits.nodeWaitingBytes();
  }

  /** Returns an object's credits, or null if it sets no limit. */
  public @Nullable Credits creditsOf(ObjectAddress object) {
    return crowded.isEmpty() ? null : crowded.get(object);
  }

  /** No shard of this node's is out of disk any more. */
  public void onDisksRecovered() {
    lastReserve.renew();
  }

  /** Lifts the limits of the objects whose crowds have gone. */
  public void tick(long nowNanos) {
    if (!crowded.isEmpty()) {
      crowded.values().removeIf(credits -> credits.review(nowNanos));
    }
  }

  /** Returns whether some object has lately kept a crowd waiting, or turned it away. */
  public boolean hasOverloadedObject(long nowNanos) {
    return wasOverloaded && nowNanos - overloadedAtNanos < REPORTED_INTERVALS * limits.burstNanos();
  }

  /** At rest: checks that every budget is back at zero. */
  public void checkAtRest() {
    Invariant.check(arrivals.bytes() == 0, "arrivals hold " + arrivals.bytes());
    Invariant.check(results.bytes() == 0, "results hold " + results.bytes());
    Invariant.check(busyObjects.bytes() == 0, "busy objects hold " + busyObjects.bytes());
  }

  void onOverload(long nowNanos) {
    wasOverloaded = true;
    overloadedAtNanos = nowNanos;
  }
}
