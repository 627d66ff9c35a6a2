package dev.holdfast.faults;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.load.Door;
import dev.holdfast.faults.load.Load;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.load.forums.ForumLoad;
import dev.holdfast.faults.load.forums.Tokens;
import dev.holdfast.faults.load.notebooks.NotebookLoad;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a checked cluster runs, and the load that goes with it. */
public sealed interface Application {
  /**
   * Returns the options with which {@code holdfast cluster} runs it in a folder, and finds its
   * provider.
   */
  List<String> clusterOptions(URI provider, Path folder);

  Load startLoad(Cluster cluster, Provider provider, Recorder recorder);

  /** Returns the jar that the nodes are upgraded to during a run, if there is one. */
  Optional<Path> nextJar();

  /** The seat shop, under a heavy load from the check's own HTTP client. */
  record Larkfield(Workload.Size size) implements Application {
    @Override
    public List<String> clusterOptions(URI provider, Path folder) {
      return List.of("--payments", provider.toString());
    }

    @Override
    public Load startLoad(Cluster cluster, Provider provider, Recorder recorder) {
      List<Door> doors =
          cluster.nodes().stream()
              .map(node -> new Door(node.name(), node.http().address(), node.http().trust()))
              .toList();
      return new Workload(size, doors, provider, recorder);
    }

    @Override
    public Optional<Path> nextJar() {
      return Optional.empty();
    }
  }

  /**
   * The check's own application, in {@code faults/notebooks}, driven through the real clients.
   *
   * @param rate operations begun each second
   * @param upgraded whether the run moves to the second jar
   */
  record Notebooks(int rate, boolean upgraded) implements Application {
    @Override
    public List<String> clusterOptions(URI provider, Path folder) {
      return List.of("--app", firstJar().toString(), "--set", "printer=" + provider);
    }

    @Override
    public Load startLoad(Cluster cluster, Provider provider, Recorder recorder) {
      return new NotebookLoad(rate, cluster, provider, recorder);
    }

    @Override
    public Optional<Path> nextJar() {
      return upgraded ? Optional.of(jar("v2")) : Optional.empty();
    }

    public Path firstJar() {
      return jar("v1");
    }

    private static Path jar(String version) {
      return Cluster.checkout()
          .resolve("faults/notebooks/%1$s/target/holdfast-notebooks-%1$s.jar".formatted(version));
    }
  }

  /** The application in {@code faults/forum}: sockets, replies that wait, and calls that fail. */
  record Forums() implements Application {
    @Override
    public List<String> clusterOptions(URI provider, Path folder) {
      Path jar = Cluster.checkout().resolve("faults/forum/target/holdfast-forum.jar");
      return List.of(
          "--app",
          jar.toString(),
          "--set",
          "oracle=" + provider,
          "--set",
          "token=" + Tokens.fileBeside(folder));
    }

    @Override
    public Load startLoad(Cluster cluster, Provider provider, Recorder recorder) {
      return new ForumLoad(cluster, provider, recorder);
    }

    @Override
    public Optional<Path> nextJar() {
      return Optional.empty();
    }
  }
}
