package dev.holdfast.client;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An idempotency key, and when it was first sent. Nodes judge its age from that, since both of this
 * machine's clocks may miss a sleep. A key that a client made has its time in its text, so it keeps
 * its age in a later call, or another process.
 */
record DatedKey(String text, long millis) {
  private static final Pattern DATED = Pattern.compile("hf-([0-9]{1,15})-[0-9a-f]{32}");

  static DatedKey of(@Nullable String given, long nowMillis) {
    if (given == null) {
      String random = UUID.randomUUID().toString().replace("-", "");
      return new DatedKey("hf-" + nowMillis + "-" + random, nowMillis);
    }
    Matcher dated = DATED.matcher(given);
    var key = new DatedKey(given, nowMillis);
    return dated.matches() ? key.noLaterThan(Long.parseLong(dated.group(1))) : key;
  }

  /** An earlier time only ends the key's life sooner. A later one could let it run again. */
  DatedKey noLaterThan(long otherMillis) {
    return new DatedKey(text, Math.min(millis, otherMillis));
  }
}
