package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.expectHolder;

import dev.holdfast.faults.cluster.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds in so many shows that nearly every shard of a small cluster has some. */
final class Stock {
  private static final int SHOWS = 24;

  private final Site site;
  private final Map<String, List<String>> holds = new LinkedHashMap<>();

  Stock(Site site) {
    this.site = site;
    for (int i = 0; i < SHOWS; i++) {
      holds.put(site.newShow(), new ArrayList<>());
    }
    checkAndAdd(site.node(0));
  }

  /** Asserts that every hold so far is there, and that each show takes one more. */
  void checkAndAdd(Node node) {
    holds.forEach((show, held) -> {
      for (int seat = 0; seat < held.size(); seat++) {
        expectHolder(node, show, seat, held.get(seat));
      }
      held.add(site.hold(node, show, "ann", held.size()));
    });
  }
}
