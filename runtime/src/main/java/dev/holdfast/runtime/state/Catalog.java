package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Which cells, maps and feeds one object has, and which of them may be out of date. It is stored in
 * the row of the object's {@link Life}, which every load reads anyway, and changes in the same
 * entry as the state that it describes. See journal/an-objects-catalog.md.
 */
public final class Catalog {
  /**
   * A jar that lacked {@code behind} has written {@code ahead}, and no jar has written {@code
   * behind} since.
   *
   * @param explained whether that jar had retired or moved {@code behind}
   */
  record Lag(StateName behind, StateName ahead, boolean explained) {}

  /** A jar has written {@code to}, and said that it replaces what was called {@code from}. */
  record Move(String from, StateName to) {
    /** Returns the name that counts as written once the author has marked the copy as finished. */
    StateName mark() {
      return new StateName(StateName.Kind.CELL, to.name() + "#" + from + "#copied");
    }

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

  /** Encodes the catalog of an object that a release which kept none has stored. */
  public static byte[] inheriting(List<String> cells, List<String> maps, List<String> feeds) {
    var catalog = new Catalog();
    cells.forEach(name -> catalog.inherited.add(new StateName(StateName.Kind.CELL, name)));
    maps.forEach(name -> catalog.inherited.add(new StateName(StateName.Kind.MAP, name)));
    feeds.forEach(name -> catalog.inherited.add(new StateName(StateName.Kind.FEED, name)));
    return catalog.encode();
  }

  static Catalog read(ObjectState state, Life life) {
    var catalog = new Catalog();
    Decoder in = life.catalogIn(state);
    if (in.hasMore()) {
      catalog.inherited.addAll(in.list(StateName::read));
      catalog.written.addAll(in.list(StateName::read));
      catalog.lags.addAll(in.list(_ -> new Lag(StateName.read(in), StateName.read(in), in.flag())));
      catalog.moves.addAll(in.list(_ -> new Move(in.text(), StateName.read(in))));
    }
    return catalog;
  }

  void write(ObjectState state, Life life) {
    life.writeCatalog(state, encode());
  }

  private byte[] encode() {
    return new Encoder()
        .list(inherited, StateName::write)
        .list(written, StateName::write)
        .list(lags, (it, out) -> it.ahead.write(it.behind.write(out)).flag(it.explained))
        .list(moves, (it, out) -> it.to.write(out.text(it.from)))
        .toBytes();
  }

  Set<StateName> names() {
    if (inherited.isEmpty()) {
      return written;
    }
    var all = new LinkedHashSet<>(inherited);
    all.addAll(written);
    return all;
  }
}
