package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Update;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Follows each watcher of a notebook from message to message. */
final class ViewCheck {
  /** What a watcher has been shown. */
  private record Shown(long version, int position, long jar) {}

  private static final Shown NOTHING = new Shown(-1, 0, 0);

  private final Case notebook;
  private final Dossier dossier;
  private final Upgrades upgrades;
  private final Map<Long, Shown> watchers = new HashMap<>();

  ViewCheck(Case notebook, Upgrades upgrades) {
    this.notebook = notebook;
    this.upgrades = upgrades;
    dossier = notebook.dossier;
  }

  void run() {
    for (Update update : dossier.updates()) {
      dossier.findings().reading(update, () -> follow(update));
    }
    for (Hangup end : dossier.hangups()) {
      Shown last = watchers.getOrDefault(end.watcher(), NOTHING);
      if (last.position() < notebook.seenBy(end.start())) {
        dossier.report(Promise.VIEWS, "this watcher never reached the newest state", end);
      } else if (upgrades.ranOnlyNewCode(end.start(), end.start()) && last.jar() == 1) {
        dossier.report(Promise.VIEWS, "this watcher was left with the old code's view", end);
      }
    }
  }

  private void follow(Update update) {
    JsonNode message = Json.parse(update.message());
    long version = Json.number(message, "version");
    Shown before = watchers.getOrDefault(update.watcher(), NOTHING);
    Optional<Shown> after =
        message.has("view")
            ? showView(message.required("view"), version, before, update)
            : showChanges(message, version, before, update);
    after.ifPresent(now -> {
      if (now.version() < before.version() || now.position() < before.position()) {
        dossier.report(Promise.VIEWS, "this goes back from version " + before.version(), update);
      }
      watchers.put(update.watcher(), now);
    });
  }

  private Optional<Shown> showView(JsonNode view, long version, Shown before, Update update) {
    long jar = Json.number(view, "madeBy");
    if (upgrades.ranOnlyNewCode(update.start(), update.end()) && jar == 1) {
      dossier.report(Promise.VIEWS, "the old code made this view, and no node runs it", update);
    }
    return notebook
        .stateOf(view.required("cover"), update)
        .map(state -> {
          notebook.requirePage(view, state, Promise.VIEWS, update);
          if (before == NOTHING) {
            checkFirst(state, update);
          }
          return new Shown(version, state.position(), jar);
        });
  }

  /** A view may be withdrawn just after a watcher is admitted, and before its first message. */
  private void checkFirst(State state, Update update) {
    notebook.requireFresh(state.position(), update.start(), update);
    int seen = Math.min(notebook.seenBy(update.start()), state.position());
    if (notebook.ledger.between(seen, state.position()).stream().noneMatch(State::offersView)) {
      dossier.report(Promise.VIEWS, "this view was withdrawn before the watch began", update);
    }
  }

  private Optional<Shown> showChanges(JsonNode message, long version, Shown before, Update update) {
    boolean unbroken = Json.number(message, "from") == before.version();
    int position = before.position();
    for (JsonNode change : message.required("changes")) {
      Optional<State> state = notebook.stateOf(change.required("cover"), update);
      if (state.isEmpty()) {
        return Optional.empty();
      }
      notebook.requireChange(change, state.get(), Promise.VIEWS, update);
      unbroken &= state.get().position() == position + 1;
      position = state.get().position();
    }
    if (!unbroken) {
      dossier.report(Promise.VIEWS, "these changes do not follow what the watcher had", update);
    }
    return Optional.of(new Shown(version, position, before.jar()));
  }
}
