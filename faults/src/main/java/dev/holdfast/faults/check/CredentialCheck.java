package dev.holdfast.faults.check;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Consultation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Leak;
import dev.holdfast.faults.history.Event.NewToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares the token of each call to the oracle with what the nodes' file held. */
final class CredentialCheck {
  /** A node reads the file every second. The rest is for a machine that is short of CPU. */
  private static final long GRACE = 5 * Time.SECOND;

  private final List<Fault> pauses;
  private final Findings findings;
  private final Map<String, NewToken> byHeader = new HashMap<>();
  private final NavigableMap<Long, NewToken> byTime = new TreeMap<>();
  private final Map<String, Long> firstAsked = new HashMap<>();

  CredentialCheck(List<Fault> faults, Findings findings) {
    pauses = faults.stream().filter(it -> it.kind().endsWith("pause")).toList();
    this.findings = findings;
  }

  void judge(List<Event> record) {
    for (Event event : record) {
      switch (event) {
        case NewToken it -> {
          byHeader.put("Bearer " + it.token(), it);
          byTime.put(it.start(), it);
        }
        case Exchange it -> firstAsked.merge(it.key(), it.start(), Math::min);
        case Leak it -> findings.add(Promise.CREDENTIALS, "a token is in " + it.place(), it);
        default -> {}
      }
    }
    for (Event event : record) {
      if (event instanceof Consultation call) {
        judge(call);
      }
    }
  }

  /**
   * The age of a token is counted until its question was asked, so an attempt's slow journey cannot
   * add to it. A node that has just woken may not have read the file yet.
   */
  private void judge(Consultation call) {
    NewToken token = byHeader.get(call.authorization());
    if (token == null) {
      findings.add(Promise.CREDENTIALS, "a call has no token that the file ever held", call);
      return;
    }
    Map.Entry<Long, NewToken> next = byTime.higherEntry(token.start());
    long readBy = firstAsked.getOrDefault(call.question(), 0L) - GRACE;
    if (next != null
        && next.getValue().end() < readBy
        && pauses.stream().noneMatch(it -> it.overlaps(readBy, call.start()))) {
      findings.add(
          Promise.CREDENTIALS, "a call has a token that was long replaced", call, next.getValue());
    }
  }
}
