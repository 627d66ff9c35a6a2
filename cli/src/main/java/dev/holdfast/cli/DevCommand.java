package dev.holdfast.cli;

import dev.holdfast.cli.operate.ApplicationSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dev",
    description = {
      "Run an application on three nodes in one process, and restart them whenever its jar is"
          + " rebuilt.",
      "The data is kept. A jar that a cluster would refuse is refused here too, and the last one"
          + " goes on."
    })
final class DevCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int NODES = 3;

  @Parameters(paramLabel = "JAR", description = "The application.")
  Path jar;

  @Option(names = "--dir", paramLabel = "DIR", description = "Holds the data.")
  Path dir = Path.of(".holdfast", "dev");

  @Option(names = "--base-port", paramLabel = "PORT", description = "The lowest port used.")
  int basePort = 7000;

  @Mixin ApplicationSettings settings;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.getProperties().putIfAbsent("holdfast.log.level", "WARN");
    if (!Files.isRegularFile(jar)) {
      throw new IOException("there is no application jar at " + jar);
    }
    var shape = new Shape(NODES, NODES, NODES, 1, 1, basePort, "");
    shape.check();
    var atStart = settings.settingsWithSecrets();
    Ports.checkFreeOnLoopback(basePort, shape.portCount());
    try (var folder = new ClusterFolder(dir)) {
      if (folder.savedShape() == null) {
        folder.save(shape);
      }
      try (var cluster = new DevCluster(folder, shape, atStart)) {
        settings.watchSecrets(atStart, cluster::changeSettings);
        for (String built = stamp(); ; built = awaitBuildAfter(built)) {
          deploy(cluster);
        }
      }
    }
  }

  /**
   * The nodes run a copy, since a build overwrites the jar. It lies beside that, and its libraries.
   */
  private void deploy(DevCluster cluster) throws IOException, InterruptedException {
    try {
      Path copy =
          Files.createTempFile(jar.toAbsolutePath().resolveSibling("."), ".holdfast-dev-", ".jar");
      copy.toFile().deleteOnExit();
      cluster.run(Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING));
      System.out.printf(
          "Running %s at http://%s:%d, with its console at http://%2$s:%d%n",
          jar.getFileName(), Ports.LOOPBACK, basePort, basePort + 1);
    } catch (IOException | RuntimeException | LinkageError failure) {
      String why =
          Objects.requireNonNullElse(failure.getMessage(), failure.toString())
              + "\nTo start again with no data, stop this and delete "
              + dir;
      if (!cluster.isRunning()) {
        throw new IOException(why, failure);
      }
      System.out.println("The last jar goes on running, since this one is refused: " + why);
    }
  }

  /** Returns once the jar has changed, and then stayed the same for a moment. */
  private String awaitBuildAfter(String built) throws InterruptedException {
    while (true) {
      String seen = stamp();
      Thread.sleep(POLL);
      if (!seen.equals(built) && seen.equals(stamp()) && Files.exists(jar)) {
        return seen;
      }
    }
  }

  private String stamp() {
    return jar.toFile().lastModified() + " " + jar.toFile().length();
  }
}
