package dev.holdfast.server.admin;

import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimeStats;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Metrics;
import dev.holdfast.server.metrics.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Measures this node when it is asked to, and costs nothing otherwise. For the loop only. */
final class VitalsMeter {
  static final int HOTTEST = 10;
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final int OBJECTS_WATCHED = 1024;
  private static final int ASKERS_MAX = 256;

  private final Loop loop;
  private final Node node;
  private final Metrics metrics;
  private final List<Consumer<Vitals>> askers = new ArrayList<>();

  VitalsMeter(Loop loop, Node node, Metrics metrics) {
    this.loop = loop;
    this.node = node;
    this.metrics = metrics;
  }

  /** Those who ask during a measurement share it. */
  void take(Consumer<Vitals> done) {
    if (askers.isEmpty()) {
      loop.after(WINDOW_NANOS, new Window()::end);
    }
    if (askers.size() < ASKERS_MAX) {
      askers.add(done);
    }
  }

  private long turns() {
    return metrics.total(Count.WRITE_TURNS, Count.READ_TURNS);
  }

  private long refused() {
    return metrics.total(Count.OVERLOADED_REQUESTS, Count.UNAVAILABLE_REQUESTS);
  }

  private final class Window {
    private final long beganAtNanos = System.nanoTime();
    private final long turnsBefore = turns();
    private final long refusedBefore = refused();
    private final Waits waitsBefore = metrics.gateWaits();
    private final Supplier<Map<ObjectAddress, Long>> events =
        node.shards().activations().watchLatest(OBJECTS_WATCHED);

    void end() {
      double perSecond = 1e9 / (System.nanoTime() - beganAtNanos);
      List<Vitals.Heat> hottest =
          events.get().entrySet().stream()
              .filter(it -> it.getValue() > 0)
              .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
              .limit(HOTTEST)
              .map(it ->
                  new Vitals.Heat(it.getKey().toString(), Math.round(it.getValue() * perSecond)))
              .toList();
      RuntimeStats stats = node.stats();
      var reading =
          new Vitals(
              Math.round((turns() - turnsBefore) * perSecond),
              Math.round((refused() - refusedBefore) * perSecond),
              stats.objects(),
              stats.pendingCalls(),
              metrics.gateWaits().minus(waitsBefore),
              hottest);
      askers.forEach(asker -> asker.accept(reading));
      askers.clear();
    }
  }
}
