package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** How an event comes about: the benchmark does it, or watches somebody else do it. */
sealed interface Cause permits Culprit, Witness {
  /** Returns as the event begins. */
  Begun begin(Event event) throws IOException, InterruptedException;

  /**
   * An event that is under way.
   *
   * @param ago the most that can have passed since it began
   */
  record Begun(String nodes, List<Node> victims, Duration ago, Rest rest) {
    Begun(List<Node> victims, Duration ago, Rest rest) {
      this(describe(victims), victims, ago, rest);
    }
  }

  /** The remainder of an event, until every node that is to come back is ready. */
  interface Rest {
    void await() throws IOException, InterruptedException;
  }

  private static String describe(List<Node> nodes) {
    return nodes.stream()
        .map(node -> node.name() + " " + node.http().getRawAuthority())
        .collect(Collectors.joining(", "));
  }
}
