package dev.holdfast.server.cli;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The command lines of a local cluster's processes. They need no folder or environment. */
record Recipes(
    ClusterFolder folder,
    Shape shape,
    Path application,
    Map<String, String> settings,
    String heap,
    List<String> jvmOptions,
    List<String> nodeOptions) {

  /** The jar that this code runs from. */
  static Path serverJar() {
    try {
      return Path.of(Recipes.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  List<String> node(int number, String name) {
    var options = new ArrayList<>(List.of("-Xmx" + heap));
    if (jvmOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add("-XX:+UseZGC");
    }
    jvmOptions.forEach(option -> options.add(option.replace("{name}", name)));
    List<String> command = holdfast(options, "node", name);
    command.addAll(List.of("--name", name, "--zone", shape.zoneOf(number)));
    command.addAll(List.of("--host", Ports.LOOPBACK, "--port", "" + shape.portOf(number)));
    command.addAll(List.of("--coordinator", shape.ensemble().connectString()));
    command.addAll(List.of("--app", application.toString()));
    settings.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    command.addAll(nodeOptions);
    return command;
  }

  List<String> coordinator(int id, String name) {
    List<String> command = holdfast(List.of("-Xmx512m"), "coordinator", name);
    command.addAll(List.of("--members", shape.ensemble().connectString(), "--id", "" + id));
    return command;
  }

  private List<String> holdfast(List<String> options, String subcommand, String name) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.addAll(options);
    command.addAll(List.of("-jar", serverJar().toString(), subcommand));
    command.addAll(List.of("--data", folder.dataOf(name).toString()));
    command.addAll(List.of("--run-dir", folder.runFolderOf(name).toString()));
    return command;
  }
}
