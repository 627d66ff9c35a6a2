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
import org.jspecify.annotations.Nullable;

/** A5: a node's send budget for each kind of call. Any thread may use it. */
final class CallSendBudgets {
  /** An application may name its kinds after its objects. Any beyond these share a send budget. */
  private static final int KINDS_PER_DESTINATION_MAX = 64;

  private final Set<String> declared;
  private final Set<String> retired;
  private final long sendBudgetBytes;
  private final AtomicLong freeBytes;
  private final Map<Kind, SendBudget> ofKinds = new ConcurrentHashMap<>();
  private final Map<String, Integer> kindCounts = new HashMap<>();
  private final Map<String, SendBudget> shared = new TreeMap<>();

  private record Kind(String type, String lane) {}

  CallSendBudgets(Set<String> declared, Set<String> retired, Limits limits) {
    this.declared = declared;
    this.retired = retired;
    sendBudgetBytes = limits.windowBytes();
    freeBytes = new AtomicLong(limits.nodeWindowBytes());
  }

  SendBudget of(String type, String lane) {
    var kind = new Kind(type, lane);
    SendBudget sendBudget = ofKinds.get(kind);
    return sendBudget != null ? sendBudget : open(kind);
  }

  /** Returns null unless the kind has been used, and has one of its own. */
  @Nullable SendBudget find(String type, String lane) {
    return ofKinds.get(new Kind(type, lane));
  }

  /** Returns one for each destination that calls are stored for, and that this jar lacks. */
  synchronized Stream<SendBudget> unknown() {
    return List.copyOf(shared.values()).stream()
        .filter(it -> it.status() == SendBudget.Status.UNKNOWN);
  }

  synchronized void checkAtRest() {
    ofKinds.values().forEach(SendBudget::checkAtRest);
    shared.values().forEach(SendBudget::checkAtRest);
  }

  private synchronized SendBudget open(Kind kind) {
    String destination = LaneName.parse(kind.lane).destination();
    if (!ofKinds.containsKey(kind)
        && declared.contains(destination)
        && kindCounts.getOrDefault(destination, 0) < KINDS_PER_DESTINATION_MAX) {
      kindCounts.merge(destination, 1, Integer::sum);
      ofKinds.put(kind, newSendBudget(destination));
    }
    SendBudget own = ofKinds.get(kind);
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
