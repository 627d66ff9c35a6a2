package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The few records that a new owner reads before it serves a shard. */
public final class Head {
  private final Map<Key, byte[]> records = new HashMap<>();
  private final Map<ObjectAddress, byte[]> restrictions = new LinkedHashMap<>();
  private boolean hasRequestKeys;

  private Head() {}

  /** Reads a shard's head, on a worker. */
  public static Head read(ShardStore store) {
    var head = new Head();
    store.scan(
        Layout.HEAD, Layout.HEAD.end(), (key, value) -> head.records.put(key, value) == null);
    head.hasRequestKeys = store.scan(Layout.REQUEST_KEYS, Layout.REQUEST_KEYS_END, 1).isFull();
    store.scan(
        Layout.RESTRICTIONS,
        Layout.RESTRICTIONS.end(),
        (key, value) -> {
          head.restrictions.put(Layout.objectOf(key), value);
          return true;
        });
    return head;
  }

  /** Returns the record with this key, if one was ever saved. */
  public Optional<Decoder> record(Key key) {
    return Optional.ofNullable(records.get(key)).map(Decoder::new);
  }

  /** Returns, in order, the objects that have a record under {@code prefix}. */
  public List<ObjectAddress> objectsUnder(Key prefix) {
    return records.keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .sorted()
        .map(key -> ObjectAddress.read(key.after(prefix)))
        .toList();
  }

  /** Returns, in order, the records under {@code prefix}. */
  public List<Decoder> recordsUnder(Key prefix) {
    return records.entrySet().stream()
        .filter(row -> row.getKey().startsWith(prefix))
        .sorted(Map.Entry.comparingByKey())
        .map(row -> new Decoder(row.getValue()))
        .toList();
  }

  /** Returns the stored restriction of each object that is suspect or stopped. */
  public Map<ObjectAddress, byte[]> restrictions() {
    return restrictions;
  }

  /** Returns whether the shard remembers any idempotency key. */
  public boolean hasRequestKeys() {
    return hasRequestKeys;
  }
}
