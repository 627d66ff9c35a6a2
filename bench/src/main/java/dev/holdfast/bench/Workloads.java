package dev.holdfast.bench;

import dev.holdfast.bench.plan.Plan;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The workloads beside the {@link Sale}. Figures are compared across versions, so their defaults
 * must not change.
 */
final class Workloads {
  /** Puts a workload's own flags above the common ones in its help. */
  static final int FIRST = -2;

  private static final String DURATION = "How long the measured part lasts.";
  private static final String WARMUP = "Load before that, checked but not measured.";
  private static final String WATCHERS = "WebSocket watchers of the hot show.";
  private static final String ZIPF = "The exponent of the shows' popularity; 0 is even.";

  private Workloads() {}

  @Command(
      name = "onsale",
      description =
          "One hot show whose holds are all granted, charged and watched, among other shows.")
  static final class Onsale extends Workload {
    @Option(
        order = FIRST,
        names = "--rate",
        paramLabel = "N",
        description = "Holds a second on the hot show.")
    int rate = 20_000;

    @Option(
        order = FIRST,
        names = "--seats",
        paramLabel = "N",
        description = "The hot show's seats.")
    int seats = Plan.SEATS_MAX;

    @Option(order = FIRST, names = "--watchers", paramLabel = "N", description = WATCHERS)
    int watchers = 50_000;

    @Option(
        order = FIRST,
        names = "--other-shows",
        paramLabel = "N",
        description = "Shows in the background.")
    int otherShows = 1000;

    @Option(
        order = FIRST,
        names = "--other-rate",
        paramLabel = "N",
        description = "Holds a second on those, by Zipf's law.")
    int otherRate = 2000;

    @Option(
        order = FIRST,
        names = "--duration",
        paramLabel = "TIME",
        defaultValue = "60s",
        description = DURATION)
    Duration duration;

    @Option(
        order = FIRST,
        names = "--warmup",
        paramLabel = "TIME",
        defaultValue = "10s",
        description = WARMUP)
    Duration warmup;

    @Override
    Plan plan(int nodes) {
      var hot = new Plan.Hot(rate, seats, false, watchers);
      return plan(
          warmup, duration, hot, new Plan.Others(otherShows, otherRate, 1, 0), Plan.Backend.FULL);
    }
  }

  @Command(
      name = "rush",
      description =
          "A stadium goes from idle to full rate at once, and buyers fight over its best seats.")
  static final class Rush extends Workload {
    @Option(order = FIRST, names = "--rate", paramLabel = "N", description = "Requests a second.")
    int rate = 20_000;

    @Option(order = FIRST, names = "--seats", paramLabel = "N", description = "The show's seats.")
    int seats = 60_000;

    @Option(order = FIRST, names = "--watchers", paramLabel = "N", description = WATCHERS)
    int watchers;

    @Option(
        order = FIRST,
        names = "--duration",
        paramLabel = "TIME",
        defaultValue = "30s",
        description = "How long it lasts, all of it measured.")
    Duration duration;

    @Override
    Plan plan(int nodes) {
      return plan(
          Duration.ZERO,
          duration,
          new Plan.Hot(rate, seats, true, watchers),
          Plan.Others.NONE,
          Plan.Backend.FULL);
    }
  }

  @Command(
      name = "fleet",
      description = "Many shows with Zipf traffic, in proportion to the cluster's size.")
  static final class Fleet extends Workload {
    /** The hold itself, and the provider's answer. */
    private static final int WRITES_PER_HOLD = 2;

    @Option(
        order = FIRST,
        names = "--objects-per-node",
        paramLabel = "N",
        description = "Shows for each node.")
    int objectsPerNode = 6700;

    @Option(
        order = FIRST,
        names = "--writes-per-node",
        paramLabel = "N",
        description =
            "Writes a second for each node. A hold, its payment and its ticket are one each.")
    int writesPerNode = 1333;

    @Option(
        order = FIRST,
        names = "--with-account",
        paramLabel = "SHARE",
        description = "Holds that name an account, and so send it a ticket once they are paid.")
    double withAccount = 0.5;

    @Option(order = FIRST, names = "--zipf", paramLabel = "S", description = ZIPF)
    double zipf = 1;

    @Option(
        order = FIRST,
        names = "--object-kb",
        paramLabel = "N",
        description = "Fill the shows first, unevenly, to this many KB of listing on average.")
    int objectKb;

    @Option(
        order = FIRST,
        names = "--hot-rate",
        paramLabel = "N",
        description = "Add a hot show with this many holds a second, reported apart.")
    int hotRate;

    @Option(order = FIRST, names = "--watchers", paramLabel = "N", description = WATCHERS)
    int watchers;

    @Option(
        order = FIRST,
        names = "--duration",
        paramLabel = "TIME",
        defaultValue = "60s",
        description = DURATION)
    Duration duration;

    @Option(
        order = FIRST,
        names = "--warmup",
        paramLabel = "TIME",
        defaultValue = "10s",
        description = WARMUP)
    Duration warmup;

    @Override
    Plan plan(int nodes) {
      var others =
          new Plan.Others(
              nodes * objectsPerNode,
              (int) Math.ceil(nodes * writesPerNode / (WRITES_PER_HOLD + withAccount)),
              zipf,
              objectKb,
              withAccount);
      return plan(
          warmup,
          duration,
          new Plan.Hot(hotRate, Plan.SEATS_MAX, false, watchers),
          others,
          Plan.Backend.FULL);
    }
  }

  @Command(
      name = "holds",
      description =
          "Holds and nothing else, with payments off: the work that other systems can be compared"
              + " on.")
  static final class Holds extends Workload {
    @Option(
        order = FIRST,
        names = "--rate",
        paramLabel = "N",
        description = "Holds a second, over all shows.")
    int rate = 20_000;

    @Option(
        order = FIRST,
        names = "--shows",
        paramLabel = "N",
        description = "One hot show, or more that share the rate by Zipf's law.")
    int shows = 1;

    @Option(order = FIRST, names = "--zipf", paramLabel = "S", description = ZIPF)
    double zipf = 1;

    /**
     * Lets the load run against another system. It is off because such a server cannot be audited
     * as Larkfield is. Turn it on only for such a comparison. There is no gain to measure, and
     * journal/benchmark-design.md, the entry on the benchmark, does not discuss it.
     */
    @Option(
        order = FIRST,
        names = "--peer",
        description =
            "The server only makes shows and holds seats, so check the answers against each other.")
    boolean peer;

    @Option(
        order = FIRST,
        names = "--duration",
        paramLabel = "TIME",
        defaultValue = "10s",
        description = DURATION)
    Duration duration;

    @Option(
        order = FIRST,
        names = "--warmup",
        paramLabel = "TIME",
        defaultValue = "8s",
        description = WARMUP)
    Duration warmup;

    @Override
    int defaultNodes() {
      return 3;
    }

    @Override
    Plan plan(int nodes) {
      require(!peer || !target.isOwn(), "--peer needs --url");
      var backend = peer ? Plan.Backend.PEER : Plan.Backend.NO_PAYMENTS;
      return shows == 1
          ? plan(
              warmup,
              duration,
              new Plan.Hot(rate, Plan.SEATS_MAX, false, 0),
              Plan.Others.NONE,
              backend)
          : plan(warmup, duration, Plan.Hot.NONE, new Plan.Others(shows, rate, zipf, 0), backend);
    }
  }
}
