package dev.holdfast.runtime.listing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of ids in a shard's store.
 *
 * <p>A scan shows one moment, but writes go on between scans, and could move an object's state into
 * rows that were already passed. So a scan never ends inside an object that it has yet to list.
 */
final class PageScan {
  /**
   * Deleted objects leave rows behind, so there is no telling how far the next id lies. A page ends
   * after this many scans of the store, however few ids it has.
   */
  static final int SCANS_PER_PAGE_MAX = 256;

  private static final int ROWS_PER_SCAN = 128;

  /** A large value counts as several rows, so that a scan reads about a megabyte at most. */
  private static final int BYTES_PER_ROW = 8 << 10;

  /**
   * A shard's part of a page.
   *
   * @param lastId the last object that was looked at, or null if the shard has no more
   * @param scans how many that took. One that had to run long counts as several.
   */
  record Found(List<String> ids, @Nullable String lastId, int scans) {}

  private final int limit;
  private final Key type;
  private final List<String> ids = new ArrayList<>();

  /** Every object up to this one is listed, or has no state. */
  private String decided;

  private String current;
  private int rows;
  private boolean hasMore;

  PageScan(PageQuery query) {
    limit = query.limit();
    type = Layout.OBJECTS.name(query.type());
    decided = query.afterId();
    current = decided;
  }

  /** Each scan leaps past the object in which the last ended, so a large state costs only one. */
  Found read(ShardStore store) {
    int scans = 0;
    do {
      rows = 0;
      hasMore = false;
      store.scan(decided.isEmpty() ? type : type.name(decided).end(), type.end(), this::visit);
      scans += Math.max(1, rows / ROWS_PER_SCAN);
    } while (hasMore && ids.size() < limit && scans < SCANS_PER_PAGE_MAX);
    return new Found(ids, hasMore ? decided : null, scans);
  }

  private boolean visit(Key row, byte[] value) {
    Decoder key = row.after(type);
    String id = key.text();
    if (!id.equals(current)) {
      decided = current;
      if (rows >= ROWS_PER_SCAN) {
        hasMore = true;
        return false;
      }
      current = id;
    }
    rows += 1 + value.length / BYTES_PER_ROW;
    if (!id.equals(decided) && Layout.Part.isOwnState(key.tag())) {
      decided = id;
      ids.add(id);
    }
    hasMore = id.equals(decided) && (ids.size() == limit || rows >= ROWS_PER_SCAN);
    return !hasMore;
  }
}
