package dev.holdfast.runtime.node.inspect;

import dev.holdfast.json.OwnJson;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The answer to a {@link StateQuery}: what an object has stored, decoded.
 *
 * @param work a list of {@link OpenWork}
 */
public record ObjectView(
    String object, Map<String, @Nullable Object> cells, Map<String, Page> maps, JsonNode work) {
  static final String LEFT_OUT = "(no room for this value: ask for it by name, with a limit of 1)";

  /**
   * Some entries of a map.
   *
   * @param next the key after which the next page begins, or null if there is none
   */
  public record Page(List<Entry> entries, @Nullable Object next) {}

  /** One entry of a map. */
  public record Entry(Object key, @Nullable Object value) {}

  /** Decodes what {@link StateQuery#read} returned. */
  public static ObjectView of(StateQuery query, byte[] rows) {
    var in = new Decoder(rows);
    JsonNode work = OwnJson.treeOf(in.bytes());
    var decoder = new StateDecoder(query.object());
    decoder.useSchemas(in.bytes());
    var cells = new TreeMap<String, @Nullable Object>();
    var entries = new TreeMap<String, List<Entry>>();
    while (in.hasMore()) {
      StoredValue row = decoder.decode(new Key(in.bytes()), in.bytes());
      if (row != null && row.key() != null) {
        entries
            .computeIfAbsent(row.name(), _ -> new ArrayList<>())
            .add(new Entry(row.key(), row.value()));
      } else if (row != null) {
        cells.put(row.name(), row.value());
      }
    }
    var maps = new TreeMap<String, Page>();
    entries.forEach((name, found) -> maps.put(name, pageOf(found, query)));
    return new ObjectView(query.object().toString(), cells, maps, work);
  }

  private static Page pageOf(List<Entry> found, StateQuery query) {
    if (query.after() != null
        && found.getFirst().key instanceof Long
        && query.numberAfter().isEmpty()) {
      throw new IllegalArgumentException("The keys of " + query.name() + " are numbers.");
    }
    List<Entry> shown = found.stream().limit(query.limit()).toList();
    return new Page(shown, found.size() > shown.size() ? shown.getLast().key : null);
  }
}
