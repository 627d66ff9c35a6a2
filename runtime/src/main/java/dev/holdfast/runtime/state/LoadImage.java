package dev.holdfast.runtime.state;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers a small object's next load without the store. It is one array: the object's label, the
 * key at which its load stopped, the rows that the load read, and every section sealed since.
 *
 * <p>It is made from the sections and not from the {@link Tables}, which lack some of the rows that
 * the store gets.
 */
final class LoadImage {
  /** An object that reads or writes more has no image: beside that work, a seek is cheap. */
  static final int BYTES_MAX = 4 << 10;

  private static final Key STATE_END = Layout.STATE.end();

  private final ObjectStore store;
  private final byte[] label;

  /** Until the load, an earlier activation's. From then on the batch's lock guards it. */
  private byte @Nullable [] bytes;

  LoadImage(ObjectStore store, byte[] label) {
    this.store = store;
    this.label = label;
  }

  /** Before the load: takes an image after which nothing was written, if it is this object's. */
  void inherit(byte[] earlier) {
    if (Arrays.equals(new Decoder(earlier).bytes(), label)) {
      bytes = earlier;
    }
  }

  /** Visits what a scan of {@link Layout#STATE} in the store would, and begins the image anew. */
  void load(BiPredicate<Key, byte[]> visitor) {
    var recorder = new Recorder(visitor);
    Key unread = bytes == null ? Layout.STATE : replay(bytes, recorder);
    if (unread.isBelow(STATE_END)) {
      store.scan(unread, STATE_END, recorder);
    }
    bytes = recorder.toImage();
  }

  void append(byte[] section) {
    if (bytes == null || bytes.length + section.length > BYTES_MAX) {
      bytes = null;
    } else {
      bytes = new Encoder(bytes.length + section.length).raw(bytes).raw(section).toBytes();
    }
  }

  byte @Nullable [] bytes() {
    return bytes;
  }

  int weightBytes() {
    byte[] held = bytes;
    return held == null ? 0 : held.length;
  }

  /** Visits an image's rows, and returns the key from which the visitor needs the store's. */
  private Key replay(byte[] image, BiPredicate<Key, byte[]> visitor) {
    var in = new Decoder(image);
    in.skip(in.length());
    var end = new Key(in.bytes());
    for (Map.Entry<Key, byte[]> row : rowsLeftBy(in.raw(in.remaining()), end).entrySet()) {
      if (!visitor.test(row.getKey(), row.getValue())) {
        return STATE_END;
      }
    }
    return end;
  }

  private SortedMap<Key, byte[]> rowsLeftBy(byte[] changes, Key end) {
    var rows = new TreeMap<Key, byte[]>();
    for (var change = new ChangeReader(changes); change.next(); ) {
      Key key = store.unqualify(new Key(change.key()));
      if (change.isDeleteRange()) {
        rows.subMap(key, store.unqualify(new Key(change.rangeEnd()))).clear();
      } else if (change.isDelete()) {
        rows.remove(key);
      } else if (key.isIn(Layout.STATE, end)) {
        int start = change.valueStart();
        rows.put(key, Arrays.copyOfRange(changes, start, start + change.valueLength()));
      }
    }
    return rows;
  }

  /** Notes the rows that a load is given, and where it stops. */
  private final class Recorder implements BiPredicate<Key, byte[]> {
    private final BiPredicate<Key, byte[]> visitor;
    private final Changes rows = new Changes().section(label);
    private Key end = STATE_END;
    private boolean isTooLarge;

    Recorder(BiPredicate<Key, byte[]> visitor) {
      this.visitor = visitor;
    }

    @Override
    public boolean test(Key key, byte[] value) {
      isTooLarge |= rows.sizeBytes() + Changes.sizeOf(key.bytes(), value) > BYTES_MAX;
      if (!isTooLarge) {
        rows.put(key.bytes(), value);
      }
      boolean wantsMore = visitor.test(key, value);
      if (!wantsMore) {
        end = key.successor();
      }
      return wantsMore;
    }

    byte @Nullable [] toImage() {
      return isTooLarge
          ? null
          : new Encoder().bytes(label).bytes(end.bytes()).raw(rows.toBytes()).toBytes();
    }
  }
}
