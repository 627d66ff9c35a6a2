package dev.holdfast.runtime.call;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.codec.JsonSchema;
import dev.holdfast.runtime.codec.Schema;
import dev.holdfast.runtime.state.SchemaTable;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A kind of call, as one instance has declared it. Each call is stored with the numbers of the
 * schemas that its maker had for the request and the answer, so any version can handle the answer.
 */
public final class CallKind<Q, A> {
  /** Shorter JSON cannot exceed any of the parser's limits, such as the length of a number. */
  private static final int SHORT_JSON_BYTES = 1000;

  private final String name;
  private final Class<Q> requestType;
  private final Class<A> answerType;
  private final Schema requests;
  private final Schema answers;
  private final BiConsumer<Q, A> handler;
  private final SchemaTable schemas;
  private StoredCall.@Nullable Schemas numbers;

  /** Makes a kind of call of the object that {@code schemas} belongs to. */
  public CallKind(
      String name,
      Class<Q> requestType,
      Class<A> answerType,
      BiConsumer<Q, A> handler,
      SchemaTable schemas) {
    this.name = name;
    this.requestType = requestType;
    this.answerType = answerType;
    requests = JsonSchema.ofRequest(requestType);
    answers = JsonSchema.ofAnswer(answerType);
    this.handler = handler;
    this.schemas = schemas;
  }

  String name() {
    return name;
  }

  /** Returns a request's JSON. One that could not be read back would never get its answer. */
  byte[] encode(Q request) {
    byte[] json = Json.writeForCall(Objects.requireNonNull(request, "a call cannot send null"));
    if (mayBeUnreadable(json)) {
      try {
        Json.readOfCall(json, requestType);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("the JSON of this call would not read back", e);
      }
    }
    return json;
  }

  /** Within a turn that makes a call: returns what to store with it. */
  StoredCall.Schemas schemaNumbers() {
    if (numbers == null) {
      // No cell or map can have this name, so none takes these schemas for its own.
      String user = name + "()";
      numbers =
          new StoredCall.Schemas(schemas.numberOf(user, requests), schemas.numberOf(user, answers));
    }
    return numbers;
  }

  void handle(StoredCall call, byte[] answer) {
    handler.accept(
        read(call.body(), schemas.get(call.schemas().request()), requests, requestType),
        read(answer, schemas.get(call.schemas().answer()), answers, answerType));
  }

  /** Half a surrogate pair is written as an escape, which the parser refuses in a map's key. */
  private static boolean mayBeUnreadable(byte[] json) {
    for (byte next : json) {
      if (next == '\\') {
        return true;
      }
    }
    return json.length > SHORT_JSON_BYTES;
  }

  private static <V> V read(byte[] json, Schema stored, Schema own, Class<V> type) {
    if (stored.equals(own)) {
      return Json.readOfCall(json, type);
    }
    own.requireReadable(stored, type.getSimpleName());
    JsonNode tree = Json.readOfCall(json, JsonNode.class);
    JsonSchema.addGainedComponents(tree, stored, own);
    return Json.readOfCall(Json.writeForCall(tree), type);
  }
}
