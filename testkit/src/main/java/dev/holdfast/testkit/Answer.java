package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.port.Response;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a request was answered with.
 *
 * @param body the {@code bytes} as UTF-8
 * @param headers those that the handler gave its reply
 */
public record Answer(int status, String body, Headers headers, byte[] bytes) {
  private record Problem(String code) {}

  /** An answer with no headers. */
  public Answer(int status, String body) {
    this(status, body, Headers.NONE, body.getBytes(UTF_8));
  }

  static Answer of(Response response) {
    return new Answer(
        response.status(),
        new String(response.body(), UTF_8),
        response.headers(),
        response.body().clone());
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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Answer that
        && status == that.status
        && headers.equals(that.headers)
        && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(status, headers, Arrays.hashCode(bytes));
  }

  @Override
  public String toString() {
    return "Answer[status=%d, body=%s%s]"
        .formatted(status, body, headers.isEmpty() ? "" : ", " + headers);
  }
}
