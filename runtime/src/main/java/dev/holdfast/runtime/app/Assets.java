package dev.holdfast.runtime.app;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;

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
      case "gif" -> "image/gif";
      case "avif" -> "image/avif";
      case "ttf" -> "font/ttf";
      case "otf" -> "font/otf";
      case "pdf" -> "application/pdf";
      case "xml" -> "application/xml";
      case "zip" -> "application/zip";
      case "csv" -> "text/csv; charset=utf-8";
      case "mp3" -> "audio/mpeg";
      case "mp4" -> "video/mp4";
      case "webm" -> "video/webm";
      default -> "application/octet-stream";
    };
  }
}
