package dev.holdfast.bench.wire;

import dev.holdfast.bench.plan.Block;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** The fields of any JSON object in the contract. A number that is missing is -1, a null one 0. */
public final class Body {
  /** By default all threads would share one pool of buffers, and contend for it. */
  private static final JsonFactory JSON =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  public @Nullable String show;
  public @Nullable String hold;
  public @Nullable String buyer;
  public @Nullable String state;
  public @Nullable String code;

  /** A list of seats as a {@link Block}, or else a show's number of seats. */
  public long seats = -1;

  public long version = -1;
  public long heldAt = -1;
  public long paidAt = -1;
  public long endedAt = -1;
  public long free = -1;
  public long held = -1;
  public long sold = -1;

  /** Where a list that was cut short goes on. */
  public long next = -1;

  public @Nullable List<Body> holds;
  public @Nullable List<Body> tickets;

  /** Malformed JSON gives a body with every field missing, which no check accepts. */
  public static Body parse(byte[] bytes, int length) {
    try (var parser = JSON.createParser(ObjectReadContext.empty(), bytes, 0, length)) {
      return parser.nextToken() == JsonToken.START_OBJECT ? read(parser) : new Body();
    } catch (JacksonException e) {
      return new Body();
    }
  }

  private static Body read(JsonParser parser) {
    var body = new Body();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      var token = parser.nextToken();
      switch (name) {
        case "show" -> body.show = text(parser);
        case "hold" -> body.hold = text(parser);
        case "buyer" -> body.buyer = text(parser);
        case "state" -> body.state = text(parser);
        case "code" -> body.code = text(parser);
        case "seats" ->
            body.seats = token == JsonToken.START_ARRAY ? block(parser) : number(parser);
        case "version" -> body.version = parser.getLongValue();
        case "heldAt" -> body.heldAt = number(parser);
        case "paidAt" -> body.paidAt = number(parser);
        case "endedAt" -> body.endedAt = number(parser);
        case "free" -> body.free = number(parser);
        case "held" -> body.held = number(parser);
        case "sold" -> body.sold = number(parser);
        case "next" -> body.next = number(parser);
        case "holds" -> body.holds = list(parser);
        case "tickets" -> body.tickets = list(parser);
        default -> parser.skipChildren();
      }
    }
    return body;
  }

  private static List<Body> list(JsonParser parser) {
    var list = new ArrayList<Body>();
    while (parser.nextToken() == JsonToken.START_OBJECT) list.add(read(parser));
    return list;
  }

  private static @Nullable String text(JsonParser parser) {
    return parser.currentToken() == JsonToken.VALUE_NULL ? null : parser.getString();
  }

  private static long number(JsonParser parser) {
    return parser.currentToken() == JsonToken.VALUE_NULL ? 0 : parser.getLongValue();
  }

  private static long block(JsonParser parser) {
    int first = -1;
    int count = 0;
    boolean sideBySide = true;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (count == 0) first = parser.getIntValue();
      sideBySide &= parser.getIntValue() == first + count++;
    }
    return sideBySide && first >= 0 && count <= Block.SEATS_MAX
        ? Block.of(first, count)
        : Block.NONE;
  }
}
