package dev.holdfast.cli;

import dev.holdfast.cli.operate.ApplicationOptions;
import dev.holdfast.coordinator.Applicant;
import dev.holdfast.host.folder.Boot;
import dev.holdfast.host.log.Logs;
import dev.holdfast.host.security.Security;
import dev.holdfast.host.security.WebNames;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.backup.BackupTarget;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.node.NativeLibraries;
import dev.holdfast.server.node.NodeConfig;
import dev.holdfast.server.node.NodeServer;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.MemoryKeeper;
import dev.holdfast.server.process.NativeHeap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Run one node. It waits for the coordinator, and for the cluster's other first nodes.",
      "On SIGTERM it hands its shards over before it stops."
    },
    footer = {
      "",
      "In a --config file, a line that starts with # is a comment, and an unknown name is"
          + " an error. Kubernetes' variables, such as HOLDFAST_PORT=tcp://..., are ignored.",
      "--run-dir and its parents must belong to this user or to root, and be sticky if"
          + " others can write to them. If it is on a disk, or is full, each restart costs a"
          + " catch-up, as a reboot does.",
      "A rehearsal uses the folder rehearsal in the data folder, and deletes it. Meanwhile"
          + " the node makes 192 MB of log files, if 4 GB are free.",
      "A stopping node takes up to 3 s to hand over, and 3 s more for its requests and"
          + " calls. Requests that are left get 503."
    })
final class NodeCommand implements Callable<Integer> {
  static final int PORTS = 3;

  private static final Duration RETENTION_MIN = Duration.ofSeconds(30);

