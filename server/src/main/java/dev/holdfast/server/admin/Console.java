package dev.holdfast.server.admin;

import dev.holdfast.server.http.HttpAnswer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;

/**
 * The console's files. They say nothing of the cluster: the page asks the admin routes for that.
 */
final class Console {
  /** Objects' names and handlers' exceptions come from outside, and the page holds the token. */
  private static final String POLICY =
      """
      content-security-policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r
      x-content-type-options: nosniff\r
      """;

  private Console() {}

  /** By path. */
  static Map<String, HttpAnswer> files() {
    return Map.of(
        "/", file("index.html", "text/html"),
        "/console.css", file("console.css", "text/css"),
        "/console.js", file("console.js", "text/javascript"));
  }

  private static HttpAnswer file(String name, String type) {
    try (InputStream in =
        Objects.requireNonNull(Console.class.getResourceAsStream("/console/" + name))) {
      return new HttpAnswer(200, type + "; charset=utf-8", in.readAllBytes(), POLICY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
