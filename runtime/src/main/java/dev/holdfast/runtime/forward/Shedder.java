package dev.holdfast.runtime.forward;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the thread that has just read a request refuse it in a {@link Throttle}'s place. That spares
 * a refusal two changes of thread, and keeps a surge off the loop. Any thread may use it.
 */
final class Shedder {
  /** A few seconds of one node's refusals in a surge. */
  private static final int REMEMBERED_KEYS = 1 << 16;

  private final Map<ObjectAddress, Quota> quotas = new ConcurrentHashMap<>();

  /** The hashes of refused keys. A race or a collision only changes how soon one is refused. */
  private volatile int[] refusedKeys = {};

  /** How many more of an object's requests its throttle wants, and what was refused meanwhile. */
  static final class Quota {
    final AtomicInteger wanted = new AtomicInteger(Integer.MAX_VALUE);
    final AtomicInteger refused = new AtomicInteger();
    final AtomicInteger refusedKeyless = new AtomicInteger();
    private final AtomicInteger refusedWrites = new AtomicInteger();
  }

  /** A request that has been refused before is left to the throttle, which rations refusals. */
  boolean refuses(ObjectRequest request) {
    Quota quota = quotas.isEmpty() ? null : quotas.get(request.object());
    String key = request.idempotencyKey();
    if (quota == null
        || request.isListing()
        || quota.wanted.getAndDecrement() > 0
        || wasRefused(key)) {
      return false;
    }
    quota.refused.incrementAndGet();
    if (key == null) {
      quota.refusedKeyless.incrementAndGet();
    }
    if (!request.readOnly()) {
      quota.refusedWrites.incrementAndGet();
    }
    onRefused(key);
    return true;
  }

  Quota open(ObjectAddress object) {
    return quotas.computeIfAbsent(object, _ -> new Quota());
  }

  void close(ObjectAddress object) {
    quotas.remove(object);
  }

  /** Tells how many writes have been refused for each object since the last call. */
  void takeRefusedWrites(ObjIntConsumer<ObjectAddress> taker) {
    quotas.forEach((object, quota) -> taker.accept(object, quota.refusedWrites.getAndSet(0)));
  }

  void onRefused(@Nullable String key) {
    if (key != null) {
      int[] hashes = refusedKeys;
      if (hashes.length == 0) {
        hashes = new int[REMEMBERED_KEYS];
        refusedKeys = hashes;
      }
      hashes[slotOf(key)] = key.hashCode();
    }
  }

  boolean wasRefused(@Nullable String key) {
    int[] hashes = refusedKeys;
    return key != null && hashes.length > 0 && hashes[slotOf(key)] == key.hashCode();
  }

  /** Fibonacci hashing, since keys that count upward have hashes that do. */
  private static int slotOf(String key) {
    return (key.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(REMEMBERED_KEYS - 1);
  }
}
