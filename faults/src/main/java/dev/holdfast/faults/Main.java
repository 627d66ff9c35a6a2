package dev.holdfast.faults;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Plant;
import dev.holdfast.faults.cluster.Shell;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.http.Trust;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.nemesis.Episode;
import dev.holdfast.faults.nemesis.Harm;
import dev.holdfast.faults.nemesis.Nemesis;
import dev.holdfast.faults.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command line of {@code ./holdfast check}. */
@Command(
    name = "holdfast check",
    description =
        "Puts real clusters under load and faults, records all that the outside world sees, and"
            + " checks the record against each promise.",
    footer =
        "%nExits with 0 if every promise held, 1 if one was broken, and 2 if it could not tell.",
    exitCodeOnExecutionException = 2,
    showDefaultValues = true,
    sortOptions = false)
public final class Main implements Callable<Integer> {
  /** The names of the {@link Application}s. */
  private enum Choice {
    LARKFIELD,
    NOTEBOOKS,
    FORUMS
  }

  @Spec private CommandSpec spec;

  @Option(
      names = "--applications",
      split = ",",
      paramLabel = "NAME",
      description =
          "What to check, in turn. Notebooks has deletion, listing, questions and an upgrade, and"
              + " goes through the Java and TypeScript clients. Forums has sockets and replies that"
              + " wait.")
  private List<Choice> applications = List.of(Choice.values());

  @Option(
      names = "--faults",
      description = "Go on until this many faults have struck each application.")
  private int faults = 30;

  @Option(names = "--operations", description = "And until Larkfield has answered this many.")
  private long operations = 100_000;

  @Option(names = "--clusters", description = "Clusters to run side by side.")
  private int clusters = 1;

  @Option(names = "--nodes", description = "Nodes in each cluster.")
  private int nodes = 5;

  @Option(names = "--replicas", description = "Replicas of each shard: 3 or 5.")
  private int replicas = 3;

  @Option(names = "--coordinators", description = "Members of each cluster's coordinator.")
  private int coordinators = 3;

  @Option(names = "--rate", description = "Operations a second on each cluster of Larkfield.")
  private int rate = 2000;

  @Option(names = "--notebooks-rate", description = "And on each cluster of Notebooks.")
  private int notebooksRate = 300;

  /**
   * Tells a failure of upgrades from any other. It is off because the check would then cover no
   * upgrade or rollback. Turn it on to narrow a failure down. Any time that it saves was not
   * measured. See journal/notebooks.md.
   */
  @Option(
      names = "--no-upgrade",
      description = "Keep Notebooks on its first jar, with no rollback.")
  private boolean noUpgrade;

  @Option(names = "--hot-percent", description = "The hot show's share of them.")
  private int hotPercent = 35;

  @Option(names = "--watchers", description = "Watchers at a time on each cluster.")
  private int watchers = 8;

  @Option(names = "--season", description = "Operations before the load moves to new shows.")
  private int seasonOperations = 150_000;

  @Option(
      names = "--seats-per-operation",
      description = "A hot show's seats for each operation of its season. More means fewer 409s.")
  private int seatsPerOperation = 2;

  @Option(
      names = "--seed",
      description = "Decides the faults. Random if left out.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--episodes",
      split = ",",
      paramLabel = "NAME",
      description = "The stories to play.")
  private List<Episode> episodes = List.of(Episode.values());

  @Option(
      names = "--harms",
      split = ",",
      paramLabel = "NAME",
      description = "The faults to draw from.")
  private List<Harm> harms = List.of(Harm.values());

  @Option(
      names = "--repair-grace",
      paramLabel = "SECONDS",
      description = "How long a replica may be away before it is replaced.")
  private int repairGraceSeconds = 8;

  /**
   * Shows that the check can catch a bug. It is off because it breaks the server on purpose. Turn
   * it on after changing the check. Each plant's verdict is in journal/history-check.md.
   */
  @Option(
      names = "--plant",
      paramLabel = "NAME",
      description = "Check a server with this bug from plants/ in it, to see the check fail.")
  private @Nullable String plant;

