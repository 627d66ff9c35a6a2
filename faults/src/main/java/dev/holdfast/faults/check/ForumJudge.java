package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Consultation;
import dev.holdfast.faults.history.Event.Conversation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.forum.ForumAudit;
import dev.holdfast.forum.Line;
import dev.holdfast.forum.Words;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Puts the record of one run of Forums before each forum's {@link ForumAudit}. */
record ForumJudge(Findings findings) {
  void judge(List<Event> record) {
    var logs = new TreeMap<String, SortedMap<Long, Line>>();
    var lastPages = new HashMap<String, Exchange>();
    for (Event event : record) {
      if (event instanceof Exchange page && page.audit() && page.status() == 200) {
        SortedMap<Long, Line> log = logs.computeIfAbsent(segment(page, 2), _ -> new TreeMap<>());
        findings.reading(
            page, () -> Line.parseAll(page.response()).forEach(it -> log.put(it.number(), it)));
        lastPages.put(segment(page, 2), page);
      }
    }
    var audits = new HashMap<String, ForumAudit>();
    logs.forEach((forum, log) -> audits.put(forum, new ForumAudit(List.copyOf(log.values()))));
    audits.forEach((forum, audit) ->
        report(Promise.SOCKETS, audit.faultInLog(), Objects.requireNonNull(lastPages.get(forum))));
    Function<String, ForumAudit> auditOf =
        forum -> audits.getOrDefault(forum, new ForumAudit(List.of()));
    record.forEach(event -> findings.reading(event, () -> judge(event, auditOf)));
  }

  private void judge(Event event, Function<String, ForumAudit> auditOf) {
    switch (event) {
      case Conversation it ->
          report(
              Promise.SOCKETS,
              auditOf
                  .apply(it.forum())
                  .faultInSocket(
                      it.name(), it.said(), Line.parseAll(it.heard()), it.lastedThrough()),
              it);
      case Exchange it when Answer.isDefinite(it.status()) && it.status() != 200 ->
          findings.add(Promise.CONTRACT, "a forum answers only 200", it);
      case Exchange it when it.status() == 200 && segment(it, 3).equals("questions") -> {
        report(
            Promise.WAITING_REPLIES,
            auditOf.apply(segment(it, 2)).faultInAnswer(it.key(), it.response()),
            it);
        report(
            Promise.WAITING_REPLIES, ForumAudit.faultInContentType(it.key(), it.contentType()), it);
      }
      case Consultation it -> {
        report(
            Promise.CALLS, ForumAudit.faultInCall(it.question(), it.contentType(), it.body()), it);
        if (it.status() / 100 != 4 && !Words.isDeclined(it.question())) {
          report(
              Promise.WAITING_REPLIES, auditOf.apply(it.forum()).faultInEffect(it.question()), it);
        }
      }
      default -> {}
    }
  }

  private void report(Promise promise, Optional<String> fault, Event evidence) {
    fault.ifPresent(it -> findings.add(promise, it, evidence));
  }

  private static String segment(Exchange exchange, int index) {
    return exchange.path().split("/", -1)[index];
  }
}
