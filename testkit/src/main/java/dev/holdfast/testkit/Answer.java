package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.port.Response;

/** What a request was answered with. The body is JSON, or empty. */
public record Answer(int status, String body) {
  private record Problem(String code) {}

  static Answer of(Response response) {
    return new Answer(response.status(), new String(response.body(), UTF_8));
  }

  /** Returns the body of a success, and fails the test if this is none. */
  public <T> T as(Class<T> type) {
    if (status / 100 != 2) {
      throw new AssertionError("expected a success, but got " + this);
    }
    return Json.read(body.getBytes(UTF_8), type);
  }

  /** Returns the {@code code} of a problem, and fails the test if this is none. */
  public String code() {
    if (status < 400) {
      throw new AssertionError("expected a problem, but got " + this);
    }
    return Json.read(body.getBytes(UTF_8), Problem.class).code();
  }
}
