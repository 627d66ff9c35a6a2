package dev.holdfast.runtime.state;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Some of what the store holds for one object, the least recently used first. */
final class ReadCache {
  private final LinkedHashMap<Key, Version> versions = new LinkedHashMap<>(4, 0.75f, true);
  private long weightBytes;

  @Nullable Version get(Key key) {
    return versions.get(key);
  }

  void put(Version version) {
    weightBytes += version.weightBytes();
    forget(versions.put(version.key(), version));
  }

  void remove(Key key) {
    forget(versions.remove(key));
  }

  void trimTo(long bytesMax) {
    while (weightBytes > bytesMax) {
      forget(versions.pollFirstEntry().getValue());
    }
  }

  long weightBytes() {
    return weightBytes;
  }

  private void forget(@Nullable Version version) {
    if (version != null) {
      weightBytes -= version.weightBytes();
    }
  }
}
