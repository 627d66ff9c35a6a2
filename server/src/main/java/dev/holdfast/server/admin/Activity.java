package dev.holdfast.server.admin;

import dev.holdfast.server.metrics.Waits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The answer to {@code GET /activity}: what the cluster did in half a second.
 *
 * @param total of all the nodes that answered
 * @param silent the nodes that did not
 */
public record Activity(
    Load total, Map<String, Load> nodes, List<Hot> hottest, List<String> silent) {
  /**
   * The work of a node, or of all.
   *
   * @param refusedPerSecond requests answered 429 or 503
   * @param gateWaitP50Millis like the next, the upper bound of a histogram's bucket
   */
  public record Load(
      long turnsPerSecond,
      long refusedPerSecond,
      long objects,
      long pendingCalls,
      double gateWaitP50Millis,
      double gateWaitP99Millis) {
    static Load of(Collection<Vitals> vitals) {
      Waits waits = vitals.stream().map(Vitals::gateWaits).reduce(Waits.NONE, Waits::plus);
      return new Load(
          vitals.stream().mapToLong(Vitals::turns).sum(),
          vitals.stream().mapToLong(Vitals::refused).sum(),
          vitals.stream().mapToLong(Vitals::objects).sum(),
          vitals.stream().mapToLong(Vitals::pendingCalls).sum(),
          waits.millisUnder(0.5),
          waits.millisUnder(0.99));
    }
  }

  /** One of the busiest objects. */
  public record Hot(String object, String owner, long turnsPerSecond) {}

  static Activity of(Canvass.Heard<Vitals> heard) {
    var nodes = new TreeMap<String, Load>();
    var hot = new ArrayList<Hot>();
    heard
        .answers()
        .forEach((node, reading) -> {
          nodes.put(node.name(), Load.of(List.of(reading)));
          reading.hottest().forEach(it -> hot.add(new Hot(it.object(), node.name(), it.turns())));
        });
    hot.sort(Comparator.comparingLong(Hot::turnsPerSecond).reversed());
    return new Activity(
        Load.of(heard.answers().values()),
        nodes,
        hot.stream().limit(VitalsMeter.HOTTEST).toList(),
        heard.silent());
  }
}
