package dev.holdfast.runtime.app;

import dev.holdfast.api.Request;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the ids of a type, from a place in the order of shards and of their keys.
 *
 * @param after the last object, of any type, that was looked at in that shard, if any was
 */
public record PageQuery(String type, int shard, @Nullable ObjectAddress after, int limit) {
  private static final int LIMIT_MAX = 1_000;
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,9})_(?:([^~]*)~([^~]*))?");

  static PageQuery of(String type, Request request) {
    Matcher after = CURSOR.matcher(request.query("after").orElse("0_"));
    if (!after.matches()
        || (after.group(2) != null
            && !(ObjectAddress.isName(after.group(2)) && ObjectAddress.isName(after.group(3))))) {
      throw new BadRequest("after must be the next of an earlier page.");
    }
    int limit = (int) request.query("limit", LIMIT_MAX, 1, LIMIT_MAX);
    ObjectAddress last =
        after.group(2) == null ? null : new ObjectAddress(after.group(2), after.group(3));
    return new PageQuery(type, Integer.parseInt(after.group(1)), last, limit);
  }

  /** Reads what {@link #toRequest} made. */
  public static PageQuery read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new PageQuery(
        request.target(),
        in.count(),
        in.flag() ? ObjectAddress.read(in) : null,
        Math.min(in.count(), LIMIT_MAX));
  }

  /** Returns what a client sends as {@code after} to go on from here. */
  public String cursor() {
    return shard + "_" + (after == null ? "" : after.type() + "~" + after.id());
  }

  /** Returns this as a request to {@code clerk}, an object of the shard. */
  public ObjectRequest toRequest(ObjectAddress clerk) {
    var out = new Encoder().number(shard).flag(after != null);
    if (after != null) {
      after.write(out);
    }
    byte[] body = out.number(limit).toBytes();
    return new ObjectRequest(clerk, ObjectRequest.LIST, type, body, null, false);
  }

  /** Returns this as a client's request, which is about a type and no one object. */
  ObjectRequest toRequest() {
    return toRequest(new ObjectAddress(type, "-"));
  }
}
