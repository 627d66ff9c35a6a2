package dev.holdfast.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}, which tools outside this project read: fields may be added,
 * but never changed. A {@code pid} is that of the first process. A {@code command} starts another
 * from any folder, and {@code run} is the volatile folder whose removal passes for a reboot.
 *
 * @param coordinator the connect string of {@code coordinators}
 * @param tls the folder of credentials, if the cluster has TLS
 */
record ClusterFile(
    List<Node> nodes,
    String coordinator,
    List<Coordinator> coordinators,
    @JsonInclude(Include.NON_NULL) @Nullable String tls) {
  record Node(
      String name,
      long pid,
      String http,
      String admin,
      String zone,
      String data,
      String run,
      String log,
      List<String> command) {}

  record Coordinator(
      String name, long pid, String data, String run, String log, List<String> command) {}

  String describe() {
    return nodes.stream()
        .map(n -> "  %-4s %s   admin %s   pid %d%n".formatted(n.name, n.http, n.admin, n.pid))
        .collect(Collectors.joining("", "The cluster is ready.\n\n", ""));
  }
}
