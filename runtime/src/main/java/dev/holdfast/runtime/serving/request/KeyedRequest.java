package dev.holdfast.runtime.serving.request;

import dev.holdfast.runtime.object.turn.Parts;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.state.Key;
import org.jspecify.annotations.Nullable;

/**
 * A request with an idempotency key, and what follows from the two alone. That is worked out once,
 * by whichever thread asks first. Threads may race for it, since all of it is immutable.
 */
public final class KeyedRequest {
  private final ObjectRequest request;
  private final String key;
  private @Nullable Key row;
  private @Nullable KeyUse use;

  /** Works nothing out yet. */
  public KeyedRequest(ObjectRequest request, String key) {
    this.request = request;
    this.key = key;
  }

  ObjectRequest request() {
    return request;
  }

  String key() {
    return key;
  }

  /** Returns the key's own row in the present generation, which has this prefix. */
  Key rowUnder(Key prefix) {
    Key known = row;
    if (known == null || !known.startsWith(prefix)) {
      known = prefix.text(key);
      row = known;
    }
    return known;
  }

  void listParts(Parts parts) {
    parts.add(key).add(row).add(use);
  }

  /** Lists the parts of its parts. */
  void listFurtherParts(Parts parts) {
    Key knownRow = row;
    KeyUse knownUse = use;
    if (knownRow != null && knownUse != null) {
      knownUse.listParts(parts.add(knownRow.bytes()));
    }
  }

  KeyUse use() {
    KeyUse known = use;
    if (known == null) {
      known = KeyUse.of(request);
      use = known;
    }
    return known;
  }
}
