package dev.holdfast.bench;

import dev.holdfast.bench.load.ClientSettings;
import dev.holdfast.bench.plan.Traffic;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for how the load is sent, which every workload has. */
final class RunOptions {
  /** What a buyer does with a 429. */
  enum Refusals {
    RETRY,
    COUNT
  }

  /** Where a buyer sends a request. */
  enum Route {
    ANY,
    SPARE,
    OWNER,
    MIXED
  }

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For result.json and chart.svg. Default: a new folder in bench-results.")
  @Nullable Path out;

  @Option(
      names = "--names",
      paramLabel = "PREFIX",
      description = "Begins the name of each show and account. It must be new to the cluster.")
  @Nullable String names;

  @Option(
      names = "--refusals",
      paramLabel = "retry|count",
      description =
          "Whether a 429 is tried again within the wait, or counted and timed as an answer.")
  Refusals refusals = Refusals.RETRY;

  @Option(
      names = "--route",
      paramLabel = "any|spare|owner|mixed",
      description =
          "To any node, as a balancer would; to any that /health/spare allows; or by the map, as"
              + " Holdfast's client does. Mixed is any for the hot show, and owner for the others.")
  Route route = Route.ANY;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "2s",
      description = "An attempt with no answer is then repeated, on any node.")
  Duration timeout;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "A request with no answer is then given up, which fails the run.")
  Duration patience;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "For each worker, for hot and other shows each; 0 goes by the rate.")
  int connections;

  @Option(
      names = "--provider",
      paramLabel = "HOST:PORT",
      description =
          "Where the provider listens; worker I adds I to the port. Default: loopback, at the base"
              + " port.")
  @Nullable InetSocketAddress provider;

  @Option(
      names = "--provider-delay",
      paramLabel = "TIME",
      defaultValue = "200ms",
      description = "How long the provider takes to answer, at the median.")
  Duration providerDelay;

  @Option(
      names = "--other-provider",
      paramLabel = "URL",
      description = "Gets the calls about shows that are not this run's, such as a check's.")
  @Nullable URI otherProvider;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The provider and a cluster of its own use ports from here upward.")
  int basePort = 16_000;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many workers share the load. Start each with the same flags.")
  int workers = 1;

  @Option(
      names = "--worker",
      paramLabel = "I",
      description = "This worker's index, from 0. Worker 0 writes the results.")
  int worker;

  @Option(
      names = "--first",
      paramLabel = "HOST:PORT",
      description = "Where worker 0 listens for the others' reports.")
  @Nullable InetSocketAddress first;

  @Option(
      names = "--parts",
      paramLabel = "buyers|provider|watchers",
      split = ",",
      description = "Start only these of this worker's processes. Other machines start the rest.")
  List<Role> parts = List.of(Role.values());

  /**
   * Among hundreds of nodes, timing every message of every watcher keeps the audit for minutes. It
   * is off because a sample can miss the worst lag. No check depends on it. See
   * journal/the-best-host.md.
   */
  @Option(
      names = "--lag-sample",
      paramLabel = "N",
      description = "Time the watchers' lag on one in so many of their messages.")
  int lagSample = 1;

  /**
   * Shows how the cluster does on a shared host's bad day; it took 49% of the cores' time when
   * measured. It is off because it needs CAP_SYS_NICE, and slows the whole machine. Turn it on to
   * judge a cluster for shared hosts. See journal/the-sale-benchmark.md.
   */
  @Option(
      names = "--busy-host",
      description = "Take a share of every core's time from all but the buyers and the provider.")
  boolean busyHost;

  @Option(
      names = "--busy-host-share",
      paramLabel = "SHARE",
      description = "How much of every core --busy-host takes, between 0 and 1.")
  double busyHostShare = 0.5;

  ClientSettings client(boolean browsers) {
    return new ClientSettings(
        connections,
        timeout.toNanos() / 1000,
        patience.toNanos() / 1000,
        refusals == Refusals.RETRY,
        switch (route) {
          case ANY, SPARE -> List.of();
          case OWNER -> List.of(Traffic.HOT, Traffic.OTHERS, Traffic.OFFICE);
          case MIXED -> List.of(Traffic.OTHERS);
        },
        browsers,
        busyHost);
  }

  InetSocketAddress providerAddress() {
    return provider == null
        ? new InetSocketAddress("127.0.0.1", basePort + worker)
        : new InetSocketAddress(provider.getAddress(), provider.getPort() + worker);
  }

  /** Above the providers' ports, and a round number. */
  int clusterBasePort() {
    return basePort + 10 * Math.ceilDiv(workers, 10);
  }

  InetSocketAddress hubAddress() {
    return first == null ? new InetSocketAddress("127.0.0.1", 0) : first;
  }

  Path outFolder(String workload) {
    var now =
        LocalDateTime.now(ZoneOffset.UTC).format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss"));
    return out == null ? Path.of("bench-results", workload + "-" + now) : out;
  }
}
