package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.queue.SendBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A5: a node's send budget for each kind of call. Any thread may use it. */
final class CallSendBudgets {
  /** An application may name its kinds after its objects. Any beyond these share a send budget. */
  private static final int KINDS_PER_DESTINATION_MAX = 64;

  private final Set<String> declared;
  private final Set<String> retired;
  private final long sendBudgetBytes;
  private final AtomicLong freeBytes;
  private final Map<String, Map<String, SendBudget>> ofTypes = new ConcurrentHashMap<>();
  private final Map<String, Integer> kindCounts = new HashMap<>();
  private final Map<String, SendBudget> shared = new TreeMap<>();

  CallSendBudgets(Set<String> declared, Set<String> retired, Limits limits) {
    this.declared = declared;
    this.retired = retired;
    sendBudgetBytes = limits.windowBytes();
    freeBytes = new AtomicLong(limits.nodeWindowBytes());
  }

  SendBudget of(String type, String lane) {
    SendBudget sendBudget = ofType(type).get(lane);
    return sendBudget != null ? sendBudget : open(type, lane);
  }

  /** Returns those of a type's kinds that have been used and have their own, by their lanes. */
  Map<String, SendBudget> ofType(String type) {
    return ofTypes.getOrDefault(type, Map.of());
  }

  /** Returns one for each destination that calls are stored for, and that this jar lacks. */
  synchronized Stream<SendBudget> unknown() {
    return List.copyOf(shared.values()).stream()
        .filter(it -> it.status() == SendBudget.Status.UNKNOWN);
  }

  synchronized void checkAtRest() {
    ofTypes.values().forEach(kinds -> kinds.values().forEach(SendBudget::checkAtRest));
    shared.values().forEach(SendBudget::checkAtRest);
  }

  private synchronized SendBudget open(String type, String lane) {
    String destination = LaneName.parse(lane).destination();
    if (!ofType(type).containsKey(lane)
        && declared.contains(destination)
        && kindCounts.getOrDefault(destination, 0) < KINDS_PER_DESTINATION_MAX) {
      kindCounts.merge(destination, 1, Integer::sum);
      ofTypes
          .computeIfAbsent(type, _ -> new ConcurrentHashMap<>())
          .put(lane, newSendBudget(destination));
    }
    SendBudget own = ofType(type).get(lane);
    return own != null ? own : shared.computeIfAbsent(destination, this::newSendBudget);
  }

  private SendBudget newSendBudget(String destination) {
    return new SendBudget(destination, statusOf(destination), sendBudgetBytes, freeBytes);
  }

  private SendBudget.Status statusOf(String destination) {
    if (declared.contains(destination)) {
      return SendBudget.Status.OPEN;
    }
    return retired.contains(destination) ? SendBudget.Status.RETIRED : SendBudget.Status.UNKNOWN;
  }
}
