package dev.holdfast.runtime.app;

import dev.holdfast.api.Request;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks for the ids of a type, from a place in the order of shards and of their keys.
 *
 * @param afterId the last id that was listed in that shard, or empty
 */
public record PageQuery(String type, int shard, String afterId, int limit) {
  private static final int LIMIT_MAX = 1_000;
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,9})_(.*)");

  static PageQuery of(String type, Request request) {
    Matcher after = CURSOR.matcher(request.query("after").orElse("0_"));
    if (!after.matches() || !(after.group(2).isEmpty() || ObjectAddress.isName(after.group(2)))) {
      throw new BadRequest("after must be the next of an earlier page.");
    }
    int limit = (int) request.query("limit", LIMIT_MAX, 1, LIMIT_MAX);
    return new PageQuery(type, Integer.parseInt(after.group(1)), after.group(2), limit);
  }

  /** Reads what {@link #toRequest} made. */
  public static PageQuery read(ObjectRequest request) {
    var in = new Decoder(request.body());
    return new PageQuery(request.target(), in.count(), in.text(), Math.min(in.count(), LIMIT_MAX));
  }

  /** Returns what a client sends as {@code after} to go on from here. */
  public String cursor() {
    return shard + "_" + afterId;
  }

  /** Returns this as a request to {@code clerk}, an object of the shard. */
  public ObjectRequest toRequest(ObjectAddress clerk) {
    byte[] body = new Encoder().number(shard).text(afterId).number(limit).toBytes();
    return new ObjectRequest(clerk, ObjectRequest.LIST, type, body, null, false);
  }

  /** Returns this as a client's request, which is about a type and no one object. */
  ObjectRequest toRequest() {
    return toRequest(new ObjectAddress(type, "-"));
  }
}