  /**
   * Covers the TLS code of every port. It is off because TLS is off in the cluster, where it took
   * 37% more CPU in one pair of runs. Turn it on before a release, and after changing links or
   * ports. See journal/security.md.
   */
  @Option(
      names = "--tls",
      arity = "0..1",
      fallbackValue = "",
      paramLabel = "DIR",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Turn on all TLS. To observe, give a folder with the cluster's ca.pem.")
  private @Nullable String tls;

  @Option(
      names = "--cluster-option",
      paramLabel = "OPTION",
      description = "For holdfast cluster, as in --cluster-option=--shards=16.")
  private List<String> clusterOptions = new ArrayList<>();

  @Option(names = "--dir", description = "A new folder for the records. Default: a temporary one.")
  private @Nullable Path folder;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this and exit.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (clusters < 1 || replicas < 3 || nodes < replicas) {
      throw refusal("it takes a cluster, three replicas, and a node for each replica");
    }
    if (notebooksRate < 1) {
      throw refusal("--notebooks-rate must be positive");
    }
    if (applications.contains(Choice.NOTEBOOKS) && !Shell.has("node")) {
      throw refusal("Notebooks needs Node for the TypeScript client: try --applications larkfield");
    }
    Workload.Size size = size();
    Path root = newFolder();
    boolean shim = Shim.isAvailable();
    if (!shim) {
      out().println("Network, disk and clock faults are left out: they need Linux and cc.");
    }
    List<Harm> possible = harms.stream().filter(harm -> shim || !harm.needsShim()).toList();
    var options = new ArrayList<String>();
    options.addAll(List.of("--nodes=" + nodes, "--replicas=" + replicas));
    options.addAll(List.of("--coordinators=" + coordinators));
    options.add("--node-option=--repair-grace=" + repairGraceSeconds + "s");
    // A rehearsing node says "ready" long after it has rejoined, and faults would miss their cue.
    options.add("--node-option=--rehearsal=0s");
    if (tls != null) {
      options.add("--tls");
    }
    options.addAll(clusterOptions);
    Path checkout = plant == null ? Cluster.checkout() : root.resolve("planted");
    if (plant != null) {
      plant(plant, checkout);
    }
    out().printf("Seed %d. The records go to %s%n", seed, root);
    Duration repairGrace = Duration.ofSeconds(repairGraceSeconds);
    var reports = new ArrayList<Report>();
    for (Choice choice : applications.stream().distinct().toList()) {
      String name = choice.name().toLowerCase(Locale.ROOT);
      out().printf("Checking %s%n", name);
      Application application =
          switch (choice) {
            case LARKFIELD -> new Application.Larkfield(size);
            case NOTEBOOKS -> new Application.Notebooks(notebooksRate, !noUpgrade);
            case FORUMS -> new Application.Forums();
          };
      IntFunction<Rig> starter =
          i ->
              new Rig(
                  checkout,
                  root.resolve(name + (i + 1)),
                  options,
                  application,
                  new Nemesis.Plan(seed + i, episodes, possible, repairGrace));
      var campaign = new Campaign(faults, choice == Choice.LARKFIELD ? operations : 0);
      reports.addAll(campaign.run(clusters, starter, out()));
    }
    return conclude(reports);
  }

  @Command(
      description =
          "Records against a cluster that is already running, whose faults come from outside. The"
              + " options for the load and --dir go before this word.",
      showDefaultValues = true)
  int observe(
      @Option(names = "--seconds", defaultValue = "60", description = "How long the load lasts.")
          int seconds,
      @Option(
              names = "--provider",
              required = true,
              paramLabel = "URL",
              description =
                  "Where to listen as the provider, such as http://0.0.0.0:9000. The cluster's"
                      + " --payments must lead here.")
          URI address,
      @Parameters(
              arity = "1..*",
              paramLabel = "NODE_URL",
              description = "Each node's HTTP address.")
          List<URI> urls)
      throws IOException {
    Trust trust = tls == null || tls.isEmpty() ? Trust.NONE : Trust.in(Path.of(tls));
    if (urls.stream().anyMatch(url -> "https".equals(url.getScheme()) == (trust.tls() == null))) {
      throw refusal("addresses with https:// and --tls=DIR go together");
    }
    var observation = new Observation(urls, trust, address, size(), Duration.ofSeconds(seconds));
    return conclude(List.of(observation.run(new History(newFolder().resolve("record")), out())));
  }

  @Command(description = "Judges records again, and redraws their timelines.")
  int judge(
      @Parameters(
              arity = "1..*",
              paramLabel = "RECORD",
              description = "A folder with a faults.tsv.")
          List<Path> records) {
    return conclude(records.stream().map(History::new).map(Report::of).toList());
  }

  @Command(
      description =
          "Makes a folder whose ./holdfast runs a server with a planted bug, for faults from"
              + " outside.")
  void plant(
      @Parameters(paramLabel = "NAME") String name, @Parameters(paramLabel = "FOLDER") Path target)
      throws IOException {
    new Plant(Cluster.checkout(), name).grow(target.toAbsolutePath());
  }

  private int conclude(List<Report> reports) {
    reports.forEach(report -> out().println(report.text()));
    var broken =
        reports.stream().flatMap(it -> it.broken().keySet().stream()).distinct().sorted().toList();
    out()
        .printf(
            "%,d operations, %,d faults: %s%n",
            reports.stream().mapToLong(Report::operations).sum(),
            reports.stream().mapToInt(Report::faults).sum(),
            broken.isEmpty() ? "no promise broken" : "BROKEN " + broken);
    return broken.isEmpty() ? 0 : 1;
  }

  private Workload.Size size() {
    if (rate < 1 || seasonOperations < 1000 || hotPercent < 0 || hotPercent > 100) {
      throw refusal("--rate must be positive, --season at least 1000 and --hot-percent 0 to 100");
    }
    return new Workload.Size(rate, hotPercent, watchers, seasonOperations, seatsPerOperation);
  }

  private Path newFolder() throws IOException {
    if (folder == null) {
      return Files.createTempDirectory("holdfast-check-");
    }
    if (Files.exists(folder)) {
      throw refusal(folder + " exists already, and may hold the record of another run");
    }
    return Files.createDirectories(folder).toAbsolutePath();
  }

  private ParameterException refusal(String why) {
    return new ParameterException(spec.commandLine(), why);
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
