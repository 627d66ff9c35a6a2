package dev.holdfast.runtime.feed;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.SchemaNumber;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A feed's latest changes, stored with its object. A new owner has never pushed the last of its
 * predecessor's changes, and without these it could make up for them only by sending every watcher
 * the whole view. They are kept only while a large view is watched, and any may be missing.
 *
 * <p>They are kept in a ring of <em>chunks</em>, and each change rewrites its chunk. That is cheap
 * when it matters: of the writes to one chunk in a batch of turns, only the last is logged.
 */
public final class RecentChanges {
  /** A smaller view is sent whole, which costs little more. */
  static final int VIEW_BYTES_MIN = 64 << 10;

  /** Longer chunks would save rows, but a change that is alone in its batch logs half a chunk. */
  static final int CHANGES_PER_CHUNK = 16;

  static final int CHUNKS = 8192;

  /** A probe has this many more changes recorded: more than any object makes before the next. */
  static final int CHANGES_PER_PROBE = 1 << 20;

  private static final int CHANGE_BYTES_MAX = 128;
  private static final int ANSWER_BYTES_MAX = 1 << 20;
  private static final long UNKNOWN = -1;

  /**
   * Consecutive changes, which are all or part of a chunk.
   *
   * @param version that of its last change, since it may be left over from an earlier round
   * @param count how many changes it has
   * @param keepUntil the version at which recording stops, unless a relay probes before then
   * @param schema the number of the changes' schema. A jar with another one cannot push them.
   * @param changes each with its length
   */
  public record Run(long version, int count, long keepUntil, int schema, byte[] changes) {}

  private final OrderedMap<Integer, Run> runs;
  private final SchemaNumber schema;
  private long keepUntil = UNKNOWN;

  /** What this instance stored last, which saves reading it back. */
  private @Nullable Run latest;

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
    Run before = runEndingAt(version - 1);
    byte[] earlier = before == null ? new byte[0] : before.changes;
    var changes = new Encoder(earlier.length + Encoder.sizeOf(change.length) + change.length);
    changes.raw(earlier).bytes(change);
    int count = before == null ? 1 : before.count + 1;
    latest = new Run(version, count, keepUntil, schema.get(), changes.toBytes());
    runs.put(chunkOf(version), latest);
  }

  /** Returns a push that takes a relay from {@code have} to {@code version}, if all is there. */
  Optional<Push> after(Topic topic, Stamp stamp, long have, long version) {
    var changes = new Encoder();
    for (long from = have; from < version; ) {
      long to = Math.min(version, from - from % CHANGES_PER_CHUNK + CHANGES_PER_CHUNK);
      Run run = read(to);
      if (run == null || to - run.count > from || changes.size() > ANSWER_BYTES_MAX) {
        return Optional.empty();
      }
      var in = new Decoder(run.changes);
      for (long had = to - run.count; had < from; had++) {
        in.skip(in.count());
      }
      changes.raw(in.raw(in.remaining()));
      from = to;
    }
    return Optional.of(new Push(topic, stamp, have, version, changes.toBytes()));
  }

  /** A new instance, as after a takeover, carries on where the last change's chunk says to. */
  boolean isRecordingAfter(long version) {
    if (keepUntil == UNKNOWN) {
      keepUntil = version == 0 ? 0 : runs.get(chunkOf(version)).map(Run::keepUntil).orElse(0L);
    }
    return version < keepUntil;
  }

  /** Returns the run that the change after {@code version} extends, if there is one. */
  private @Nullable Run runEndingAt(long version) {
    if (version % CHANGES_PER_CHUNK == 0) {
      return null;
    }
    return latest != null && latest.version == version ? latest : read(version);
  }

  private @Nullable Run read(long lastVersion) {
    return runs.get(chunkOf(lastVersion))
        .filter(run -> run.version == lastVersion && schema.is(run.schema))
        .orElse(null);
  }

  private static int chunkOf(long version) {
    return (int) ((version - 1) / CHANGES_PER_CHUNK % CHUNKS);
  }
}
