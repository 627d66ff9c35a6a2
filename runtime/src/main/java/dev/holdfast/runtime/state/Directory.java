package dev.holdfast.runtime.state;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one object's row in {@link Layout#DIRECTORY} for exactly as long as it has state or timers.
 * What feeds keep for themselves is not state.
 */
final class Directory {
  private static final List<Key> LISTED = List.of(Layout.CELLS, Layout.MAPS, Layout.TIMER_NAMES);
  private static final byte[] NOTHING = {};

  /** Stands for the timers that no scan finds. No row has this key. */
  private static final Key YOUNG_TIMERS = Layout.TIMER_NAMES;

  /** A node of an earlier format takes a feed's rows for proof that the object is listed. */
  private static final int FIRST_FORMAT_WITHOUT_FEEDS = 7;

  private final ObjectAddress object;
  private final Tables tables;
  private final Writes written;
  private final IntSupplier format;

  /** As of the last commit, or null until a turn has needed to know. */
  private @Nullable Listing listing;

  private @Nullable Listing nextListing;

  /**
   * @param reason a key for which the object is listed, or null if it is not
   */
  private record Listing(@Nullable Key reason) {
    static final Listing NONE = new Listing(null);
  }

  Directory(ObjectAddress object, Tables tables, Writes written, IntSupplier format) {
    this.object = object;
    this.tables = tables;
    this.written = written;
    this.format = format;
  }

  void loaded(boolean isNew) {
    if (isNew) {
      listing = Listing.NONE;
    }
  }

  /** Ends a turn that wrote. */
  void prepare() {
    nextListing = listing;
    if (keepsItsReason() || !(isTouched() || isForYoungTimers())) {
      return;
    }
    Key before = listing == null ? reasonIn(tables::scan) : listing.reason;
    Key after = isKept(before) ? before : reasonIn(written::scan);
    after = after == null && tables.young.hasTimers() ? YOUNG_TIMERS : after;
    nextListing = new Listing(after);
    // An earlier release may have left the row of an object that is empty.
    if (after == null ? before != null || listing == null : before == null) {
      written.put(Layout.listingOf(object), after == null ? null : NOTHING);
      // An object that has ever been listed is never taken for a new one.
      if (written.get(Layout.LIFE) == null) {
        written.put(Layout.LIFE, Life.rowOf(0, 0, NOTHING));
      }
    }
  }

  /** Notes that the turn which was last prepared has committed (E3). */
  void committed() {
    listing = nextListing;
  }

  /** Returns whether the last commit is known to have left the object listed. */
  boolean isListed() {
    return listing != null && listing.reason != null;
  }

  private boolean isForYoungTimers() {
    return listing != null && listing.reason != null && listing.reason.equals(YOUNG_TIMERS);
  }

  private boolean keepsItsReason() {
    return listing != null && isKept(listing.reason);
  }

  private boolean isKept(@Nullable Key key) {
    if (key != null && key.equals(YOUNG_TIMERS)) {
      return tables.young.hasTimers();
    }
    return key != null && (!written.has(key) || written.get(key) != null);
  }

  /** A deletion writes the object's life, even if it finds nothing else. */
  private boolean isTouched() {
    for (int i = 0; i < LISTED.size(); i++) {
      if (written.hasAnyUnder(LISTED.get(i))) {
        return true;
      }
    }
    return written.has(Layout.LIFE);
  }

  interface View {
    Rows scan(Key from, Key to, int limit);

    default @Nullable Key first(Key from, Key to) {
      Rows found = scan(from, to, 1);
      return found.isFull() ? found.list().getFirst().getKey() : null;
    }

    default boolean has(StateName name) {
      return first(name.prefix(), name.prefix().end()) != null;
    }
  }

  private @Nullable Key reasonIn(View view) {
    return reasonIn(view, format);
  }

  static @Nullable Key reasonIn(View view, IntSupplier format) {
    for (StateName.Kind kind : List.of(StateName.Kind.CELL, StateName.Kind.MAP)) {
      Key part = kind.prefix();
      for (Key key = view.first(part, part.end()); key != null; ) {
        var name = new StateName(kind, key.after(part).text());
        if (format.getAsInt() < FIRST_FORMAT_WITHOUT_FEEDS || !isAFeeds(name, view)) {
          return key;
        }
        key = view.first(name.prefix().end(), part.end());
      }
    }
    return view.first(Layout.TIMER_NAMES, Layout.TIMER_NAMES.end());
  }

  /** Their versions, their last writer, their marks, and the parts of any that is marked. */
  private static boolean isAFeeds(StateName name, View view) {
    return name.name().isEmpty()
        || name.name().startsWith("#")
        || name.name().endsWith(StateNames.FEED_MARK)
        || name.feed().map(StateName::markOf).filter(view::has).isPresent();
  }
}
