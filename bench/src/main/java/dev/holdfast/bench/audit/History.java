package dev.holdfast.bench.audit;

import dev.holdfast.bench.record.Check;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A show's versions, each with the hold that made it. They must be unique and leave no gap. */
final class History {
  private final int seats;
  private final List<ListedHold> holds = new ArrayList<>();
  private final @Nullable ListedHold[] byVersion;

  History(int seats, long lastVersion, List<ListedHold> listed, Complaints wrong) {
    this.seats = seats;
    // A version beyond this leaves a gap, and a wild one must not decide the size of the table.
    long changes = listed.stream().mapToLong(ListedHold::changes).sum();
    if (changes != lastVersion) {
      wrong.accept(
          Check.HISTORY,
          "it is at version " + lastVersion + ", but its holds made " + changes + " changes");
    }
    this.byVersion = new ListedHold[Math.clamp(lastVersion, 0, (int) (2 * changes + 1000)) + 1];
    for (var hold : listed) {
      if (!hold.isWellFormed(seats)) {
        wrong.accept(Check.HISTORY, hold + " is impossible");
        continue;
      }
      holds.add(hold);
      for (long version : new long[] {hold.heldAt, hold.paidAt, hold.endedAt}) {
        if (version == 0) continue;
        if (version > lastVersion())
          wrong.accept(Check.HISTORY, hold + " is past the last version, " + lastVersion);
        else if (at(version) != null)
          wrong.accept(Check.HISTORY, hold + " shares a version with " + at(version));
        else byVersion[(int) version] = hold;
      }
    }
  }

  int seats() {
    return seats;
  }

  int lastVersion() {
    return byVersion.length - 1;
  }

  List<ListedHold> holds() {
    return holds;
  }

  /** The hold whose change made that version. */
  @Nullable ListedHold at(long version) {
    return version > 0 && version <= lastVersion() ? byVersion[(int) version] : null;
  }

  @Nullable ListedHold heldAt(long version) {
    var hold = at(version);
    return hold != null && hold.heldAt == version ? hold : null;
  }
}
