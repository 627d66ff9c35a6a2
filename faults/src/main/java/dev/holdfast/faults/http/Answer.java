package dev.holdfast.faults.http;

import dev.holdfast.faults.Json;
import tools.jackson.databind.JsonNode;

/** What came of a request: an HTTP status, {@link #SILENCE} or {@link #NOT_SENT}. */
public record Answer(int status, String contentType, String retryAfter, String body) {
  /** The request may have been sent, and then the connection closed or time ran out. */
  public static final int SILENCE = 0;

  /** No connection could be made. */
  public static final int NOT_SENT = -1;

  static Answer none(int status, String why) {
    return new Answer(status, "", "", why);
  }

  /** Returns whether a status tells the client anything about an object. */
  public static boolean isDefinite(int status) {
    return status > SILENCE && status != 429 && status != 503;
  }

  public boolean isDefinite() {
    return isDefinite(status);
  }

  public JsonNode json() {
    return Json.parse(body);
  }

  public int integer(String field) {
    return Json.integer(json(), field);
  }

  public String text(String field) {
    return Json.text(json(), field);
  }
}
