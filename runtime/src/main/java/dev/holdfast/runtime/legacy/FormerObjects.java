package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Catalog;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Life;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts kind 1, whose keys were an object, a letter for one of its parts, and a key within that.
 * After a deletion, cells, maps and timers had an L and the number of their life before the letter.
 * A deletion left none of the earlier life's.
 */
public final class FormerObjects implements Converter {
  private static final Key PREFIX = new Key(new byte[] {1});
  private static final byte[] NOTHING = {};

  private @Nullable ObjectAddress lastSeen;
  private @Nullable ObjectAddress lastListed;

  @Override
  public Key prefix() {
    return PREFIX;
  }

  @Override
  public boolean convert(Key key, byte[] value, Conversion into) {
    Decoder in = key.after(PREFIX);
    ObjectAddress object = ObjectAddress.read(in);
    if (!object.equals(lastSeen)) {
      lastSeen = object;
      convertLife(object, into);
    }
    int part = in.tag();
    if (part == 'L') {
      var _ = Key.readNumber(in);
      part = in.tag();
    }
    if ((part == 'c' || part == 'm' || part == 't') && !object.equals(lastListed)) {
      lastListed = object;
      into.write(Layout.listingOf(object), NOTHING);
      if (into.get(object, Layout.LIFE) == null) {
        into.write(object, Layout.LIFE, Life.rowOf(0, 0, NOTHING));
      }
    }
    Key place = placeOf(part);
    if (place != null) {
      into.write(object, place.raw(in.raw(in.remaining())), value);
    }
    // The life came with the object's first row, and nothing reads the part w.
    return place != null || part == 'l' || part == 'w';
  }

  /** Returns where a former part's rows lie now, or null if they do not simply move. */
  public static @Nullable Key placeOf(int part) {
    return switch (part) {
      case 'S' -> Layout.SCHEMAS;
      case 'c' -> Layout.CELLS;
      case 'i' -> Layout.MARKS;
      case 'm' -> Layout.MAPS;
      case 'p' -> Layout.PARKED_MESSAGES;
      case 'q' -> Layout.ASKED;
      default -> null;
    };
  }

  /** Early releases kept no catalog, so one is made, while all the object's rows are in place. */
  private static void convertLife(ObjectAddress object, Conversion into) {
    Key rows = PREFIX.address(object);
    byte[] stored = into.get(rows.tag('l'));
    var in = new Decoder(stored == null ? Life.rowOf(0, 0, NOTHING) : stored);
    long number = in.number();
    long feedFloor = in.number();
    if (in.hasMore()) {
      into.write(object, Layout.LIFE, stored);
    } else if (into.get(object, Layout.LIFE) == null) {
      byte[] catalog = catalogOf(number == 0 ? rows : rows.tag('L').number(number), into.store());
      if (stored != null || catalog.length > 0) {
        into.write(object, Layout.LIFE, Life.rowOf(number, feedFloor, catalog));
      }
    }
  }

  private static byte[] catalogOf(Key life, ShardStore store) {
    List<String> cells = namesUnder(life.tag('c'), store);
    List<String> maps = namesUnder(life.tag('m'), store);
    if (cells.isEmpty() && maps.isEmpty()) {
      return NOTHING;
    }
    // The feeds' versions turn up as a cell with no name.
    List<String> feeds = cells.remove("") ? namesUnder(life.tag('c').name(""), store) : List.of();
    return Catalog.inheriting(cells, maps, feeds);
  }

  /** Reads one row of each name. */
  private static List<String> namesUnder(Key prefix, ShardStore store) {
    var names = new ArrayList<String>();
    var next = store.scan(prefix, prefix.end(), 1).list();
    while (!next.isEmpty()) {
      names.add(next.getFirst().getKey().after(prefix).text());
      next = store.scan(prefix.name(names.getLast()).end(), prefix.end(), 1).list();
    }
    return names;
  }
}
