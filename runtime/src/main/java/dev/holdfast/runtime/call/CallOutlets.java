package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.queue.Outlet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A5: a node's outlet for each kind of call. Any thread may use it. */
final class CallOutlets {
  /** An application may name its kinds after its objects. Any beyond these share an outlet. */
  private static final int KINDS_PER_DESTINATION_MAX = 64;

  private final Set<String> declared;
  private final Set<String> retired;
  private final long outletBytes;
  private final AtomicLong freeBytes;
  private final Map<Kind, Outlet> ofKinds = new ConcurrentHashMap<>();
  private final Map<String, Integer> kindCounts = new HashMap<>();
  private final Map<String, Outlet> shared = new TreeMap<>();

  private record Kind(String type, String lane) {}

  CallOutlets(Set<String> declared, Set<String> retired, Limits limits) {
    this.declared = declared;
    this.retired = retired;
    outletBytes = limits.windowBytes();
    freeBytes = new AtomicLong(limits.nodeWindowBytes());
  }

  Outlet of(String type, String lane) {
    var kind = new Kind(type, lane);
    Outlet outlet = ofKinds.get(kind);
    return outlet != null ? outlet : open(kind);
  }

  /** Returns one for each destination that calls are stored for, and that this jar lacks. */
  synchronized Stream<Outlet> unknown() {
    return List.copyOf(shared.values()).stream().filter(it -> it.status() == Outlet.Status.UNKNOWN);
  }

  synchronized void checkAtRest() {
    ofKinds.values().forEach(Outlet::checkAtRest);
    shared.values().forEach(Outlet::checkAtRest);
  }

  private synchronized Outlet open(Kind kind) {
    String destination = LaneName.parse(kind.lane).destination();
    if (!ofKinds.containsKey(kind)
        && declared.contains(destination)
        && kindCounts.getOrDefault(destination, 0) < KINDS_PER_DESTINATION_MAX) {
      kindCounts.merge(destination, 1, Integer::sum);
      ofKinds.put(kind, newOutlet(destination));
    }
    Outlet own = ofKinds.get(kind);
    return own != null ? own : shared.computeIfAbsent(destination, this::newOutlet);
  }

  private Outlet newOutlet(String destination) {
    return new Outlet(destination, statusOf(destination), outletBytes, freeBytes);
  }

  private Outlet.Status statusOf(String destination) {
    if (declared.contains(destination)) {
      return Outlet.Status.OPEN;
    }
    return retired.contains(destination) ? Outlet.Status.RETIRED : Outlet.Status.UNKNOWN;
  }
}
