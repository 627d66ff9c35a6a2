package dev.holdfast.runtime.node.inspect;

import dev.holdfast.json.Json;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An operator's question about one object. Its owner only {@linkplain #read reads} the rows, and
 * the node that was asked decodes them.
 *
 * @param name of the one cell, map or {@linkplain OpenWork#MARK kind of work} to show, or empty for
 *     all
 * @param after the key of that map after which its page begins
 * @param limit how many entries to show of each map
 */
public record StateQuery(ObjectAddress object, String name, @Nullable String after, int limit) {
  private static final int LIMIT_MAX = 1000;

  /** Fits a frame, and has room for the largest value. */
  private static final int ANSWER_BYTES = Network.FRAME_BYTES_MAX / 2;

  public StateQuery {
    if (limit < 1 || limit > LIMIT_MAX) {
      throw new IllegalArgumentException("The limit must be 1 to " + LIMIT_MAX + ".");
    }
    if (after != null && name.isEmpty()) {
      throw new IllegalArgumentException("Name the map whose next page you want.");
    }
    if (after != null && name.startsWith(OpenWork.MARK)) {
      var _ = OpenWork.Place.parse(after);
    } else if (after != null) {
      var _ = Layout.MAPS.text(after); // Refuses a key that is too long.
    }
  }

  /** Reads what {@link #write} wrote. */
  public static StateQuery decode(Decoder in) {
    try {
      return new StateQuery(
          ObjectAddress.read(in), in.text(), in.flag() ? in.text() : null, in.count());
    } catch (IllegalArgumentException _) {
      throw new MalformedException("a query that no node would ask");
    }
  }

  /** Writes the query, and returns {@code out}. */
  public Encoder write(Encoder out) {
    object.write(out);
    out.text(name).flag(after != null);
    return (after == null ? out : out.text(after)).number(limit);
  }

  /**
   * Blocks, and returns the rows of one moment for {@link ObjectView#of}, with one more of each map
   * that goes on.
   */
  public byte[] read(ShardStore store) {
    return store.reader().atOneMoment(still -> rowsIn(new ShardStore(still, store.shard())));
  }

  private byte[] rowsIn(ShardStore store) {
    var rows = new Encoder();
    if (name.isEmpty()) {
      copy(store, Layout.CELLS, Layout.CELLS.end(), Integer.MAX_VALUE, rows);
      for (Key map = nextMap(store, Layout.MAPS); map != null; map = nextMap(store, map.end())) {
        copy(store, map, map.end(), limit + 1, rows);
      }
    } else if (!name.startsWith(OpenWork.MARK)) {
      copy(store, Layout.CELLS.name(name), Layout.CELLS.name(name).end(), 1, rows);
      copy(store, startOfPage(store), Layout.MAPS.name(name).end(), limit + 1, rows);
    }
    List<OpenWork> work = OpenWork.of(this, store);
    return new Encoder()
        .bytes(Json.write(work))
        .bytes(schemasIn(store))
        .raw(rows.toBytes())
        .toBytes();
  }

  private byte[] schemasIn(ShardStore store) {
    return Objects.requireNonNullElse(store.get(qualify(Layout.SCHEMAS)), new byte[] {0});
  }

  private Key startOfPage(ShardStore store) {
    Key map = Layout.MAPS.name(name);
    if (after == null) {
      return map;
    }
    var decoder = new StateDecoder(object);
    decoder.useSchemas(schemasIn(store));
    if (decoder.hasTextKeys(name)) {
      return map.text(after).successor();
    }
    return numberAfter().map(it -> map.number(it).successor()).orElse(map);
  }

  Optional<Long> numberAfter() {
    try {
      return Optional.ofNullable(after).map(Long::valueOf);
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  private @Nullable Key nextMap(ShardStore store, Key from) {
    return store.scan(qualify(from), qualify(Layout.MAPS.end()), 1).list().stream()
        .map(row -> Layout.MAPS.name(Layout.unqualify(row.getKey()).after(Layout.MAPS).text()))
        .findFirst()
        .orElse(null);
  }

  /** A value for which the answer has no room is sent empty. */
  private void copy(ShardStore store, Key from, Key to, int most, Encoder out) {
    int[] copied = {0};
    store.scan(
        qualify(from),
        qualify(to),
        (key, value) -> {
          out.bytes(Layout.unqualify(key).bytes());
          boolean fits = out.size() + value.length <= ANSWER_BYTES;
          out.bytes(fits ? value : new byte[0]);
          return ++copied[0] < most;
        });
  }

  private Key qualify(Key key) {
    return Layout.qualify(object, key);
  }
}
