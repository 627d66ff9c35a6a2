package dev.holdfast.runtime.work.call;

import dev.holdfast.codec.AnswerSchema;
import dev.holdfast.codec.Schema;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.SchemaNumber;
import dev.holdfast.runtime.state.SchemaTable;
import dev.holdfast.runtime.state.Values;
import java.lang.reflect.Parameter;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.POJONode;

/**
 * A kind of call, as one instance has declared it. A request is kept as an ordinary stored value,
 * so any version can give it to its handler. Its JSON is only ever sent, and never read.
 */
public final class CallKind<Q, A> implements AnswerHandler {
  private static final byte[] EMPTY_STRING = {'"', '"'};
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final LaneName name;
  private final Values<Q> requests;
  private final Class<A> answerType;
  private final AnswerSchema answers;
  private final SchemaNumber answerNumber;
  private final BiConsumer<Q, A> handler;
  private final SchemaTable schemas;

  /** Makes a kind of call of the object that {@code state} and {@code schemas} belong to. */
  public CallKind(
      String name,
      String destination,
      Class<Q> requestType,
      Class<A> answerType,
      BiConsumer<Q, A> handler,
      ObjectState state,
      SchemaTable schemas) {
    this.name = new LaneName(destination, name);
    this.answerType = answerType;
    this.handler = handler;
    this.schemas = schemas;
    answers = AnswerSchema.of(answerType);
    // No cell or map can have these names, so none takes these schemas for its own.
    requests = new Values<>(state, schemas, name + "()", requestType);
    answerNumber = schemas.numbering(name + "()answer", answers.schema());
  }

  @Override
  public LaneName name() {
    return name;
  }

  /** Within a turn that makes a call: returns what to store of it. */
  StoredCall.Content encode(Q request) {
    Objects.requireNonNull(request, "a call cannot send null");
    byte[] json = Json.writeForCall(request);
    return new StoredCall.Content(json, requests.encode(request), answerNumber.get(), null);
  }

  @Override
  public Runnable prepare(CallLane lane, PendingCall pending, byte[] body)
      throws UnreadableAnswerException {
    StoredCall.Content call = pending.stored().content();
    if (call.options() != null) {
      throw new SchemaConflictException("a call of " + name.kind() + " needs an httpCaller");
    }
    Q request = requests.decode(call.request());
    Schema expected = schemas.get(call.answerSchema());
    var gained = answers.gainedSince(expected);
    A answer;
    try {
      answer = read(body, gained);
    } catch (IllegalArgumentException e) {
      answers.requireConstantsOf(expected);
      throw new UnreadableAnswerException(e);
    }
    if (body.length > 0) {
      answers.requireAllOf(expected, () -> sentIn(body), () -> echoOf(answer));
    }
    return () -> handler.accept(request, answer);
  }

  /** An answer that cannot be written again shows nothing of what was read. */
  private static JsonNode echoOf(Object answer) {
    try {
      return treeOf(Json.writeForCall(answer));
    } catch (IllegalArgumentException | JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  /** A repeated name that this jar skips makes no tree, and may be one that another jar reads. */
  private static JsonNode sentIn(byte[] body) {
    try {
      return treeOf(body);
    } catch (IllegalArgumentException _) {
      return new POJONode(body);
    }
  }

  private static JsonNode treeOf(byte[] json) {
    return Json.readAnswer(json, JsonNode.class, Set.of());
  }

  /** A body may be empty, as that of a 204 is, if the type needs nothing of it. */
  @SuppressWarnings("NullAway") // Null is the only Void.
  private A read(byte[] body, Set<Parameter> gained) {
    if (answerType == Void.class) {
      return null;
    }
    byte[] empty = answerType == String.class ? EMPTY_STRING : EMPTY_OBJECT;
    return Json.readAnswer(body.length > 0 || needsContent() ? body : empty, answerType, gained);
  }

  private boolean needsContent() {
    return answerType.isRecord() && answerType.getRecordComponents().length > 0;
  }
}
