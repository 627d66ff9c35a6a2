package dev.holdfast.runtime.admission;

import dev.holdfast.replication.cluster.NodeId;
import java.util.HashMap;
import java.util.Map;

/** How many requests each entry node says that it has for a crowded object. For the loop only. */
final class Demand {
  private final Map<NodeId, Report> byNode = new HashMap<>();
  private long total;

  private static final class Report {
    int requests;
    long atNanos;
  }

  void set(NodeId node, int requests, long nowNanos) {
    Report report = byNode.computeIfAbsent(node, _ -> new Report());
    total += requests - report.requests;
    report.requests = requests;
    report.atNanos = nowNanos;
  }

  long total() {
    return total;
  }

  /** A node that has yet to say gets an equal part. */
  double partOf(NodeId node) {
    Report report = byNode.get(node);
    return report == null ? 1.0 / (byNode.size() + 1) : (double) report.requests / total;
  }

  /** Forgets the nodes that have said nothing since then, and may be gone. */
  void forgetBefore(long thenNanos) {
    for (var reports = byNode.values().iterator(); reports.hasNext(); ) {
      Report report = reports.next();
      if (report.atNanos - thenNanos < 0) {
        total -= report.requests;
        reports.remove();
      }
    }
  }
}
