package dev.holdfast.runtime.state;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one object's row in {@link Layout#DIRECTORY} for exactly as long as it has state or timers.
 */
final class Directory {
  private static final List<Key> LISTED = List.of(Layout.CELLS, Layout.MAPS, Layout.TIMER_NAMES);
  private static final byte[] NOTHING = {};

  private final ObjectAddress object;
  private final Tables tables;
  private final Writes written;

  /** As of the last commit, or null until a turn has needed to know. */
  private @Nullable Boolean isListed;

  private @Nullable Boolean willBeListed;

  Directory(ObjectAddress object, Tables tables, Writes written) {
    this.object = object;
    this.tables = tables;
    this.written = written;
  }

  void loaded(boolean isNew) {
    if (isNew) {
      isListed = false;
    }
  }

  /** Ends a turn that wrote. */
  void prepare() {
    boolean touched = false;
    boolean filled = false;
    for (int i = 0; !filled && i < LISTED.size(); i++) {
      filled = written.hasPutUnder(LISTED.get(i));
      touched |= filled || written.hasAnyUnder(LISTED.get(i));
    }
    if (touched && isListed == null) {
      isListed = hasAny(tables::scan);
    }
    willBeListed = isListed;
    if (touched) {
      willBeListed = filled || hasAny(written::scan);
      if (!willBeListed.equals(isListed)) {
        written.put(Layout.listingOf(object), willBeListed ? NOTHING : null);
        // An object that has ever been listed is never taken for a new one.
        if (written.get(Layout.LIFE) == null) {
          written.put(Layout.LIFE, Life.rowOf(0, 0, NOTHING));
        }
      }
    }
  }

  /** Notes that the turn which was last prepared has committed (E3). */
  void committed() {
    isListed = willBeListed;
  }

  private interface View {
    Rows scan(Key from, Key to, int limit);
  }

  private static boolean hasAny(View view) {
    for (Key prefix : LISTED) {
      if (view.scan(prefix, prefix.end(), 1).isFull()) {
        return true;
      }
    }
    return false;
  }
}
