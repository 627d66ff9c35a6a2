package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.Scratch;
import dev.holdfast.runtime.state.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One object's lanes, and the <em>wake row</em> that describes them. Every batch that changes a
 * lane writes that row, so it is always exact. It exists only while the object has work, and an
 * empty row among those that a load reads says whether it does.
 */
public final class QueueSet {
  private static final byte[] NOTHING = {};
  private static final Lane[] NO_LANES = {};

  private final @Nullable Storage storage;
  private final long ownership;
  private Lane[] lanes = NO_LANES;

  /** The lanes as of the last commit. The loop may seal a batch while a turn adds another. */
  private Lane[] committedLanes = NO_LANES;

  private ObjectState.@Nullable LateRow wakeRow;

  /** Restores what this turn has changed in memory, if it is run backwards. */
  private final ArrayList<Runnable> undoLog = new ArrayList<>(0);

  private boolean isStored;
  private boolean isChanged;

  /** Without a {@code storage}, only what the wake row says can be asked. */
  QueueSet(@Nullable Storage storage, long ownership, byte @Nullable [] stored) {
    this.storage = storage;
    this.ownership = ownership;
    if (stored != null) {
      isStored = true;
      var in = new Decoder(stored);
      boolean inherited = in.number() != ownership;
      while (in.hasMore()) {
        add(Lane.load(this, in, inherited));
      }
    }
  }

  /** Reads an object's queues, for the ownership of this ordinal. */
  public static QueueSet read(Storage storage, long ownership) {
    boolean hasWork = storage.get(Layout.WORK_SUMMARY) != null;
    return new QueueSet(storage, ownership, hasWork ? storage.get(Layout.WAKE) : null);
  }

  /** Returns a lane, which may be a new one. */
  public Lane lane(Lane.Kind kind, String name) {
    long freeId = 0;
    for (Lane lane : lanes) {
      if (lane.kind() == kind) {
        if (lane.name().equals(name)) {
          return lane;
        }
        freeId = Math.max(freeId, lane.id() + 1);
      }
    }
    return add(new Lane(this, kind, name, freeId));
  }

  /** Has {@code undo} run if the turn is undone. Call it before the change, which may not end. */
  public void onUndo(Runnable undo) {
    undoLog.add(undo);
  }

  /** As a turn ends: has its batch write the wake row, if the turn has changed that. */
  void save(ObjectState state) {
    if (!isChanged) {
      return;
    }
    int bytesMax = saveSummary();
    if (wakeRow == null || wakeRow.valueBytesMax() != bytesMax) {
      wakeRow = new ObjectState.LateRow(Layout.WAKE, bytesMax, this::encodeCommitted);
    }
    state.writeAtSeal(wakeRow);
  }

  /** For a conversion, which has no turns: writes the wake row at once. */
  public void saveNow() {
    var _ = saveSummary();
    var _ = committed();
    storage().write(Layout.WAKE, encodeCommitted());
  }

  List<Lane> lanes() {
    return List.of(lanes);
  }

  Storage storage() {
    return Objects.requireNonNull(storage);
  }

  /** Notes a change that the wake row must show. */
  void changed() {
    isChanged = true;
  }

  /** Under the batch's lock: lets the turn's changes stand, and returns whether it had any. */
  boolean committed() {
    if (!undoLog.isEmpty()) {
      Scratch.empty(undoLog);
    }
    isChanged = false;
    if (committedLanes != lanes) {
      committedLanes = lanes;
    }
    boolean changed = false;
    for (Lane lane : lanes) {
      changed |= lane.commit();
    }
    return changed;
  }

  void undone() {
    while (!undoLog.isEmpty()) {
      undoLog.removeLast().run();
    }
    undoLog.trimToSize();
    for (Lane lane : lanes) {
      lane.undo();
    }
    isChanged = false;
  }

  private Lane add(Lane lane) {
    Lane[] more = Arrays.copyOf(lanes, lanes.length + 1);
    more[lanes.length] = lane;
    lanes = more;
    return lane;
  }

  /** Notes whether the object has work, and returns the most that its wake row may take. */
  private int saveSummary() {
    int bytesMax = 0;
    for (Lane lane : lanes) {
      if (!lane.isEmpty()) {
        lane.passTombstones();
        bytesMax += lane.encodedBytesMax();
      }
    }
    boolean hasWork = bytesMax > 0;
    if (hasWork != isStored) {
      storage().write(Layout.WORK_SUMMARY, hasWork ? NOTHING : null);
      onUndo(() -> isStored = !hasWork);
      isStored = hasWork;
    }
    return Encoder.sizeOf(ownership) + bytesMax;
  }

  /** Under the batch's lock, on any thread. */
  private byte @Nullable [] encodeCommitted() {
    Encoder out = new Encoder(128).number(ownership);
    boolean hasWork = false;
    for (Lane lane : committedLanes) {
      hasWork |= lane.encodeCommitted(out);
    }
    return hasWork ? out.toBytes() : null;
  }
}
