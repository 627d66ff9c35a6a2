package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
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
  private static final int REMEMBERED = 1 << 18;

  private final Map<ObjectAddress, Quota> quotas = new ConcurrentHashMap<>();

  /** The fingerprints of refused requests. A race or a collision only changes who goes first. */
  private volatile int[] refused = {};

  /** How many more of an object's requests its throttle wants, and what was refused meanwhile. */
  static final class Quota {
    final AtomicInteger wanted = new AtomicInteger(Integer.MAX_VALUE);
    final AtomicInteger refused = new AtomicInteger();
    private final AtomicInteger refusedWrites = new AtomicInteger();
  }

  /** A request that has been refused before is left to the throttle, which lets it go first. */
  boolean refuses(ObjectRequest request) {
    Quota quota = quotas.isEmpty() ? null : quotas.get(request.object());
    if (quota == null
        || request.isListing()
        || quota.wanted.getAndDecrement() > 0
        || wasRefused(request)) {
      return false;
    }
    quota.refused.incrementAndGet();
    if (!request.readOnly()) {
      quota.refusedWrites.incrementAndGet();
    }
    onRefused(request);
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

  void onRefused(@Nullable ObjectRequest request) {
    if (request != null) {
      int[] all = refused;
      if (all.length == 0) {
        all = new int[REMEMBERED];
        refused = all;
      }
      int fingerprint = fingerprintOf(request);
      all[slotOf(fingerprint)] = fingerprint;
    }
  }

  boolean wasRefused(@Nullable ObjectRequest request) {
    int[] all = refused;
    if (request == null || all.length == 0) {
      return false;
    }
    int fingerprint = fingerprintOf(request);
    return all[slotOf(fingerprint)] == fingerprint;
  }

  /** A client repeats a request under the same key, or if it gave none, with the same content. */
  private static int fingerprintOf(ObjectRequest request) {
    return hasClientsKey(request)
        ? Objects.hashCode(request.idempotencyKey())
        : Objects.hash(request.target(), request.caller(), Arrays.hashCode(request.body()));
  }

  static boolean hasClientsKey(@Nullable ObjectRequest request) {
    return request != null && request.idempotencyKey() != null && request.mayHaveDuplicates();
  }

  /** Fibonacci hashing, since keys that count upward have hashes that do. */
  private static int slotOf(int fingerprint) {
    return (fingerprint * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(REMEMBERED - 1);
  }
}
