package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.port.CallTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for an outside service. Like a real one, it acts once for each idempotency key, and
 * gives a repeat the first answer. It is down until it is told how to {@link #answer}.
 */
public final class Service {
  static final Duration DISTANCE = Duration.ofMillis(5);

  private final Map<String, byte[]> answersByKey = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private @Nullable Function<Call, Object> handler;
  private int attempts;

  /** A call that the service has acted on. */
  public record Call(String path, String body) {
    /** Reads the body. */
    public <T> T as(Class<T> type) {
      return Json.readAnswer(body.getBytes(UTF_8), type, Set.of());
    }
  }

  Service() {}

  /** From now on, answers each call with 200 and what {@code handler} returns, as JSON. */
  public void answer(Function<Call, Object> handler) {
    this.handler = handler;
  }

  /** From now on, refuses connections. */
  public void goDown() {
    handler = null;
  }

  /** Returns the calls that it has acted on, in order. */
  public List<Call> calls() {
    return List.copyOf(calls);
  }

  /** Returns how often it has been tried, which counts repeats and tries while it was down. */
  public int attempts() {
    return attempts;
  }

  CallTransport.Outcome receive(CallTransport.Attempt attempt) {
    attempts++;
    if (handler == null) {
      return new CallTransport.Failed(CallTransport.Failure.UNSENT, "the test's service is down");
    }
    byte[] answer = answersByKey.get(attempt.idempotencyKey());
    if (answer == null) {
      calls.add(new Call(attempt.path(), new String(attempt.body(), UTF_8)));
      Object given = handler.apply(calls.getLast());
      answer = given instanceof String json ? json.getBytes(UTF_8) : Json.writeForCall(given);
      answersByKey.put(attempt.idempotencyKey(), answer);
    }
    return new CallTransport.Answered(200, answer);
  }
}
