package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.admission.NodeRoom;
import dev.holdfast.runtime.object.containment.Bulkhead;
import dev.holdfast.runtime.object.containment.Supervision;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's objects that are in memory, and the bounds on what they hold together. An object
 * that is not here costs nothing. For the loop only, but for the methods that say otherwise.
 */
public final class Activations {
  private static final int EVICTION_VISITS_MAX = 4096;

  /** While the node is over its budget, each object may cache only this part of its own. */
  private static final int SHRUNK_CACHE_PART = 256;

  /** The images of evicted objects may take this part of the budget. */
  private static final int IMAGES_PART = 4;

  private final Limits limits;
  private final SequencedMap<ObjectAddress, Activation> leastUsedFirst =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Newcomers newcomers = new Newcomers();
  private final EvictedImages images;
  private final FilterHolders filters;
  private final LoadQueue loads;
  private final NodeRoom room;
  private final Bulkhead bulkhead;
  private final Supervision supervision;

  /** The objects that have had no turn since the heap last ran short, and are yet to be evicted. */
  private final Map<Activation, Long> turnsAtShortage = new LinkedHashMap<>();

  private int heapShortages;
  private long cachedBytes;
  private volatile long objectCacheBytesMax;

  /** Makes an empty set. */
  public Activations(Limits limits) {
    this.limits = limits;
    images = new EvictedImages(limits.nodeCacheBytes() / IMAGES_PART);
    filters = new FilterHolders(limits.nodeFilterBytes());
    loads = new LoadQueue(limits);
    bulkhead = new Bulkhead(limits);
    supervision = new Supervision(limits);
    room = new NodeRoom(limits);
    objectCacheBytesMax = limits.objectCacheBytes();
  }

  /** Returns what watches the turns that are running. */
  public Supervision supervision() {
    return supervision;
  }

  /** Evicts objects that have been idle for long, and more if memory is short. */
  public void evict(long nowNanos) {
    newcomers.evictSurplus();
    filters.trim();
    for (int left = Math.min(count(), EVICTION_VISITS_MAX); left > 0; left--) {
      Activation activation = leastUsedFirst.sequencedValues().getFirst();
      if (!isOverBudget() && nowNanos - activation.usedAtNanos() < limits.idleNanos()) {
        break;
      }
      if (!activation.tryEvict()) {
        var _ = activation.shrinkIfPinned();
        // To the back, or the objects of a shard with no majority would use up every round.
        leastUsedFirst.putLast(activation.address(), activation);
      }
    }
    images.trimTo(limits.nodeCacheBytes() - cachedBytes);
    // Busy objects cannot be evicted, so they give up their caches instead.
    boolean isShort = isOverBudget() || room.mayRefuseToLoadSoon();
    objectCacheBytesMax = limits.objectCacheBytes() / (isShort ? SHRUNK_CACHE_PART : 1);
  }

  /**
   * Evicts all objects each time that the heap runs short, because any may have filled it with its
   * own fields. One that has another turn first drops its instance by itself.
   */
  public void evictIfShort(int shortages) {
    if (shortages != heapShortages) {
      heapShortages = shortages;
      leastUsedFirst.values().forEach(it -> turnsAtShortage.put(it, it.turns()));
    }
    if (!turnsAtShortage.isEmpty()) {
      turnsAtShortage.entrySet().removeIf(it -> isRenewed(it.getKey(), it.getValue()));
    }
  }

  private static boolean isRenewed(Activation activation, long turnsBefore) {
    return activation.isOver()
        || activation.turns() != turnsBefore
        || activation.tryEvict()
        || activation.shrinkIfPinned();
  }

  /**
   * Starts to count the events of the {@code most} objects that were used last, among which any hot
   * one is. The result gives each one's events since now.
   */
  public Supplier<Map<ObjectAddress, Long>> watchLatest(int most) {
    var before = new LinkedHashMap<Activation, Long>();
    leastUsedFirst.sequencedValues().reversed().stream()
        .limit(most)
        .forEach(it -> before.put(it, it.turns()));
    return () -> {
      var since = new LinkedHashMap<ObjectAddress, Long>();
      before.forEach((it, events) -> since.put(it.address(), it.turns() - events));
      return since;
    };
  }

  /** Returns how many objects are in memory. */
  public int count() {
    return leastUsedFirst.size();
  }

  /** Returns roughly how much memory the objects hold. */
  public long cachedBytes() {
    return cachedBytes;
  }

  /** Returns the memory that unfinished work may hold. */
  public NodeRoom room() {
    return room;
  }

  /** Loads objects whose timers and answers have been waiting for room. */
  public void loadWaiting(long nowNanos) {
    loads.tick(nowNanos);
  }

  EvictedImages images() {
    return images;
  }

  FilterHolders filters() {
    return filters;
  }

  LoadQueue loads() {
    return loads;
  }

  @Nullable Activation get(ObjectAddress address) {
    return leastUsedFirst.get(address);
  }

  void add(Activation activation) {
    leastUsedFirst.put(activation.address(), activation);
    newcomers.onLoaded(activation);
  }

  void remove(Activation activation) {
    leastUsedFirst.remove(activation.address());
    newcomers.onRemoved(activation);
    activation.host().onRemoved(activation);
  }

  Bulkhead bulkhead() {
    return bulkhead;
  }

  void addCachedBytes(long change) {
    cachedBytes += change;
  }

  /** Any thread may ask. */
  long objectCacheBytesMax() {
    return objectCacheBytesMax;
  }

  /** Returns the bounds. */
  public Limits limits() {
    return limits;
  }

  private boolean isOverBudget() {
    return cachedBytes + images.bytes() > limits.nodeCacheBytes();
  }
}
