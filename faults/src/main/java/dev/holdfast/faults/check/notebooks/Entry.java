package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Invocation;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A saved turn of a notebook, as its archive has it.
 *
 * @param jar the version of the code that ran the turn
 * @param serial the number in a question's answer
 * @param notes each copy of a note that the turn was given or made
 * @param page the read of the archive that brought it
 */
record Entry(Kind kind, String token, long jar, long serial, List<Note> notes, Invocation page) {
  enum Kind {
    WRITE,
    HIDE,
    SHOW,
    DELETE,
    COUNTED,
    PRINTED,
    SEAL
  }

  static Entry of(JsonNode json, Invocation page) {
    return new Entry(
        Kind.valueOf(Json.text(json, "kind")),
        Json.text(json, "token"),
        Json.number(json, "madeBy"),
        Json.number(json, "serial"),
        json.required("notes").valueStream().map(Note::of).toList(),
        page);
  }
}
