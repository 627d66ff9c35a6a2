package dev.holdfast.bench.cluster;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A cluster that someone else started, and that is left as it is. */
public record RunningCluster(List<Node> nodes, List<Long> otherPids) implements Target {
  public static RunningCluster at(List<URI> urls, List<URI> adminUrls, List<Long> pids) {
    var nodes = new ArrayList<Node>();
    for (int i = 0; i < urls.size(); i++) {
      var admin = adminUrls.isEmpty() ? null : adminUrls.get(i);
      nodes.add(new Node(urls.get(i).getRawAuthority(), 0, urls.get(i), admin, "", List.of()));
    }
    var family =
        pids.stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()));
    return new RunningCluster(nodes, family.map(ProcessHandle::pid).distinct().toList());
  }

  @Override
  public void close() {}
}
