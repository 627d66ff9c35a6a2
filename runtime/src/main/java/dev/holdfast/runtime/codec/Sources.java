package dev.holdfast.runtime.codec;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for as long as a record instance lives, the stored record that it was read from. So
 * the components that its class lacks go along when the author stores or sends that instance
 * elsewhere. It is empty unless two versions of the class have met, and any thread may use it.
 */
final class Sources {
  private final Map<Instance, Fields> stored = new HashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();
  private volatile boolean inUse;

  /** Equal records may have come from different places, so they are told apart by identity. */
  private static final class Instance extends WeakReference<Object> {
    private final int hash;

    Instance(Object record, @Nullable ReferenceQueue<Object> queue) {
      super(record, queue);
      hash = System.identityHashCode(record);
    }

    @Override
    public boolean equals(Object other) {
      Object record = get();
      return this == other
          || (record != null && other instanceof Instance that && that.refersTo(record));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  boolean isInUse() {
    return inUse;
  }

  synchronized void put(Object record, Fields source) {
    forgetCollected();
    stored.put(new Instance(record, collected), source);
    inUse = true;
  }

  synchronized @Nullable Fields get(Object record) {
    forgetCollected();
    inUse = !stored.isEmpty();
    return stored.get(new Instance(record, null));
  }

  private void forgetCollected() {
    for (Reference<?> dead = collected.poll(); dead != null; dead = collected.poll()) {
      stored.remove((Instance) dead);
    }
  }
}
