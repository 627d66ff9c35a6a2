package dev.holdfast.runtime.serving.listing;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;

/** A shard's part of a page. It is shorter than was asked for only if the shard has no more. */
record ShardPage(List<String> ids) {
  /** Reads the page in one scan of the shard's directory. */
  static ShardPage read(ShardStore store, PageQuery query) {
    Key type = Layout.DIRECTORY.name(query.type());
    Key from =
        query.afterId().isEmpty()
            ? type
            : Layout.listingOf(new ObjectAddress(query.type(), query.afterId())).successor();
    var ids = new ArrayList<String>();
    store.scan(
        from, type.end(), (key, _) -> ids.add(idOf(key, type)) && ids.size() < query.limit());
    return new ShardPage(ids);
  }

  private static String idOf(Key listing, Key type) {
    Decoder in = listing.after(type);
    in.skip(Long.BYTES);
    return Key.readText(in);
  }
}
