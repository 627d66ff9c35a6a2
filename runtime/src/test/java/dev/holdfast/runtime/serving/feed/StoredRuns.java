package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.OrderedMap;
import dev.holdfast.runtime.serving.feed.RecentChanges.Run;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Stands for the store, in outliving instances and owners. */
final class StoredRuns implements OrderedMap<Integer, Run> {
  final TreeMap<Integer, Run> stored = new TreeMap<>();

  @Override
  public void markCopiedFrom(String source) {
    throw new AssertionError("a feed moves no map");
  }

  @Override
  public Optional<Run> get(Integer key) {
    return Optional.ofNullable(stored.get(key));
  }

  @Override
  public void put(Integer key, Run value) {
    stored.put(key, value);
  }

  @Override
  public void replace(Integer key, Run value) {
    put(key, value);
  }

  @Override
  public void remove(Integer key) {
    stored.remove(key);
  }

  @Override
  public List<Map.Entry<Integer, Run>> first(int limit) {
    return after(Integer.MIN_VALUE, limit);
  }

  @Override
  public List<Map.Entry<Integer, Run>> after(Integer key, int limit) {
    return stored.tailMap(key, false).entrySet().stream().limit(limit).toList();
  }

  @Override
  public Iterable<Map.Entry<Integer, Run>> entries() {
    return stored.entrySet();
  }
}
