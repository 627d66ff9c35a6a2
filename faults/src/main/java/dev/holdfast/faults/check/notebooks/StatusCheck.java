package dev.holdfast.faults.check.notebooks;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Findings;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.history.Operation;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What can be said of one invocation alone: whether it may end in this way, and at this time. */
final class StatusCheck {
  private final List<Shut> shutTimes;
  private final Findings findings;

  StatusCheck(List<Shut> shutTimes, Findings findings) {
    this.shutTimes = shutTimes;
    this.findings = findings;
  }

  void check(Invocation call) {
    if (!isAllowed(call)) {
      findings.add(Promise.CONTRACT, "this request cannot end in this way", call);
    }
    for (Shut shut : shutTimes) {
      if (shut.start() < call.start()
          && call.end() < shut.end()
          && call.outcome().isDefinite()
          && call.status() != 400 // Any node may turn a malformed request away.
          && shut.show().equals(call.notebook())) {
        findings.add(Promise.MAJORITY, "this was answered while " + shut.why(), call, shut);
      }
    }
  }

  private static boolean isAllowed(Invocation call) {
    boolean oddKey = !call.key().chars().allMatch(c -> c < 0x7f);
    JsonNode body = Json.parse(call.request());
    String ending = body.path("ending").asString("");
    // Half a surrogate pair is not text, so it may be turned away. If it is accepted, it must last.
    boolean oddText = body.valueStream().filter(JsonNode::isString).anyMatch(StatusCheck::isCut);
    return switch (call.outcome()) {
      case SUCCEEDED -> ending.isEmpty() || ending.equals("SUCCEED");
      case NOT_RUN -> true;
      case UNKNOWN -> !call.operation().method().equals("GET");
      case THREW -> oddKey || oddText;
      case REFUSED ->
          switch (call.status()) {
            case 400 -> oddKey || oddText;
            case 404 -> call.operation() == Operation.READ || (!body.isEmpty() && ending.isEmpty());
            case Attempts.COMPLAINT -> ending.equals("COMPLAIN");
            case 409 -> call.operation() == Operation.WRITE;
            case 500 -> ending.equals("THROW") || oddText;
            default -> false;
          };
    };
  }

  private static boolean isCut(JsonNode text) {
    return text.stringValue()
        .codePoints()
        .anyMatch(c -> Character.getType(c) == Character.SURROGATE);
  }
}
