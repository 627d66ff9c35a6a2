package dev.holdfast.runtime.work.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.SchemaTable;
import dev.holdfast.runtime.state.Values;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A kind of call whose author writes the whole request, and whose handler sees how it ended. */
public final class HttpCallKind<M> implements AnswerHandler {
  private final LaneName name;
  private final Values<M> memos;
  private final BiConsumer<M, CallResult> handler;

  /** Makes a kind of call of the object that {@code state} and {@code schemas} belong to. */
  public HttpCallKind(
      String name,
      String destination,
      Class<M> memoType,
      BiConsumer<M, CallResult> handler,
      ObjectState state,
      SchemaTable schemas) {
    this.name = new LaneName(destination, name);
    this.handler = handler;
    memos = new Values<>(state, schemas, name + "()", memoType);
  }

  @Override
  public LaneName name() {
    return name;
  }

  /** Within a turn that makes a call: returns what to store of it. */
  StoredCall.Content encode(CallRequest request, M memo, long nowMillis) {
    Objects.requireNonNull(memo, "a call's memo cannot be null");
    Duration deadline = request.deadline();
    var options =
        new CallOptions(
            new CallTransport.Head(request.method(), headersOf(request)),
            deadline == null ? CallOptions.NO_DEADLINE : nowMillis + deadline.toMillis());
    return new StoredCall.Content(bytesOf(request.body()), memos.encode(memo), 0, options);
  }

  @Override
  public Runnable prepare(CallLane lane, PendingCall call, byte[] answer)
      throws UnreadableAnswerException {
    if (call.stored().head() == null && !takesOnlySuccesses(lane.dispatcher().destination())) {
      throw new SchemaConflictException(
          "a call of " + name.kind() + " was not made by an httpCaller");
    }
    M memo = memos.decode(call.stored().content().request());
    CallResult result =
        CallResults.decode(
            call.stored().head() == null ? CallResults.ofPlainCall(answer) : answer,
            lane.mayHaveRunBefore(call),
            lane.isInDoubt(call),
            Trouble.of(call.entry()).lastFailure());
    return () -> handler.accept(memo, result);
  }

  /** The status of an answer to {@code calls} is not kept, so it must be known to be a success. */
  public static boolean takesOnlySuccesses(Destination destination) {
    return IntStream.range(100, 600).filter(destination.answers()).allMatch(it -> it / 100 == 2);
  }

  private static Headers headersOf(CallRequest request) {
    CallRequest.Body body = request.body();
    if (body == null || request.headers().first("content-type").isPresent()) {
      return request.headers();
    }
    String type =
        switch (body) {
          case CallRequest.JsonBody _ -> "application/json";
          case CallRequest.FormBody _ -> "application/x-www-form-urlencoded";
          case CallRequest.RawBody _ -> "application/octet-stream";
        };
    return request.headers().with("content-type", type);
  }

  private static byte[] bytesOf(CallRequest.@Nullable Body body) {
    return switch (body) {
      case null -> new byte[0];
      case CallRequest.JsonBody(Object value) -> Json.writeForCall(value);
      case CallRequest.FormBody(String encoded) -> encoded.getBytes(UTF_8);
      case CallRequest.RawBody(byte[] bytes) -> bytes.clone();
    };
  }
}
