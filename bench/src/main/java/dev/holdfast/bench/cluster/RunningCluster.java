package dev.holdfast.bench.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A cluster that someone else started, and that is left as it is. */
public record RunningCluster(List<Node> nodes, Map<String, Long> otherPids) implements Target {
  public static RunningCluster of(Path clusterFile) throws IOException {
    var file = ClusterFile.read(clusterFile);
    return new RunningCluster(file.nodes(), file.coordinators());
  }

  public static RunningCluster at(List<URI> urls, List<URI> adminUrls, List<Long> pids) {
    var nodes = new ArrayList<Node>();
    for (int i = 0; i < urls.size(); i++) {
      var admin = adminUrls.isEmpty() ? null : adminUrls.get(i);
      nodes.add(new Node(urls.get(i).getRawAuthority(), 0, urls.get(i), admin, List.of()));
    }
    var family = new TreeMap<String, Long>();
    pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .forEach(process -> family.put("pid " + process.pid(), process.pid()));
    return new RunningCluster(nodes, family);
  }

  @Override
  public void close() {}
}
