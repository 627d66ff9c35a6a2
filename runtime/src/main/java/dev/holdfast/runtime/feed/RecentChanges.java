package dev.holdfast.runtime.feed;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.SchemaNumber;
import java.util.Optional;

/**
 * A feed's latest changes, stored with its object. A new owner has never pushed the last of its
 * predecessor's changes, and without these it could make up for them only by sending every watcher
 * the whole view. They are kept only while a large view is watched, and any may be missing.
 *
 * <p>A change goes into one of a few <em>slots</em>, which are overwritten so often that most never
 * reach the store. When the slots are full they are packed into one <em>chunk</em>, of a ring.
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

  /**
   * The changes of this round of the slots, through {@code gatheredThrough}, if none is missing.
   */
  private Encoder gathered = new Encoder(0);

  private long gatheredThrough = UNKNOWN;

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
    byte[] framed = new Encoder(change.length + 10).bytes(change).toBytes();
    runs.put(slotOf(version), new Run(version, keepUntil, schema.get(), framed));
    if (version % SLOTS == 1) {
      gathered = new Encoder(SLOTS * framed.length);
      gatheredThrough = version - 1;
    }
    if (gatheredThrough == version - 1) {
      gathered.raw(framed);
      gatheredThrough = version;
    }
    if (version % SLOTS == 0) {
      pack(version);
    }
  }

  private void pack(long version) {
    boolean whole = gatheredThrough == version;
    Encoder chunk = whole ? gathered : new Encoder();
    if (whole || readSlots(version - SLOTS, version, chunk)) {
      runs.put(chunkOf(version), new Run(version, keepUntil, schema.get(), chunk.toBytes()));
    }
  }

  /** Returns a push that takes a relay from {@code have} to {@code version}, if all is there. */
  Optional<Push> after(Topic topic, Stamp stamp, long have, long version) {
    long packed = version - version % SLOTS;
    long from = have >= packed ? have : have - have % SLOTS;
    var changes = new Encoder();
    for (long end = from + SLOTS; end <= packed; end += SLOTS) {
      if (!read(chunkOf(end), end, changes) || changes.size() > ANSWER_BYTES_MAX) {
        return Optional.empty();
      }
    }
    return readSlots(Math.max(from, packed), version, changes)
        ? Optional.of(new Push(topic, stamp, from, version, changes.toBytes()))
        : Optional.empty();
  }

  /** A new instance, as after a takeover, carries on where the last change's slot says to. */
  boolean isRecordingAfter(long version) {
    if (keepUntil == UNKNOWN) {
      keepUntil = version == 0 ? 0 : runs.get(slotOf(version)).map(Run::keepUntil).orElse(0L);
    }
    return version < keepUntil;
  }

  private boolean readSlots(long from, long to, Encoder out) {
    for (long version = from + 1; version <= to; version++) {
      if (!read(slotOf(version), version, out)) {
        return false;
      }
    }
    return true;
  }

  private boolean read(int key, long version, Encoder out) {
    Optional<Run> run =
        runs.get(key).filter(found -> found.version == version && schema.is(found.schema));
    run.ifPresent(found -> out.raw(found.changes));
    return run.isPresent();
  }

  private static int slotOf(long version) {
    return (int) (version % SLOTS);
  }

  private static int chunkOf(long lastVersion) {
    return SLOTS + (int) (lastVersion / SLOTS % CHUNKS);
  }
}
