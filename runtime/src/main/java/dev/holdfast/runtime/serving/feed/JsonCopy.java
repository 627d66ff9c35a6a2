package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.json.Json;
import java.util.List;
import java.util.function.BiFunction;

/** The encoding of a {@linkplain Feed#json JSON feed}. */
final class JsonCopy<V, C> implements Feed.Copy<C> {
  record Whole(long version, Object view) {}

  record Changes(long from, long version, List<?> changes) {}

  private final BiFunction<V, C, V> apply;
  private V view;

  JsonCopy(V view, BiFunction<V, C, V> apply) {
    this.view = view;
    this.apply = apply;
  }

  V view() {
    return view;
  }

  @Override
  public void apply(C change) {
    view = apply.apply(view, change);
  }

  @Override
  public byte[] encodeWhole(long version) {
    return Json.write(new Whole(version, view));
  }

  @Override
  public byte[] encodeChanges(long from, long version, List<C> changes) {
    return Json.write(new Changes(from, version, changes));
  }
}
