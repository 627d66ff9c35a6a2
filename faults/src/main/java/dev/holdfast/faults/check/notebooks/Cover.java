package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import tools.jackson.databind.JsonNode;

/** The components of a cover that both jars have. Its token is that of the last change. */
record Cover(String token, boolean hidden, long notes, long changes) {
  static Cover of(JsonNode json) {
    return new Cover(
        Json.text(json, "token"),
        json.required("hidden").booleanValue(),
        Json.number(json, "notes"),
        Json.number(json, "changes"));
  }
}
