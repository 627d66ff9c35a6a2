package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.List;

/**
 * An object from one deletion to the next.
 *
 * @param number how often the object has been deleted
 * @param feedFloor the version at which its feeds start, above all that watchers have seen
 */
public record Life(ObjectAddress object, long number, long feedFloor) {
  /** Far more feeds than all the versions of one type could declare. */
  private static final int FEEDS_MAX = 4096;

  /** Reads an object's present life. An object that was never written has no record. */
  public static Life read(ObjectAddress object, ObjectState state) {
    byte[] stored = state.get(Layout.LIFE);
    if (stored == null) {
      return new Life(object, 0, 0);
    }
    var in = new Decoder(stored);
    return new Life(object, in.number(), in.number());
  }

  /** Returns a handler's name in a form that ties it to this life, to await an answer under. */
  public String sign(String handler) {
    return number == 0 ? handler : handler + "#" + number;
  }

  /**
   * Returns whether an answer that was awaited under {@code signed} is this life's. After an
   * accepted loss, it may be for a later life as well as for an earlier one.
   */
  public boolean hasSigned(String signed) {
    return number == 0 ? signed.indexOf('#') < 0 : signed.endsWith("#" + number);
  }

  /** Returns whether this life has nothing in its cells and maps. */
  public boolean isEmptyIn(ObjectState state) {
    return !state.hasAnyUnder(Layout.CELLS) && !state.hasAnyUnder(Layout.MAPS);
  }

  /** Returns whether the present turn has written to this life's cells or maps. */
  public boolean isChangedIn(ObjectState state) {
    return state.hasWritesUnder(Layout.CELLS) || state.hasWritesUnder(Layout.MAPS);
  }

  /** Like {@link #isChangedIn}, but removals do not count. */
  boolean isFilledIn(ObjectState state) {
    return state.hasPutUnder(Layout.CELLS) || state.hasPutUnder(Layout.MAPS);
  }

  /** Returns whether this life's row is sure to be stored once the present turn has committed. */
  public boolean isStoredIn(ObjectState state) {
    return isFilledIn(state) || state.get(Layout.LIFE) != null;
  }

  /** Returns the value of {@link Layout#LIFE}. */
  public static byte[] rowOf(long number, long feedFloor, byte[] catalog) {
    return new Encoder(2 + catalog.length).number(number).number(feedFloor).raw(catalog).toBytes();
  }

  /** Returns the part of this life's row that holds its {@link Catalog}, which may be nothing. */
  Decoder catalogIn(ObjectState state) {
    byte[] stored = state.get(Layout.LIFE);
    if (stored == null) {
      return new Decoder(new byte[0]);
    }
    var in = new Decoder(stored);
    in.skip(Encoder.sizeOf(number) + Encoder.sizeOf(feedFloor));
    return in;
  }

  void writeCatalog(ObjectState state, byte[] catalog) {
    state.write(Layout.LIFE, rowOf(number, feedFloor, catalog));
  }

  /** Within a turn: records the next life, whose feeds start above every version of this one. */
  public void writeNext(ObjectState state) {
    Key prefix = Layout.FEED_VERSIONS;
    long highest = feedFloor;
    for (var row : state.scan(prefix, prefix.end(), FEEDS_MAX).list()) {
      highest = Math.max(highest, StoredCounter.valueOf(row.getValue()));
    }
    state.write(Layout.LIFE, rowOf(number + 1, highest + 1, new byte[0]));
  }

  /** At the very end of a turn: deletes all that this life has stored. */
  public void erase(ObjectState state) {
    List.of(Layout.SCHEMAS, Layout.CELLS, Layout.FLOORS, Layout.MAPS).forEach(state::deleteAll);
  }
}
