package dev.holdfast.runtime.app;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.Locale;
import java.util.Objects;

/** Reads the files that an application serves, once, as the node starts. */
final class Assets {
  private Assets() {}

  static Routed.Asset load(Class<?> application, String resource) {
    try (InputStream in = application.getResourceAsStream(resource)) {
      if (in == null) {
        throw new IllegalArgumentException("the application has no resource " + resource);
      }
      return new Routed.Asset(contentType(resource), in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + resource, e);
    }
  }

  static String contentType(String resource) {
    return switch (resource.substring(resource.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
      case "html", "htm" -> "text/html; charset=utf-8";
      case "css" -> "text/css; charset=utf-8";
      case "js", "mjs" -> "text/javascript; charset=utf-8";
      case "txt" -> "text/plain; charset=utf-8";
      case "json", "map" -> "application/json";
      case "wasm" -> "application/wasm";
      case "svg" -> "image/svg+xml";
      case "png" -> "image/png";
      case "jpg", "jpeg" -> "image/jpeg";
      case "webp" -> "image/webp";
      case "ico" -> "image/x-icon";
      case "woff2" -> "font/woff2";
      case "woff" -> "font/woff";
      case "webmanifest" -> "application/manifest+json";
      default ->
          Objects.requireNonNullElse(
              URLConnection.guessContentTypeFromName(resource), "application/octet-stream");
    };
  }
}
