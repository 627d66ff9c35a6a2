package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * A6: the objects that have withdrawn a call which a former owner may still send. They let nothing
 * out meanwhile. The shard's head lists them, since this owner may be replaced before the wait is
 * over. For the loop only.
 */
final class Withdrawals {
  private static final int FIRST_FORMAT = 7;
  private static final byte[] NOTHING = {};

  private final Ownership ownership;
  private final IntSupplier format;
  private final Set<ObjectAddress> objects;

  Withdrawals(Ownership ownership, Head head, IntSupplier format) {
    this.ownership = ownership;
    this.format = format;
    objects = new HashSet<>(head.objectsUnder(Layout.WITHDRAWALS));
  }

  /** Call this before the turn is logged, so that no log has the turn without its mark. */
  void add(ObjectAddress object) {
    if (objects.add(object) && areStored()) {
      byte[] key = Layout.WITHDRAWALS.address(object).bytes();
      ownership.appendLingering(new Changes().put(key, NOTHING).toBytes());
    }
  }

  boolean contain(ObjectAddress object) {
    return objects.contains(object);
  }

  /** No former owner can begin an attempt any more. */
  void clear() {
    if (!objects.isEmpty() && areStored()) {
      Key all = Layout.WITHDRAWALS;
      ownership.appendLingering(
          new Changes().deleteRange(all.bytes(), all.end().bytes()).toBytes());
    }
    objects.clear();
  }

  private boolean areStored() {
    return format.getAsInt() >= FIRST_FORMAT;
  }
}
