package dev.holdfast.faults.check.notebooks;

import static java.util.Objects.requireNonNull;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Findings;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.history.Event.Update;
import dev.holdfast.faults.history.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies every check to the record of one run of Notebooks. */
public final class NotebookJudge {
  private final Upgrades upgrades;
  private final Findings findings;
  private final StatusCheck statuses;
  private final Map<String, Dossier> dossiers = new TreeMap<>();
  private final Map<String, Event> lastEvents = new HashMap<>();
  private final List<Invocation> listings = new ArrayList<>();

  public NotebookJudge(List<Shut> shutTimes, Upgrades upgrades, Findings findings) {
    this.upgrades = upgrades;
    this.findings = findings;
    statuses = new StatusCheck(shutTimes, findings);
  }

  public void judge(List<Event> record) {
    record.forEach(event -> findings.reading(event, () -> file(event)));
    var notebooks = new ArrayList<Case>();
    var tokensByCallKey = new HashMap<String, String>();
    dossiers.forEach((id, dossier) -> {
      // Against part of an archive, every later answer would seem to be wrong.
      if (dossier.entries().stream().noneMatch(entry -> entry.kind() == Entry.Kind.SEAL)) {
        dossier.report(
            Promise.MESSAGES,
            "its last message is not in the archive",
            requireNonNull(lastEvents.get(id)));
        return;
      }
      var notebook = new Case(dossier);
      new ChangeCheck(notebook).run();
      new ReadCheck(notebook).run();
      new AnswerCheck(notebook, tokensByCallKey).run();
      new ViewCheck(notebook, upgrades).run();
      notebooks.add(notebook);
    });
    var check = new ListingCheck(dossiers.keySet(), notebooks, findings);
    listings.forEach(listing -> findings.reading(listing, () -> check.check(listing)));
  }

  private void file(Event event) {
    switch (event) {
      case Invocation call -> file(call);
      case Payment call ->
          dossier(Json.text(Json.parse(call.request()), "notebook"), call).calls().add(call);
      case Update update -> dossier(update.notebook(), update).updates().add(update);
      case Hangup hangup -> dossier(hangup.show(), hangup).hangups().add(hangup);
      default -> throw new IllegalStateException("a record of notebooks cannot hold " + event);
    }
  }

  private void file(Invocation call) {
    statuses.check(call);
    boolean succeeded = call.outcome() == Outcome.SUCCEEDED;
    switch (call.operation()) {
      case WRITE, SET_VISIBILITY, DELETE ->
          dossier(call.notebook(), call)
              .changes()
              .computeIfAbsent(Attempts.tokenOf(call), _ -> new Attempts(new ArrayList<>()))
              .all()
              .add(call);
      case READ -> dossier(call.notebook(), call).reads().add(call);
      case READ_ARCHIVE -> {
        List<Entry> entries = dossier(call.notebook(), call).entries();
        if (succeeded) {
          Json.parse(call.response()).forEach(entry -> entries.add(Entry.of(entry, call)));
        }
      }
      case LIST -> {
        if (succeeded) {
          listings.add(call);
        }
      }
      case SEAL -> {}
    }
  }

  private Dossier dossier(String notebook, Event event) {
    lastEvents.put(notebook, event);
    return dossiers.computeIfAbsent(notebook, _ -> new Dossier(notebook, findings));
  }
}