  /** As much as leaves a restart under ten seconds, where cores are plenty. */
  static final Duration REHEARSAL = Duration.ofSeconds(7);

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT,...",
      defaultValue = "127.0.0.1:2181",
      description = "A ZooKeeper connect string.")
  ConnectString coordinator;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Unique in the cluster, and kept across restarts. The default is the host name.")
  @Nullable String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Nodes that may fail together. A shard's replicas are spread over zones.")
  String zone = "default";

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description =
          "The computer that the node runs on. Replicas are spread over zones, and then over"
              + " machines. By default, nodes on one running kernel share a machine, in containers"
              + " too. Set it for virtual machines that share a host.")
  @Nullable String machine;

  @Option(
      names = "--capacity",
      paramLabel = "CORES",
      showDefaultValue = Visibility.NEVER,
      description =
          "Shards are shared out in proportion, and hot ones move to larger nodes. The default is"
              + " the number of cores that the node may use.")
  int capacity = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Holds all that the node stores. The default is .holdfast/NAME.")
  @Nullable Path data;

  @Option(
      names = "--run-dir",
      paramLabel = "DIR",
      description = "A folder that a reboot empties, and that is never backed up with the data.")
  Path runFolder = Boot.defaultRunFolder();

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "Where others reach this node. The default is the first name in its certificate, or else"
              + " its address on the way to the coordinator.")
  @Nullable String host;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "The address to listen on, if that is not --host.")
  @Nullable String bind;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Serves clients. The next port serves operators, and the third other nodes.")
  int port = 7000;

  @Option(
      names = "--repair-grace",
      paramLabel = "TIME",
      showDefaultValue = Visibility.NEVER,
      description = "How long a replica may be away before it is replaced. The default is 30s.")
  Duration repairGrace = Duration.ofNanos(Settings.DEFAULTS.repairGraceNanos());

  @Option(
      names = "--repair-rate",
      paramLabel = "MIB",
      description = "MiB a second that the node may spend on repair while it is otherwise idle.")
  int repairRate = (int) (Settings.DEFAULTS.repairBytesPerSecond() >> 20);

  @Option(
      names = "--rehearsal",
      paramLabel = "TIME",
      showDefaultValue = Visibility.NEVER,
      description =
          "How long the node plays the application's sample traffic to itself before it takes"
              + " clients, to get its code compiled. A busy host takes up to as long again, but at"
              + " most 10s more. The default is 7s, and 0s is not at all.")
  Duration rehearsal = REHEARSAL;

  /**
   * Lets a shop's pages use a cluster at another origin. It is off because any origin named here
   * can act as a signed-in visitor. Turn it on for your own pages only. It is not about speed, and
   * nothing was measured. See journal/bugs/078-other-site-acts-as-a-user.md.
   */
  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Pages of these origins, such as https://shop.example.com, may call and watch with their"
              + " visitors' cookies, as the node's own pages may.")
  List<String> origins = new ArrayList<>();

  /**
   * Lets operators reach a plain admin port by a DNS name. It is off because a web page could point
   * a name of its own at that port. Turn it on for a name that you control. It is not about speed,
   * and nothing was measured. See journal/bugs/077-web-page-drives-admin-port.md.
   */
  @Option(
      names = "--admin-host",
      paramLabel = "NAME",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Without --tls the admin port answers to these names, and otherwise only to IP addresses,"
              + " localhost, --host and --bind.")
  List<String> adminHosts = new ArrayList<>();

  /**
   * Lets an application with no authenticator serve other machines. It is off because any stranger
   * could then call every route. Turn it on if the application is meant for everybody, or a proxy
   * checks callers. It is not about speed. See journal/checking-callers-again.md.
   */
  @Option(
      names = "--allow-anonymous",
      description =
          "Listen beyond loopback although the application has no authenticator, so that anybody"
              + " may call it. --insecure implies this.")
  boolean allowsAnonymous;

  /**
   * Lets the cluster survive its site, and go back to any moment. It is off because only an
   * operator knows a place for it. Turn it on for any cluster whose data matters. See
   * journal/continuous-backup.md.
   */
  @Option(
      names = "--backup",
      paramLabel = "PLACE",
      description =
          "Back up continuously to s3://BUCKET/PREFIX, or to a folder that exists and that all"
              + " nodes share. Give every node the same.")
  @Nullable Location backup;

  @Option(
      names = "--backup-retention",
      paramLabel = "TIME",
      showDefaultValue = Visibility.NEVER,
      description = "How far back that backup can be restored. The default is 7d.")
  Duration retention = Duration.ofDays(7);

  @Mixin SecurityOptions guard;

  @Mixin LogOptions logs;

  @Mixin ApplicationOptions application;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = config();
    MemoryKeeper.start();
    NativeHeap.keepTrim();
    NodeServer node = NodeServer.start(config, NodeCommand::closeOnSignal);
    application.watchSecrets(config.settings(), node::changeSettings);
    node.awaitStopped();
    return 0;
  }

  private static void closeOnSignal(NodeServer node) {
    Runnable stop =
        () -> {
          node.close();
          Logs.finish();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
  }

  NodeConfig config() throws IOException {
    String nodeName = name != null ? name : InetAddress.getLocalHost().getHostName();
    Applicant.checkName(nodeName);
    Applicant.checkName(zone);
    String machineName = machine != null ? machine : Boot.machineName();
    Applicant.checkName(machineName);
    logs.apply(nodeName);
    Path dataFolder = (data != null ? data : Path.of(".holdfast", nodeName)).toAbsolutePath();
    Boot.checkRunFolder(runFolder, dataFolder);
    Ports.checkRange(port, PORTS);
    if (capacity < 1) {
      throw new IllegalArgumentException("--capacity must be at least 1");
    }
    if (repairRate < 1) {
      throw new IllegalArgumentException("--repair-rate must be at least 1");
    }
    if (retention.compareTo(RETENTION_MIN) < 0) {
      throw new IllegalArgumentException("--backup-retention must be at least 30s");
    }
    if (backup instanceof Location.Folder(Path folder)
        && folder.startsWith(dataFolder.normalize())) {
      throw new IllegalArgumentException("--backup must not be within the data folder");
    }
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    NativeLibraries.load(List.of(temporary, dataFolder));
    Security security = guard.load();
    String advertised = host != null ? host : defaultHost(security);
    InetAddress local = Ports.resolve(bind != null ? bind : advertised);
    guard.check(security, local, advertised);
    var heap = HeapBudget.ofThisProcess();
    return new NodeConfig(
        new NodeId(nodeName),
        zone,
        machineName,
        capacity,
        dataFolder,
        runFolder,
        coordinator.text(),
        new InetSocketAddress(local, port),
        new InetSocketAddress(local, port + 1),
        new InetSocketAddress(local, port + 2),
        InetSocketAddress.createUnresolved(advertised, port + 2),
        security,
        allowsAnonymous || guard.insecure,
        WebNames.of(origins, adminHosts),
        application.jar(),
        application.settingsWithSecrets(),
        heap.fit(Settings.DEFAULTS.withRepair(repairGrace.toNanos(), (long) repairRate << 20)),
        heap.fit(Limits.DEFAULTS),
        rehearsal,
        Optional.ofNullable(backup).map(it -> new BackupTarget(it, retention)));
  }

  private String defaultHost(Security security) throws IOException {
    return security instanceof Security.On on && !on.hosts().isEmpty()
        ? on.hosts().getFirst()
        : coordinator.localAddress();
  }
}
