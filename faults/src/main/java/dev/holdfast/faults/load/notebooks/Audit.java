package dev.holdfast.faults.load.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import dev.holdfast.faults.load.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Records one notebook's final state and its whole archive. It only waits for what is still on its
 * way, and leaves it to the judge to say what never came.
 */
final class Audit {
  private final Clients clients;
  private final Notebook notebook;
  private final Set<String> printed;
  private final Set<String> written = new HashSet<>();
  private long entries;
  private boolean isSealed;
  private long answersDue;

  /** Takes the tokens of the notes that have reached the printer, to which more may be added. */
  Audit(Clients clients, Notebook notebook, Set<String> printed) {
    this.clients = clients;
    this.notebook = notebook;
    this.printed = printed;
  }

  void run(List<Watcher> watchers) {
    clients.send(clients.typeScript(), Request.read(Operation.READ, notebook.name()));
    Driver.Result last =
        clients.send(clients.java(), Request.read(Operation.READ, notebook.name()));
    if (notebook.kind() == Notebook.Kind.LASTING) {
      String token = last.body().path("cover").path("token").asString("");
      watchers.stream().filter(it -> it.notebook() == notebook).forEach(it -> it.await(token));
    }
    clients.send(clients.java(), notebook.seal());
    Time.await(
        Workload.RECOVERY_LIMIT,
        () -> readToTheEnd() && isSealed && answersDue <= 0 && printed.containsAll(written));
  }

  private boolean readToTheEnd() {
    while (true) {
      Driver.Result page =
          clients.send(clients.java(), Request.readArchive(notebook.name(), entries));
      if (page.outcome() != Outcome.SUCCEEDED || page.body().isEmpty()) {
        return page.outcome() == Outcome.SUCCEEDED;
      }
      page.body().forEach(this::count);
    }
  }

  private void count(JsonNode entry) {
    entries++;
    switch (Json.text(entry, "kind")) {
      case "WRITE" -> {
        written.add(Json.text(entry, "token"));
        answersDue += 2;
      }
      case "COUNTED", "PRINTED" -> answersDue--;
      case "DELETE" -> answersDue = 0;
      case "SEAL" -> isSealed = true;
      default -> {}
    }
  }
}
