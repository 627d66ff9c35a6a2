package dev.holdfast.runtime.serving.request;

import dev.holdfast.runtime.object.turn.Parts;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.state.Key;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A request with an idempotency key, and what follows from the two alone. That is worked out once,
 * by whichever thread asks first. Threads may race for it, since all of it is immutable.
 */
public final class KeyedRequest {
  private final ObjectRequest request;
  private final String key;
  private final boolean isTooLong;
  private @Nullable Key row;
  private @Nullable KeyUse use;
  private @Nullable OptionalLong date;

  /** Works nothing out yet. */
  public KeyedRequest(ObjectRequest request, String key) {
    this.request = request;
    this.key = key;
    isTooLong = key.length() > ObjectRequest.KEY_LENGTH_MAX;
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
    parts.add(row).add(use).add(row == null ? key : null);
  }

  /** Lists the parts of its parts. */
  void listFurtherParts(Parts parts) {
    Key knownRow = row;
    KeyUse knownUse = use;
    if (knownRow != null && knownUse != null) {
      knownUse.listParts(parts.add(knownRow.bytes()));
    }
  }

  boolean isTooLong() {
    return isTooLong;
  }

  OptionalLong date() {
    OptionalLong known = date;
    if (known == null) {
      known = KeyDates.dateOf(request);
      date = known;
    }
    return known;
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
