package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Which cells, maps and feeds one object has, and which of them may be out of date. It is stored in
 * the row of the object's {@link Life}, which every load reads anyway, and changes in the same
 * entry as the state that it describes. See journal/an-objects-catalog.md.
 */
final class Catalog {
  /**
   * A jar that lacked {@code behind} has written {@code ahead}, and no jar has written {@code
   * behind} since.
   *
   * @param explained whether that jar had retired or moved {@code behind}
   */
  record Lag(StateName behind, StateName ahead, boolean explained) {}

  /** A jar has written {@code to}, and said that it replaces what was called {@code from}. */
  record Move(String from, StateName to) {
    boolean isFrom(StateName name) {
      return name.name().equals(from) && to.mayReplace(name);
    }
  }

  /** What a release that kept no catalogs had stored. */
  final Set<StateName> inherited = new LinkedHashSet<>();

  /** All that has been written since, even if it is empty again. */
  final Set<StateName> written = new LinkedHashSet<>();

  final Set<Lag> lags = new LinkedHashSet<>();
  final Set<Move> moves = new LinkedHashSet<>();

  private Catalog() {}

  /** An object without a catalog is scanned, unless {@code coverage} shows that it is empty. */
  static Catalog read(ObjectState state, Life life, CatalogCoverage coverage) {
    var catalog = new Catalog();
    Decoder in = life.catalogIn(state);
    if (in.hasMore()) {
      catalog.inherited.addAll(in.list(StateName::read));
      catalog.written.addAll(in.list(StateName::read));
      catalog.lags.addAll(in.list(_ -> new Lag(StateName.read(in), StateName.read(in), in.flag())));
      catalog.moves.addAll(in.list(_ -> new Move(in.text(), StateName.read(in))));
    } else if (!coverage.isComplete()) {
      for (StateName.Kind kind : StateName.Kind.values()) {
        catalog.inherit(kind, state, life);
      }
    }
    return catalog;
  }

  void write(ObjectState state, Life life) {
    life.writeCatalog(
        state,
        new Encoder()
            .list(inherited, StateName::write)
            .list(written, StateName::write)
            .list(lags, (it, out) -> it.ahead.write(it.behind.write(out)).flag(it.explained))
            .list(moves, (it, out) -> it.to.write(out.text(it.from)))
            .toBytes());
  }

  Set<StateName> names() {
    if (inherited.isEmpty()) {
      return written;
    }
    var all = new LinkedHashSet<>(inherited);
    all.addAll(written);
    return all;
  }

  /** Reads one row of each name. The feeds' versions turn up first as a cell with no name. */
  private void inherit(StateName.Kind kind, ObjectState state, Life life) {
    if (kind == StateName.Kind.FEED && !inherited.remove(new StateName(StateName.Kind.CELL, ""))) {
      return;
    }
    Key prefix = kind.prefixIn(life);
    var next = state.scan(prefix, prefix.end(), 1).list();
    while (!next.isEmpty()) {
      String name = next.getFirst().getKey().after(prefix).text();
      inherited.add(new StateName(kind, name));
      next = state.scan(prefix.name(name).end(), prefix.end(), 1).list();
    }
  }
}
