package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.SchemaNumber;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A feed's latest changes, stored with its object. A new owner has never pushed the last of its
 * predecessor's changes, and without these it could make up for them only by sending every watcher
 * the whole view. They are kept only while a large view is watched, and any may be missing.
 *
 * <p>Each round of {@value #SLOTS} changes is one <em>chunk</em>, of a ring. Until its round is
 * complete, the changes of a batch are in the <em>slot</em> of the last of them. Slots are
 * overwritten so often that most never reach the store.
 */
public final class RecentChanges {
  /** A smaller view is sent whole, which costs little more. */
  static final int VIEW_BYTES_MIN = 64 << 10;

  static final int SLOTS = 64;
  static final int CHUNKS = 2048;

  /** A probe has this many more changes recorded: more than any object makes before the next. */
  static final int CHANGES_PER_PROBE = 1 << 20;

  private static final int CHANGE_BYTES_MAX = 128;
  private static final int ANSWER_BYTES_MAX = 1 << 20;
  private static final long UNKNOWN = -1;

  /** The key of a run without changes, which tells a new instance for how long to record. */
  private static final int LEASE = -1;

  /**
   * A slot or a chunk.
   *
   * @param version that of its last change, since it may be left over from an earlier round
   * @param keepUntil the version at which recording stops, unless a relay probes before then
   * @param schema the number of the changes' schema. A jar with another one cannot push them.
   * @param changes each with its length
   */
  public record Run(long version, long keepUntil, int schema, byte[] changes) {}

  private final OrderedMap<Integer, Run> runs;
  private final SchemaNumber schema;
  private long keepUntil = UNKNOWN;
  private long storedKeepUntil;

  /** The last changes, which are all of one round. With them a chunk seldom has to read slots. */
  private final List<byte[]> latest = new ArrayList<>();

  /** How many of the first of those are in slots. */
  private int stored;

  private long addedThrough;

  /** Chunks by their last versions. They wait for {@link #store}, to take none of a turn's room. */
  private final NavigableMap<Long, Run> unstoredChunks = new TreeMap<>();

  RecentChanges(OrderedMap<Integer, Run> runs, SchemaNumber schema) {
    this.runs = runs;
    this.schema = schema;
  }

  /** A relay has probed, and has been given a view of {@code viewBytes}, or none (0). */
  void watched(long version, int viewBytes) {
    if (viewBytes >= VIEW_BYTES_MIN || isRecordingAfter(version)) {
      keepUntil = version + CHANGES_PER_PROBE;
    }
  }

  void add(long version, byte[] change) {
    if (!isRecordingAfter(version - 1) || change.length > CHANGE_BYTES_MAX) {
      return;
    }
    if (addedThrough != version - 1) {
      forgetLatest(); // What lies before a hole brings no relay up to date.
    }
    latest.add(change);
    addedThrough = version;
    if (version % SLOTS == 0) {
      var chunk = new Encoder();
      if (readSlots(version - SLOTS, version, chunk)) {
        unstoredChunks.put(version, runOf(chunk));
        if (unstoredChunks.size() > CHUNKS) {
          unstoredChunks.pollFirstEntry();
        }
      }
      forgetLatest();
    }
  }

  /** Between batches, when it holds no chunk. */
  long weightBytes() {
    return (long) latest.size() * CHANGE_BYTES_MAX;
  }

  boolean hasUnstored() {
    return stored < latest.size() || !unstoredChunks.isEmpty();
  }

  /** Stores all that has been added: the complete rounds, and the rest as one run. */
  void store() {
    unstoredChunks.forEach((version, chunk) -> put(chunkOf(version), chunk));
    unstoredChunks.clear();
    if (stored < latest.size()) {
      var changes = new Encoder();
      for (; stored < latest.size(); stored++) {
        changes.bytes(latest.get(stored));
      }
      put(slotOf(addedThrough), runOf(changes));
    }
  }

  /** Returns a push that takes a relay from {@code have} to {@code version}, if all is there. */
  Optional<Push> after(Topic topic, Stamp stamp, long have, long version) {
    return lastAfter(topic, stamp, have, version).filter(it -> it.from() <= have);
  }

  /**
   * Returns as many of the last of those as there are. An instance that is dropped within a batch
   * leaves a hole, but the relay may have been pushed what is missing.
   */
  Optional<Push> lastAfter(Topic topic, Stamp stamp, long have, long version) {
    long packed = version - version % SLOTS;
    long from = Math.max(have, packed);
    var chunks = new ArrayDeque<Run>();
    for (int bytes = 0; from > have; from -= SLOTS) {
      Run chunk =
          unstoredChunks.containsKey(from)
              ? unstoredChunks.get(from)
              : read(chunkOf(from), from).orElse(null);
      if (chunk == null || bytes + chunk.changes.length > ANSWER_BYTES_MAX) {
        break;
      }
      bytes += chunk.changes.length;
      chunks.addFirst(chunk);
    }
    var changes = new Encoder();
    chunks.forEach(it -> changes.raw(it.changes));
    return readSlots(Math.max(from, packed), version, changes)
        ? Optional.of(new Push(topic, stamp, from, version, changes.toBytes()))
        : Optional.empty();
  }

  /** A new instance, as after a takeover, carries on for as long as the last one would have. */
  boolean isRecordingAfter(long version) {
    if (keepUntil == UNKNOWN) {
      storedKeepUntil = version == 0 ? 0 : runs.get(LEASE).map(Run::keepUntil).orElse(0L);
      keepUntil = storedKeepUntil;
    }
    return version < keepUntil;
  }

  private void forgetLatest() {
    latest.clear();
    stored = 0;
  }

  private Run runOf(Encoder changes) {
    return new Run(addedThrough, keepUntil, schema.get(), changes.toBytes());
  }

  private void put(int key, Run run) {
    runs.put(key, run);
    if (storedKeepUntil != keepUntil) {
      storedKeepUntil = keepUntil;
      put(LEASE, runOf(new Encoder(0)));
    }
  }

  /** A slot is found by its last change, so this goes backwards. */
  private boolean readSlots(long from, long to, Encoder out) {
    var changes = new ArrayList<byte[]>(addedThrough == to ? latest : List.of());
    int wanted = (int) (to - from);
    while (changes.size() < wanted) {
      long last = to - changes.size();
      Optional<Run> slot = read(slotOf(last), last);
      if (slot.isEmpty()) {
        return false;
      }
      var in = new Decoder(slot.get().changes);
      for (int i = 0; in.remaining() > 0; i++) {
        changes.add(i, in.bytes());
      }
    }
    changes.subList(changes.size() - wanted, changes.size()).forEach(out::bytes);
    return true;
  }

  private Optional<Run> read(int key, long version) {
    return runs.get(key).filter(found -> found.version == version && schema.is(found.schema));
  }

  private static int slotOf(long version) {
    return (int) (version % SLOTS);
  }

  private static int chunkOf(long lastVersion) {
    return SLOTS + (int) (lastVersion / SLOTS % CHUNKS);
  }
}
