package dev.holdfast.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The command lines of a local cluster's processes. They need no folder or environment. */
record Recipes(
    ClusterFolder folder,
    Shape shape,
    @Nullable Path tls,
    Path application,
    Map<String, String> settings,
    HeapSize heap,
    List<String> jvmOptions,
    List<String> nodeOptions) {

  private static final long REHEARSAL_CORE_SECONDS = 120;
  private static final long REHEARSAL_SECONDS_MAX = 20;

  /** Starts a node again, by itself. */
  List<String> node(int number, String name) {
    return node(number, name, List.of());
  }

  /** Starts a node together with all the others, with which its rehearsal shares the cores. */
  List<String> firstNode(int number, String name) {
    int cores = Runtime.getRuntime().availableProcessors();
    return node(number, name, List.of("--rehearsal", rehearsalSeconds(shape.nodes(), cores) + "s"));
  }

  /** The fewer the cores, the longer a crowd waits for cold code: half a minute on two. */
  static long rehearsalSeconds(int nodes, int cores) {
    long needed = Math.ceilDiv(REHEARSAL_CORE_SECONDS * nodes, cores);
    return Math.clamp(needed, NodeCommand.REHEARSAL.toSeconds(), REHEARSAL_SECONDS_MAX);
  }

  private List<String> node(int number, String name, List<String> defaults) {
    var options = new ArrayList<>(shipped("node"));
    options.addAll(shipped("large-host"));
    options.addAll(heap.sharedFlags(shape.nodes(), Runtime.getRuntime().availableProcessors()));
    options.addAll(forSharing(Runtime.getRuntime().availableProcessors()));
    if (jvmOptions.stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add("-XX:-UseZGC");
    }
    jvmOptions.forEach(option -> options.add(option.replace("{name}", name)));
    List<String> command = holdfast(options, "node", name);
    command.addAll(List.of("--name", name, "--zone", shape.zoneOf(number)));
    command.addAll(List.of("--host", Ports.LOOPBACK, "--port", "" + shape.portOf(number)));
    command.addAll(List.of("--coordinator", shape.ensemble().connectString()));
    command.addAll(List.of("--app", application.toString()));
    settings.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    command.addAll(defaults);
    command.addAll(nodeOptions);
    return command;
  }

  /** Returns the flags that let a cluster's processes share a host with so many cores. */
  static List<String> forSharing(int cores) {
    return cores < HeapSize.LARGE_HOST_CORES ? shipped("shared-small-host") : List.of();
  }

  /** Returns the flags in a file of {@code deploy/jvm}. Of two that clash, the later wins. */
  private static List<String> shipped(String name) {
    try (var in =
        Objects.requireNonNull(Recipes.class.getResourceAsStream("/jvm/" + name + ".options"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> coordinator(int id, String name) {
    var options = new ArrayList<>(List.of("-Xmx512m", "-XX:+ExitOnOutOfMemoryError"));
    options.addAll(forSharing(Runtime.getRuntime().availableProcessors()));
    List<String> command = holdfast(options, "coordinator", name);
    command.addAll(List.of("--members", shape.ensemble().connectString(), "--id", "" + id));
    return command;
  }

  private List<String> holdfast(List<String> options, String subcommand, String name) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(List.of("-jar", Installation.jar().toString(), subcommand));
    command.add(Configuration.IGNORE_ENVIRONMENT);
    command.addAll(List.of("--data", folder.dataOf(name).toString()));
    command.addAll(List.of("--run-dir", folder.runFolderOf(name).toString()));
    if (tls != null) {
      command.addAll(List.of("--tls", tls.toString()));
    }
    return command;
  }
}
