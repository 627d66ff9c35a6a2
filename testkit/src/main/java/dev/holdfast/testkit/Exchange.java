package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.PendingReply;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A request, which is repeated under one idempotency key until it is answered, as a client would.
 */
public final class Exchange {
  private static final Duration REPEAT_AFTER = Duration.ofSeconds(1);

  private final Stage stage;
  private final String method;
  private final String path;
  private final byte[] body;
  private final int others;
  private final Map<String, String> headers;
  private @Nullable ObjectAddress object;
  private @Nullable Answer answer;
  private boolean needsAnotherJar;

  /** So many {@code others} send the same to the same node, just ahead of each attempt. */
  Exchange(Stage stage, String method, String path, Object body, int others) {
    this.others = others;
    this.stage = stage;
    this.method = method;
    this.path = path;
    this.body = body instanceof byte[] raw ? raw.clone() : toJson(body);
    headers = stage.headers();
    headers.putIfAbsent("Idempotency-Key", stage.newKey());
    begin();
  }

  /**
   * Lets time pass until there is an answer that is not "try again". If the request needs another
   * jar, no time would be enough, so this returns that 503. The request is still repeated, and may
   * take effect after an upgrade.
   */
  public Answer await() {
    needsAnotherJar = false;
    stage.await(
        () -> answer != null || needsAnotherJar,
        "an answer to " + method + " " + path,
        PendingReply.DEADLINE_MAX);
    return answer != null ? answer : Answer.of(Problems.NEEDS_ANOTHER_JAR);
  }

  /** Sends the request again under its key, as a client would that never got the answer. */
  public Answer repeat() {
    answer = null;
    begin();
    return await();
  }

  static byte[] toJson(Object body) {
    return body instanceof String json ? json.getBytes(UTF_8) : Json.write(body);
  }

  Optional<ObjectAddress> object() {
    return Optional.ofNullable(object);
  }

  private void begin() {
    stage.stops.onRequest(this, stage.now().toEpochMilli());
    if (body.length > Router.BODY_BYTES_MAX) {
      onResponse(Problems.bodyOver(Router.BODY_BYTES_MAX));
    }
    attempt();
  }

  private boolean isHead() {
    return method.equals("HEAD");
  }

  private void attempt() {
    if (answer != null) {
      return;
    }
    switch (stage.route(isHead() ? "GET" : method, path, body, headers)) {
      case Routed.ToObject(var request) -> {
        object = request.isListing() ? null : request.object();
        stage
            .anyNode()
            .post(node -> {
              for (int i = 0; i < others; i++) {
                node.submit(request, _ -> {});
              }
              node.submit(request, this::onResponse);
            });
        stage.after(REPEAT_AFTER, this::attempt);
      }
      case Routed.Asset asset -> onResponse(new Response(200, asset.content()));
      case Routed.Refused(var problem) -> onResponse(problem);
      case Routed.WrongMethod _ -> onResponse(Problems.of(405, "method_not_allowed", method));
      default -> throw new IllegalArgumentException(path + " is no route to an object");
    }
  }

  private void onResponse(Response response) {
    if (answer == null && !response.retryable()) {
      stage.stops.onReply(this);
      Answer whole = Answer.of(response);
      answer = isHead() ? new Answer(whole.status(), "", whole.headers(), new byte[0]) : whole;
    } else if (Arrays.equals(response.body(), Problems.NEEDS_ANOTHER_JAR.body())) {
      needsAnotherJar = true;
    }
  }
}
