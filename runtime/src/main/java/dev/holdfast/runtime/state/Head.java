package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The few records that a new owner reads before it serves a shard. */
public final class Head {
  private final Map<Key, byte[]> records = new HashMap<>();
  private boolean hasRequestKeys;

  private Head() {}

  /** Reads a shard's head, on a worker. */
  public static Head read(ShardStore store) {
    var head = new Head();
    store.scan(
        Layout.HEAD, Layout.HEAD.end(), (key, value) -> head.records.put(key, value) == null);
    store.scan(
        Layout.REQUEST_KEYS,
        Layout.REQUEST_KEYS.end(),
        (_, _) -> {
          head.hasRequestKeys = true;
          return false;
        });
    return head;
  }

  /** Returns the record that describes the keys under {@code prefix}, if one was ever saved. */
  public Optional<Decoder> recordOf(Key prefix) {
    return Optional.ofNullable(records.get(Layout.headOf(prefix))).map(Decoder::new);
  }

  /** Returns whether the shard remembers any idempotency key. */
  public boolean hasRequestKeys() {
    return hasRequestKeys;
  }
}
