package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.check.Findings;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Update;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * All that the record says of one notebook, sorted by kind. Each list is in the order recorded.
 *
 * @param changes by token
 */
record Dossier(
    String notebook,
    Findings findings,
    Map<String, Attempts> changes,
    List<Invocation> reads,
    List<Entry> entries,
    List<Payment> calls,
    List<Update> updates,
    List<Hangup> hangups) {

  Dossier(String notebook, Findings findings) {
    this(
        notebook,
        findings,
        new LinkedHashMap<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  void report(Promise promise, String explanation, Event... evidence) {
    findings.add(promise, notebook + ": " + explanation, evidence);
  }
}
