package dev.holdfast.faults.report;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Violation;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Consultation;
import dev.holdfast.faults.history.Event.Conversation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Leak;
import dev.holdfast.faults.history.Event.Misconduct;
import dev.holdfast.faults.history.Event.NewEpoch;
import dev.holdfast.faults.history.Event.NewToken;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.Event.RollingBack;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.history.Event.Update;
import dev.holdfast.faults.history.Event.Upgraded;
import dev.holdfast.faults.http.MapMessage;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;

/** Puts a violation into a few lines: what is wrong, the evidence, and the faults around it. */
final class Explainer {
  private static final DateTimeFormatter TIME_OF_DAY =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS").withZone(ZoneId.systemDefault());
  private static final long NEARBY = 5 * Time.SECOND;
  private static final int TEXT_MAX = 200;

  private Explainer() {}

  static String explain(Violation violation, List<Fault> faults) {
    var text = new StringBuilder();
    text.append("%s: %s%n".formatted(violation.promise(), violation.explanation()));
    violation.evidence().forEach(event -> text.append("    %s%n".formatted(describe(event))));
    faults.stream()
        .filter(fault -> fault.overlaps(violation.time() - NEARBY, violation.time() + Time.SECOND))
        .forEach(fault -> text.append("      near %s%n".formatted(describe(fault))));
    return text.toString();
  }

  static String describe(Event event) {
    return timeOfDay(event.start())
        + switch (event) {
          case Exchange it ->
              " %s %s %s%s to %s; at %s: %d %s"
                  .formatted(
                      it.method(),
                      it.path(),
                      it.request(),
                      it.key().isEmpty()
                          ? ""
                          : " (key " + it.key() + ", attempt " + it.attempt() + ")",
                      it.node(),
                      timeOfDay(it.end()),
                      it.status(),
                      shorten(it.response()));
          case Payment it ->
              " the provider got %s %s (key %s), and said %d %s"
                  .formatted(it.path(), it.request(), it.key(), it.status(), it.response());
          case Push it ->
              " watcher %d connected to %s; at %s it got %s"
                  .formatted(it.watcher(), it.node(), timeOfDay(it.end()), describe(it.message()));
          case Hangup it ->
              " to %s watcher %d was on %s".formatted(timeOfDay(it.end()), it.watcher(), it.node());
          case Invocation it ->
              " %s: %s %s %s%s; at %s: %s %s"
                  .formatted(
                      it.client(),
                      it.operation(),
                      it.notebook(),
                      shorten(it.request()),
                      it.key().isEmpty() ? "" : " (key " + it.key() + ")",
                      timeOfDay(it.end()),
                      it.outcome(),
                      shorten(it.response()));
          case Update it ->
              " watcher %d began with %s; at %s it got %s"
                  .formatted(it.watcher(), it.client(), timeOfDay(it.end()), shorten(it.message()));
          case Conversation it ->
              " to %s %s had a socket to %s through %s"
                  .formatted(timeOfDay(it.end()), it.name(), it.forum(), it.node());
          case Consultation it ->
              " the oracle got %s of %s with \"%s\", and said %d"
                  .formatted(it.question(), it.forum(), it.authorization(), it.status());
          case NewToken it ->
              " to %s the token became %s".formatted(timeOfDay(it.end()), it.token());
          case Leak it -> " the check searched " + it.place();
          case RollingBack _ -> " a rollback began";
          case Upgraded _ -> " the last node was upgraded";
          case Fault it ->
              " to %s %s of %s (%s)"
                  .formatted(timeOfDay(it.end()), it.kind(), it.victims(), it.episode());
          case Silence it ->
              " to %s %s was not heard by %s"
                  .formatted(timeOfDay(it.end()), it.node(), it.towards());
          case NewEpoch it ->
              " to %s %s entered epoch %d".formatted(timeOfDay(it.end()), it.show(), it.epoch());
          case Shut it -> " to %s %s had to be silent".formatted(timeOfDay(it.end()), it.show());
          case Recovery it -> " to %s the check waited".formatted(timeOfDay(it.end()));
          case Misconduct it -> " the check noticed it of " + it.process();
        };
  }

  private static String describe(byte[] message) {
    try {
      MapMessage map = MapMessage.decode(message);
      return shorten(
          (map.isWhole() ? "the whole map" : "the changes after " + map.from())
              + " at version "
              + map.version()
              + ": "
              + map.states());
    } catch (IllegalArgumentException garbled) {
      return shorten(HexFormat.of().formatHex(message));
    }
  }

  /** Uses the local time of day, as the processes' own logs do. */
  static String timeOfDay(long micros) {
    return TIME_OF_DAY.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  private static String shorten(String text) {
    return text.length() <= TEXT_MAX ? text : text.substring(0, TEXT_MAX) + "...";
  }
}
