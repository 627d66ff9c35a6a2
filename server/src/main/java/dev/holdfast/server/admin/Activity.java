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
    static Load of(Collection<Pulse> pulses) {
      Waits waits = pulses.stream().map(Pulse::gateWaits).reduce(Waits.NONE, Waits::plus);
      return new Load(
          pulses.stream().mapToLong(Pulse::turns).sum(),
          pulses.stream().mapToLong(Pulse::refused).sum(),
          pulses.stream().mapToLong(Pulse::objects).sum(),
          pulses.stream().mapToLong(Pulse::pendingCalls).sum(),
          waits.millisUnder(0.5),
          waits.millisUnder(0.99));
    }
  }

  /** One of the busiest objects. */
  public record Hot(String object, String owner, long turnsPerSecond) {}

  static Activity of(Canvass.Heard<Pulse> heard) {
    var nodes = new TreeMap<String, Load>();
    var hot = new ArrayList<Hot>();
    heard
        .answers()
        .forEach((node, pulse) -> {
          nodes.put(node.name(), Load.of(List.of(pulse)));
          pulse.hottest().forEach(it -> hot.add(new Hot(it.object(), node.name(), it.turns())));
        });
    hot.sort(Comparator.comparingLong(Hot::turnsPerSecond).reversed());
    return new Activity(
        Load.of(heard.answers().values()),
        nodes,
        hot.stream().limit(PulseTaker.HOTTEST).toList(),
        heard.silent());
  }
}
