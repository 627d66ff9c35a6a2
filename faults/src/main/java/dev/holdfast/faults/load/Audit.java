package dev.holdfast.faults.load;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Closes a season: waits until it has come to rest, and records the final state of each show and
 * account. It judges nothing. What it waits for in vain is simply missing from the record.
 */
final class Audit {
  private final Doors doors;
  private final Recorder recorder;
  private final Season season;
  private final Map<Show, Integer> versions = new HashMap<>();
  private final Map<String, Integer> ticketsOwed = new HashMap<>();

  Audit(Doors doors, Recorder recorder, Season season) {
    this.doors = doors;
    this.recorder = recorder;
    this.season = season;
  }

  /** Returns the final version of each show that could be read. */
  Map<Show, Integer> run() {
    long deadline = Time.after(Workload.RECOVERY_LIMIT);
    for (Show show : season.shows()) {
      await(deadline, show.path(), summary -> summary.path("held").asInt() == 0);
    }
    for (Show show : season.shows()) {
      // An attempt that its client gave up on may still land, and move the show under the listing.
      boolean listed = list(show);
      while (!listed && Time.now() < deadline) {
        Time.sleep(Duration.ofMillis(200));
        listed = list(show);
      }
    }
    readAccounts();
    return versions;
  }

  private boolean list(Show show) {
    var pages = new ArrayList<Exchange>();
    var callsOwed = new BitSet();
    var payers = new ArrayList<String>();
    int version = -1;
    for (int after = 0, count = 1; count > 0; ) {
      Optional<Exchange> page = read(show.path() + "/holds?after=" + after + "&limit=10000");
      if (page.isEmpty()) {
        return false;
      }
      JsonNode json = Json.parse(page.get().response());
      if (version >= 0 && version != Json.integer(json, "version")) {
        return false;
      }
      pages.add(page.get());
      version = Json.integer(json, "version");
      int before = after;
      for (JsonNode hold : json.required("holds")) {
        after = Math.max(after, Json.integer(hold, "heldAt"));
        callsOwed.set(Json.integer(hold, "heldAt"));
        if (hold.hasNonNull("paidAt")) {
          Buyers.accountOf(season, Json.text(hold, "buyer")).ifPresent(payers::add);
        }
        if (List.of("expired", "released").contains(Json.text(hold, "state"))) {
          callsOwed.set(Json.integer(hold, "endedAt"));
        }
      }
      count = after - before;
    }
    pages.forEach(page -> recorder.record(season.name(), page));
    versions.put(show, version);
    payers.forEach(account -> ticketsOwed.merge(account, 1, Integer::sum));
    Time.await(Workload.RECOVERY_LIMIT, () -> show.hasSettled(callsOwed));
    return true;
  }

  private void readAccounts() {
    long deadline = Time.after(Workload.RECOVERY_LIMIT);
    for (String account : season.accounts()) {
      int owed = ticketsOwed.getOrDefault(account, 0);
      String path = "/accounts/" + account;
      await(deadline, path, json -> json.path("tickets").size() >= owed);
      read(path).ifPresent(answer -> recorder.record(season.name(), answer));
    }
  }

  private void await(long deadline, String path, Predicate<JsonNode> condition) {
    Time.await(
        Duration.ofMillis((deadline - Time.now()) / 1000),
        () ->
            Optional.of(doors.send(doors.answering(), season, Call.get(path)).join())
                .filter(Doors::isDefinite)
                .filter(it -> it.status() != 200 || condition.test(Json.parse(it.response())))
                .isPresent());
  }

  /** Reads for the audit. Only the caller knows whether a 200 is final, so it records those. */
  private Optional<Exchange> read(String path) {
    for (int attempt = 0; attempt < 5; attempt++) {
      Exchange answer = doors.answering().send(Call.get(path), true).join();
      if (answer.status() == 200) {
        return Optional.of(answer);
      }
      recorder.record(season.name(), answer);
      Time.sleep(Duration.ofMillis(200));
    }
    return Optional.empty();
  }
}
