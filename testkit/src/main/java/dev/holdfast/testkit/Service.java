package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Form;
import dev.holdfast.runtime.port.CallTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for an outside service. Like a real one, it acts once for each idempotency key, and
 * gives a repeat the first answer. It is down until it is told how to {@link #answer}.
 */
public final class Service {
  static final Duration DISTANCE = Duration.ofMillis(5);

  private final Map<String, CallTransport.Answered> answersByKey = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private @Nullable Function<Call, Object> handler;
  private int attempts;

  /** What a handler returns for another status than 200, or for headers. */
  public record Response(int status, Object body, Headers headers) {
    /** A response with no headers. */
    public Response(int status, Object body) {
      this(status, body, Headers.NONE);
    }

    /** Returns this response with one more header. */
    public Response withHeader(String name, String value) {
      return new Response(status, body, headers.with(name, value));
    }
  }

  /**
   * A call that the service has acted on.
   *
   * @param headers those of an {@code HttpCaller}'s request. No credential file is read in a test.
   */
  public record Call(String path, String body, String method, Headers headers) {
    /** A {@code POST} of JSON. */
    public Call(String path, String body) {
      this(path, body, "POST", Headers.NONE);
    }

    /** Returns a field of the form in the body. */
    public Optional<String> form(String name) {
      return Form.values(body.getBytes(UTF_8), name).stream().findFirst();
    }

    /** Reads the body. */
    public <T> T as(Class<T> type) {
      return Json.readAnswer(body.getBytes(UTF_8), type, Set.of());
    }
  }

  Service() {}

  /**
   * From now on, answers each call with 200 and what {@code handler} returns, as JSON, or with the
   * {@link Response} that it returns. Text and bytes are sent as they are. A status that is no
   * answer for the destination counts as not having acted, so the repeat comes to the handler too.
   */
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
    CallTransport.Answered answer = answersByKey.get(attempt.idempotencyKey());
    if (answer == null) {
      CallTransport.Head head = attempt.head();
      var call =
          new Call(
              attempt.path(),
              new String(attempt.body(), UTF_8),
              attempt.method(),
              head == null ? Headers.NONE : head.headers());
      calls.add(call); // The handler may look at the calls so far.
      answer = encode(handler.apply(call));
      if (attempt.destination().answers().test(answer.status())) {
        answersByKey.put(attempt.idempotencyKey(), answer);
      } else {
        calls.removeLast();
      }
    }
    return answer.body().length > CallTransport.ANSWER_BYTES_MAX
        ? new CallTransport.Oversized(answer.status())
        : answer;
  }

  private static CallTransport.Answered encode(Object given) {
    Response response = given instanceof Response whole ? whole : new Response(200, given);
    byte[] body =
        switch (response.body) {
          case String text -> text.getBytes(UTF_8);
          case byte[] raw -> raw.clone();
          default -> Json.writeForCall(response.body);
        };
    return new CallTransport.Answered(response.status, body, response.headers);
  }
}
