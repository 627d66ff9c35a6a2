package dev.holdfast.cli;

import dev.holdfast.cli.operate.ApplicationOptions;
import dev.holdfast.cli.operate.ApplicationSettings;
import dev.holdfast.cli.operate.BackupSource;
import dev.holdfast.cli.operate.RestoreCommand;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = {
      "Start a whole cluster on this machine, a process for each node, and stay in the foreground.",
      "Run again on the same folder, it brings the same cluster back. Without --app and --payments,"
          + " it starts a stand-in payment provider and makes a show to try."
    },
    footer = {
      "",
      "Nodes rehearse for up to 20 s the first time. Override that with"
          + " --node-option=--rehearsal=0s.",
      "A node that was declared lost is not started again, and an empty coordinator is"
          + " rebuilt. To upgrade one node, give the new release's holdfast node its arguments"
          + " from cluster.json."
    })
final class ClusterCommand implements Callable<Integer> {
  @Option(names = "--dir", paramLabel = "DIR", description = "Holds data, logs and cluster.json.")
  Path dir = Path.of(".holdfast", "cluster");

  @Option(names = "--nodes", paramLabel = "N", description = "By default, as many as replicas.")
  @Nullable Integer nodes;

  @Option(names = "--replicas", paramLabel = "3|5", description = "Copies of each shard: 3.")
  @Nullable Integer replicas;

  @Option(names = "--shards", paramLabel = "N", description = "16 for each node, and at least 64.")
  @Nullable Integer shards;

  @Option(names = "--coordinators", paramLabel = "1|3|5", description = "ZooKeeper's members: 1.")
  @Nullable Integer coordinators;

  @Option(names = "--zones", paramLabel = "N", description = "Nodes are dealt out to zones: 1.")
  @Nullable Integer zones;

  @Option(names = "--base-port", paramLabel = "PORT", description = "The lowest port used: 7000.")
  @Nullable Integer basePort;

  /**
   * Runs the local cluster as one in production would run. It is off because this cluster is on
   * loopback, and every client would need its authority. Turn it on to try clients and commands
   * against TLS. In one pair of runs it took 37% more CPU. See journal/security.md.
   */
  @Option(
      names = "--tls",
      description = "TLS on every port, and an admin token. The files are made in DIR/tls.")
  boolean tls;

  @Option(names = "--restore", paramLabel = "BACKUP", description = "Start from this backup.")
  @Nullable Location restore;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "The moment of a continuous backup, "
              + BackupSource.TIME
              + ". The default is the newest.")
  @Nullable Instant at;

  @Option(
      names = "--backup",
      paramLabel = "PLACE",
      description = "Back up continuously to this folder, or to s3://BUCKET/PREFIX.")
  @Nullable Location backup;

  @Mixin ApplicationOptions application;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each node's largest heap. By default it is a share of this machine.")
  @Nullable String heap;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      showDefaultValue = Visibility.NEVER,
      description = "For each node's JVM, as in --jvm-option=-Xlog:gc. {name} is the node's name.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--node-option",
      paramLabel = "OPTION",
      showDefaultValue = Visibility.NEVER,
      description = "For each node's own command line: see holdfast node --help.")
  List<String> nodeOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    // The launcher speaks for itself; the logs that matter are its children's.
    System.getProperties().putIfAbsent("holdfast.log.level", "WARN");
    Optional<HeapSize> givenHeap = Optional.ofNullable(heap).map(HeapSize::parse);
    Path jar = application.jar();
    Map<String, String> settings = application.settings();
    boolean demo = application.isLarkfield() && !settings.containsKey(ApplicationSettings.PAYMENTS);
    try (var folder = new ClusterFolder(dir)) {
      Shape saved = folder.savedShape();
      BackupSource source = BackupSource.of(restore, at, "--restore");
      var beginning =
          Beginning.of(source == null || saved == null ? source : source.forBackup(saved.backup()));
      Shape shape = shape(saved, beginning);
      shape.check();
      Ports.checkFreeOnLoopback(shape.basePort(), shape.portCount());
      folder.save(shape);
      if (demo) {
        settings.put(
            ApplicationSettings.PAYMENTS, LarkfieldDemo.startProvider(shape.providerPort()));
      }
      application.secretFlags().forEach(nodeOptions::add);
      if (backup != null) {
        nodeOptions.add("--backup=" + backup);
      }
      if (backup instanceof Location.Folder(Path path)) {
        Files.createDirectories(path);
      }
      Path credentials = tls ? folder.issueCredentials() : null;
      HeapSize size = givenHeap.orElse(HeapSize.sharedBy(shape.nodes()));
      var recipes =
          new Recipes(folder, shape, credentials, jar, settings, size, jvmOptions, nodeOptions);
      try (var cluster = new LocalCluster(folder, shape, recipes)) {
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "shutdown"));
        ClusterFile running = cluster.start(beginning);
        // That need not be n1, which may have been declared lost.
        InetSocketAddress admin =
            Ports.onLoopback(URI.create(running.nodes().getFirst().admin()).getPort());
        String invitation = "";
        if (source != null) {
          RestoreCommand.restore(source, application, admin, credentials);
        }
        if (!shape.backup().isEmpty() && RestoreCommand.isUnfinished(admin, credentials)) {
          invitation =
              "Some shards still wait for backup %s. Run holdfast restore to load them.%n"
                  .formatted(shape.backup());
        } else if (demo) {
          invitation = LarkfieldDemo.openShow(running.nodes().getFirst().http(), credentials);
        }
        folder.publish(running);
        System.out.println(running.describe());
        System.out.println("Logs and cluster.json are in " + folder.path() + ". Ctrl-C stops it.");
        System.out.print(invitation);
        cluster.reportDeaths();
      }
    }
    return 0;
  }

  private Shape shape(@Nullable Shape saved, Beginning beginning) {
    if (saved != null) {
      if (restore != null && !beginning.backup().equals(saved.backup())) {
        throw new IllegalArgumentException(dir + " already holds a cluster: choose another --dir");
      }
      return new Shape(
          same("--nodes", nodes, saved.nodes()),
          same("--shards", shards, saved.shards()),
          same("--replicas", replicas, saved.replicas()),
          same("--coordinators", coordinators, saved.coordinators()),
          same("--zones", zones, saved.zones()),
          Objects.requireNonNullElse(basePort, saved.basePort()),
          saved.backup());
    }
    int replicaCount = Objects.requireNonNullElse(replicas, 3);
    int nodeCount = Objects.requireNonNullElse(nodes, replicaCount);
    return new Shape(
        nodeCount,
        beginning.shards(shards, nodeCount),
        replicaCount,
        Objects.requireNonNullElse(coordinators, 1),
        Objects.requireNonNullElse(zones, 1),
        Objects.requireNonNullElse(basePort, 7000),
        beginning.backup());
  }

  private int same(String flag, @Nullable Integer asked, int saved) {
    if (asked != null && asked != saved) {
      throw new IllegalArgumentException(
          "the cluster in %s was made with %s %d: leave the flag out, or choose another --dir"
              .formatted(dir, flag, saved));
    }
    return saved;
  }
}
