package dev.holdfast.runtime.queue;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One object's lanes, and the <em>wake row</em> that describes them. Every turn that changes a lane
 * writes that row, so it is always exact. It exists only while the object has work, and an empty
 * row among those that a load reads says whether it does.
 */
public final class Books {
  private static final byte[] NOTHING = {};

  private final @Nullable Storage storage;
  private final long tenure;
  private final List<Lane> lanes = new ArrayList<>(0);

  /** Restores what this turn has changed in memory, if it is run backwards. */
  private final List<Runnable> undoLog = new ArrayList<>(0);

  private boolean isStored;
  private boolean isChanged;

  /** Without a {@code storage}, only what the wake row says can be asked. */
  Books(@Nullable Storage storage, long tenure, byte @Nullable [] wakeRow) {
    this.storage = storage;
    this.tenure = tenure;
    if (wakeRow != null) {
      isStored = true;
      var in = new Decoder(wakeRow);
      boolean inherited = in.number() != tenure;
      while (in.hasMore()) {
        lanes.add(Lane.load(this, in, inherited));
      }
    }
  }

  /** Reads an object's books, for the tenure of this ordinal. */
  public static Books read(Storage storage, long tenure) {
    boolean hasWork = storage.get(Layout.WORK_SUMMARY) != null;
    return new Books(storage, tenure, hasWork ? storage.get(Layout.WAKE) : null);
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
    lanes.add(new Lane(this, kind, name, freeId));
    return lanes.getLast();
  }

  /** Has {@code undo} run if the turn is undone. Call it before the change, which may not end. */
  public void onUndo(Runnable undo) {
    undoLog.add(undo);
  }

  /** Writes the wake row, if the turn has changed it. */
  public void save() {
    if (!isChanged) {
      return;
    }
    Encoder out = new Encoder(128).number(tenure);
    boolean hasWork = false;
    for (Lane lane : lanes) {
      if (!lane.isEmpty()) {
        lane.save(out);
        hasWork = true;
      }
    }
    storage().write(Layout.WAKE, hasWork ? out.toBytes() : null);
    if (hasWork != isStored) {
      storage().write(Layout.WORK_SUMMARY, hasWork ? NOTHING : null);
      boolean wasStored = isStored;
      onUndo(() -> isStored = wasStored);
      isStored = hasWork;
    }
    isChanged = false;
  }

  List<Lane> lanes() {
    return lanes;
  }

  Storage storage() {
    return Objects.requireNonNull(storage);
  }

  /** Notes a change that the wake row must show. */
  void changed() {
    isChanged = true;
  }

  /** Returns whether the turn changed anything. */
  boolean committed() {
    boolean changed = !undoLog.isEmpty();
    undoLog.clear();
    return changed;
  }

  void undone() {
    while (!undoLog.isEmpty()) {
      undoLog.removeLast().run();
    }
    isChanged = false;
  }
}
