package dev.holdfast.bench;

import dev.holdfast.bench.cluster.Event;
import dev.holdfast.bench.cluster.OwnCluster;
import dev.holdfast.bench.cluster.RunningCluster;
import dev.holdfast.bench.cluster.Target;
import dev.holdfast.bench.wire.Trust;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The flags for what is put under load, which every workload has. */
final class TargetOptions {
  /** How a cluster of the benchmark's own calls the provider. */
  enum Protocol {
    H2C,
    HTTP
  }

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "Load the running cluster of this cluster.json.")
  @Nullable Path clusterFile;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Load the running nodes at these addresses.")
  @Nullable List<URI> urls;

  @Option(
      names = "--admin-url",
      paramLabel = "URL",
      split = ",",
      description = "With --url: the same nodes' admin addresses, for their metrics.")
  @Nullable List<URI> adminUrls;

  @Option(
      names = "--pid",
      paramLabel = "PID",
      split = ",",
      description = "With --url: local processes whose CPU and memory count as the servers'.")
  @Nullable List<Long> pids;

  @Option(
      names = "--tls",
      arity = "0..1",
      fallbackValue = "",
      paramLabel = "DIR",
      description =
          "Turn on all TLS in a cluster of its own. For a running cluster, give every worker a"
              + " folder with its ca.pem and admin.token.")
  @Nullable String tls;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The size of a cluster of its own. Default: 5, or 3 for holds.")
  @Nullable Integer nodes;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Where that cluster gets a fresh folder, removed afterwards. Default: the folder for"
              + " temporary files.")
  @Nullable Path dir;

  @Option(
      names = "--provider-protocol",
      paramLabel = "h2c|http",
      description =
          "How that cluster calls the provider. Default: h2c, but for a sale that fits in the"
              + " provider's connections.")
  @Nullable Protocol protocol;

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description =
          "Start that cluster from another checkout, to compare commits under one generator.")
  @Nullable Path checkout;

  @Option(
      names = "--at",
      paramLabel = "TIME:EVENT[:LENGTH]",
      description =
          "Do this to that cluster, so long after the warm-up: kill-owner, pause-owner,"
              + " kill-follower, pause-follower, wipe-follower, kill-majority, pause-majority,"
              + " lose-node, rolling-restart, add-nodes=N, deploy, rollback, provider-down or"
              + " surge=3x. May be repeated. With a running cluster, you do it after that time, and"
              + " the benchmark watches.")
  @Nullable List<Event> events;

  @Option(
      names = "--outage",
      paramLabel = "TIME",
      defaultValue = "15s",
      description = "How long an event lasts if it names no length.")
  Duration outage;

  /**
   * Keeps faults to their schedule. It is off so that each fault's effect is measured alone. Turn
   * it on to time a fault that strikes during a recovery. There is no gain to measure, and
   * journal/benchmark-design.md, the entry on the benchmark, does not discuss it.
   */
  @Option(
      names = "--overlap",
      description = "Strike a node at its time even if the last event is not over.")
  boolean overlap;

  @Option(
      names = "--shuffle",
      paramLabel = "SEED",
      description = "Keep the events' times, and draw which event comes at which.")
  @Nullable Long shuffleSeed;

  @Parameters(paramLabel = "-- OPTION", description = "Passed on to ./holdfast cluster.")
  @Nullable List<String> clusterOptions;

  boolean isOwn() {
    return clusterFile == null && urls == null;
  }

  void adoptTrust() throws IOException {
    if (tls != null && !tls.isEmpty()) Trust.adopt(Path.of(tls));
  }

  List<Event> events() {
    var given = orNone(events).stream().sorted(Comparator.comparing(Event::at)).toList();
    var drawn = new ArrayList<>(given);
    if (shuffleSeed != null) Collections.shuffle(drawn, new SplittableRandom(shuffleSeed));
    return IntStream.range(0, given.size())
        .mapToObj(i -> drawn.get(i).movedTo(given.get(i).at()).lastingByDefault(outage))
        .toList();
  }

  Stream<Event> events(Event.Kind kind) {
    return events().stream().filter(event -> event.kind() == kind);
  }

  int nodesExpected(int byDefault) {
    return nodes == null ? byDefault : nodes;
  }

  Target open(int defaultNodes, RunOptions run, boolean payments, Protocol scheme, Path out)
      throws IOException, InterruptedException {
    if (clusterFile != null) return RunningCluster.of(clusterFile);
    if (urls != null) return RunningCluster.at(urls, orNone(adminUrls), orNone(pids));
    var provider = run.providerAddress();
    var providerUrl =
        scheme.name().toLowerCase(Locale.ROOT)
            + "://"
            + provider.getHostString()
            + ":"
            + provider.getPort();
    var options = new ArrayList<String>();
    options.addAll(List.of("--nodes", Integer.toString(nodesExpected(defaultNodes))));
    options.addAll(List.of("--base-port", Integer.toString(run.clusterBasePort())));
    options.addAll(List.of("--payments", payments ? providerUrl : "off"));
    if (tls != null) options.add("--tls");
    options.addAll(orNone(clusterOptions));
    return OwnCluster.start(
        checkout == null ? Path.of(System.getProperty("holdfast.root", ".")) : checkout,
        dir == null ? Path.of(System.getProperty("java.io.tmpdir")) : dir,
        options,
        out);
  }

  static <T> List<T> orNone(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }
}
