package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Locale;
import java.util.Optional;

/** Names one of an object's cells or maps, or the version of one of its feeds. */
record StateName(Kind kind, String name) {
  /** Stored by position. */
  enum Kind {
    CELL,
    MAP,
    FEED;

    Key prefix() {
      return switch (this) {
        case CELL -> Layout.CELLS;
        case MAP -> Layout.MAPS;
        case FEED -> Layout.FEED_VERSIONS;
      };
    }
  }

  static StateName read(Decoder in) {
    return new StateName(in.choice(Kind.values()), in.text());
  }

  /** Returns the cell which shows that the object has had a feed. */
  static StateName markOf(String feed) {
    return new StateName(Kind.CELL, feed + StateNames.FEED_MARK);
  }

  Encoder write(Encoder out) {
    return out.choice(kind).text(name);
  }

  Key prefix() {
    return kind.prefix().name(name);
  }

  /** The runtime's own are a feed's marks, the last writer, and values that it has kept. */
  boolean isAnAuthors() {
    return !name.contains("#");
  }

  /** Cells and maps share one set of names, and may replace each other. Feeds have their own. */
  boolean mayReplace(StateName other) {
    return isAnAuthors() && other.isAnAuthors() && (kind == Kind.FEED) == (other.kind == Kind.FEED);
  }

  /** Returns the name of the feed that would have a part with this name. */
  Optional<String> feed() {
    String ending = kind == Kind.CELL ? StateNames.REVISION : StateNames.RECENT;
    return kind != Kind.FEED && name.endsWith(ending)
        ? Optional.of(name.substring(0, name.length() - ending.length()))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "the " + kind.name().toLowerCase(Locale.ROOT) + " " + name;
  }
}
