package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.check.notebooks.State.Signature;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Outcome;
import java.util.Objects;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Compares each read with the state that it names, down to the components of a single jar. */
final class ReadCheck {
  private final Case notebook;
  private final Dossier dossier;

  ReadCheck(Case notebook) {
    this.notebook = notebook;
    dossier = notebook.dossier;
  }

  void run() {
    for (Invocation read : dossier.reads()) {
      if (read.outcome() == Outcome.SUCCEEDED) {
        dossier.findings().reading(read, () -> checkPage(read));
      } else if (read.status() == 404
          && notebook.statesDuring(read.start(), read.end()).stream().allMatch(State::exists)) {
        dossier.report(Promise.SAVED, "a notebook that existed throughout was not found", read);
      }
    }
  }

  private void checkPage(Invocation read) {
    JsonNode page = Json.parse(read.response());
    JsonNode cover = page.required("cover");
    notebook
        .stateOf(cover, read)
        .ifPresent(state -> {
          notebook.requireFresh(state.position(), read.start(), read);
          if (notebook.requirePage(page, state, Promise.VALUES, read)) {
            long jar = Json.number(page, "madeBy");
            checkSignatures(cover, Optional.empty(), jar, state, read);
            for (JsonNode note : page.required("notes")) {
              checkSignatures(note, Optional.of(Json.text(note, "title")), jar, state, read);
            }
          }
        });
  }

  /** The second jar shows the first one's component too. */
  private void checkSignatures(
      JsonNode value, Optional<String> title, long jar, State state, Invocation read) {
    checkSignature(value, new Signature(title, jar), state, read);
    var first = new Signature(title, 1);
    if (jar != first.jar() && value.has(first.component())) {
      checkSignature(value, first, state, read);
    }
  }

  private void checkSignature(JsonNode value, Signature signature, State state, Invocation read) {
    String expected = state.signatures().get(signature);
    JsonNode found = value.required(signature.component());
    if (!Objects.equals(expected, found.isNull() ? null : found.stringValue())) {
      String token = Json.text(value, "token");
      boolean rewritten = expected != null && !expected.equals(token);
      dossier.report(
          rewritten ? Promise.UNKNOWN_FIELDS : Promise.VALUES,
          "the value that %s wrote should have %s for %s, but has %s"
              .formatted(token, expected, signature.component(), found),
          read);
    }
  }
}
