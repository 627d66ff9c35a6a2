package dev.holdfast.runtime.app;

import dev.holdfast.api.Headers;
import dev.holdfast.api.Request;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.port.RequestDetails;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A request as the handler of its route sees it. */
final class RouteRequest implements Request {
  private final PathPattern pattern;
  private final Target target;
  private final byte[] body;
  private final @Nullable String caller;
  private final WantedDetails wanted;
  private final @Nullable RequestDetails details;

  RouteRequest(
      PathPattern pattern,
      Target target,
      byte[] body,
      @Nullable String caller,
      WantedDetails wanted,
      @Nullable RequestDetails details) {
    this.pattern = pattern;
    this.target = target;
    this.body = body;
    this.caller = caller;
    this.wanted = wanted;
    this.details = details;
  }

  @Override
  public Optional<String> caller() {
    return Optional.ofNullable(caller);
  }

  @Override
  public String path(String name) {
    return pattern.parameter(name, target);
  }

  @Override
  public Optional<String> query(String name) {
    return target.query(name);
  }

  @Override
  public long query(String name, long fallback, long min, long max) {
    Optional<String> text = query(name);
    if (text.isEmpty()) {
      return fallback;
    }
    long value;
    try {
      value = Long.parseLong(text.get());
    } catch (NumberFormatException e) {
      throw outOfRange(name, min, max);
    }
    if (value < min || value > max) {
      throw outOfRange(name, min, max);
    }
    return value;
  }

  @Override
  public Optional<String> header(String name) {
    return wanted.read(Headers.requireName(name), details);
  }

  @Override
  public String clientAddress() {
    return wanted.read(RequestDetails.CLIENT_ADDRESS, details).orElseThrow();
  }

  @Override
  public byte[] bytes() {
    return body.clone();
  }

  @Override
  public List<String> formValues(String name) {
    return Form.values(body, name, WantedDetails.charsetIn(details));
  }

  @Override
  public <B> B body(Class<B> type) {
    try {
      return Json.read(
          Charsets.toUtf8(CompressedJson.expand(body), WantedDetails.charsetIn(details)), type);
    } catch (IllegalArgumentException e) {
      throw new BadRequest(String.valueOf(e.getMessage()));
    }
  }

  private static BadRequest outOfRange(String name, long min, long max) {
    return new BadRequest(name + " must be a whole number from " + min + " to " + max + ".");
  }
}
