package dev.holdfast.bench.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the hot show cost its owner's threads and its replicas' logs. It is added up second by
 * second, because the show changes owners, and a later date of the sale lives on other nodes.
 */
public final class ShowCost {
  private final Map<String, Double> busiestSecondsByName = new TreeMap<>();
  private final Map<String, Double> secondsByKind = new TreeMap<>();
  private double logBytes;

  private ShowCost() {}

  /** Takes one usage for each second. */
  public static ShowCost over(List<Usage> seconds) {
    var cost = new ShowCost();
    for (var second : seconds) {
      second
          .placement()
          .ifPresent(placement -> {
            cost.addOwner(second.threadsOf(placement.owner()));
            cost.addLogs(second.logBytes(), placement.replicas());
          });
    }
    return cost;
  }

  /**
   * The time of whichever of the owner's threads was the busiest in each second, so that work does
   * not seem smaller for moving from thread to thread. NaN unless the owner is on this machine.
   */
  public double busiestThreadSeconds() {
    return busiestSecondsByName.values().stream().reduce(Double::sum).orElse(Double.NaN);
  }

  /** The name of the thread that has the largest part in {@link #busiestThreadSeconds}. */
  public Optional<String> busiestThread() {
    return busiestSecondsByName.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** The time of all the owner's threads, with those of a pool added up. */
  public Map<String, Double> secondsByKindOfThread() {
    return secondsByKind;
  }

  /**
   * What a node that holds the show wrote to its log, less what a node that does not hold it wrote,
   * each on average. The other objects are spread evenly, so they cancel out.
   */
  public double logBytes() {
    return logBytes == 0 ? Double.NaN : logBytes;
  }

  private void addOwner(List<ThreadTimes.Time> threads) {
    threads.forEach(thread -> secondsByKind.merge(thread.kind(), thread.seconds(), Double::sum));
    threads.stream()
        .max(Comparator.comparingDouble(ThreadTimes.Time::seconds))
        .ifPresent(
            thread -> busiestSecondsByName.merge(thread.name(), thread.seconds(), Double::sum));
  }

  private void addLogs(Map<String, Double> bytesByNode, List<String> replicas) {
    double background = mean(bytesByNode, node -> !replicas.contains(node)).orElse(0);
    mean(bytesByNode, replicas::contains).ifPresent(bytes -> logBytes += bytes - background);
  }

  private static OptionalDouble mean(Map<String, Double> byNode, Predicate<String> chosen) {
    return byNode.entrySet().stream()
        .filter(node -> chosen.test(node.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .average();
  }
}
