package dev.holdfast.simulator.users;

import dev.holdfast.simulator.check.Hold;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP response, as a client has it. */
public record Answer(int status, String body) {
  /** The node is not listening, so the request reached nothing. */
  static final Answer CONNECTION_REFUSED = new Answer(0, "connection refused");

  private static final JsonMapper MAPPER = new JsonMapper();

  static Answer of(int status, byte[] body) {
    return new Answer(status, new String(body, StandardCharsets.UTF_8));
  }

  /** Whether an object gave it, as opposed to a node that could not get one to. */
  public boolean isDefinite() {
    return !ranNothing() && status != 503;
  }

  boolean ranNothing() {
    return status == 0 || status == 429;
  }

  public JsonNode json() {
    return parse(body);
  }

  static JsonNode parse(String text) {
    return MAPPER.readTree(text);
  }

  static Hold hold(JsonNode record) {
    return new Hold(
        record.required("hold").stringValue(),
        record.required("buyer").stringValue(),
        seats(record),
        record.required("state").stringValue(),
        record.required("heldAt").longValue(),
        optional(record.required("paidAt")),
        optional(record.required("endedAt")));
  }

  static List<Integer> seats(JsonNode parent) {
    return parent.required("seats").valueStream().map(JsonNode::intValue).toList();
  }

  static long version(JsonNode parent) {
    return parent.required("version").longValue();
  }

  private static @Nullable Long optional(JsonNode number) {
    return number.isNull() ? null : number.longValue();
  }

  @Override
  public String toString() {
    return status + " " + (body.length() > 200 ? body.substring(0, 200) + "..." : body);
  }
}
