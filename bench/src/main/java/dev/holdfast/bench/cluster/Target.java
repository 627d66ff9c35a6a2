package dev.holdfast.bench.cluster;

import java.util.List;
import java.util.Map;

/** What is put under load. */
public sealed interface Target extends AutoCloseable permits RunningCluster, OwnCluster {
  /** The nodes as they are now. */
  List<Node> nodes();

  /** Processes on this machine that are part of the system without being nodes, by name. */
  Map<String, Long> otherPids();

  @Override
  void close();
}
