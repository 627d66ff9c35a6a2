package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import tools.jackson.databind.JsonNode;

/** The components of a note that both jars have. */
record Note(String token, String title, String text, long amount, long revision) {
  static Note of(JsonNode json) {
    return of(json, Json.number(json, "revision"));
  }

  /** Returns the note that a write's request makes. */
  static Note of(JsonNode json, long revision) {
    return new Note(
        Json.text(json, "token"),
        Json.text(json, "title"),
        Json.text(json, "text"),
        Json.number(json, "amount"),
        revision);
  }
}
