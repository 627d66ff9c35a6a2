package dev.holdfast.runtime.serving.feed;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Brings watchers from what replaced classes have shown them to the version at which the new ones
 * began, without a whole view.
 *
 * <p>Neither load can do that alone. The new code may mean something else by the earlier changes,
 * and the old may have been stopped half way. So each encodes the message from a copy of its own,
 * and it is sent only if the two are the same.
 */
final class Crossing {
  /** Each watcher that keeps up has had several turns by then. */
  private static final long LIFE_NANOS = 5_000_000_000L;

  private final FoldedCopy former;
  private final FoldedCopy present;
  private final long weightBytes;
  private final AtomicReference<@Nullable Long> firstUsedAtNanos = new AtomicReference<>();

  /** The two copies are at one version, and encode the same whole. Nothing else may use them. */
  Crossing(FoldedCopy former, FoldedCopy present, long viewWeightBytes) {
    this.former = former;
    this.present = present;
    present.inherit(former.history().undecoded());
    weightBytes = 2 * (viewWeightBytes + former.history().weightBytes());
  }

  /** Returns the lowest version that it can take a watcher from. */
  long oldest() {
    return present.oldest();
  }

  /** Returns the version to which it brings them. */
  long version() {
    return present.version();
  }

  long weightBytes() {
    return weightBytes;
  }

  /** It keeps the old classes in memory, so it lasts only a few seconds. Any thread may ask. */
  boolean isOver(long nowNanos) {
    Long first = firstUsedAtNanos.get();
    if (first == null) {
      firstUsedAtNanos.compareAndSet(null, nowNanos);
    }
    return first != null && nowNanos - first > LIFE_NANOS;
  }

  /** Returns nothing if the two loads disagree, and may then not be used again. */
  Optional<byte[]> changesAfter(ObjectAddress object, long from) throws ApplicationException {
    Optional<byte[]> witnessed =
        former.encoding.callAsWitness(object, () -> former.encodeChanges(from));
    return present.encoding.call(
        object,
        () -> witnessed.filter(it -> Arrays.equals(it, present.encodeChanges(from).orElse(null))));
  }
}
