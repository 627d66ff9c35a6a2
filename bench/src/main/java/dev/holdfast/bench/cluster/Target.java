package dev.holdfast.bench.cluster;

import java.util.List;

/** What is put under load. */
public sealed interface Target extends AutoCloseable permits RunningCluster, OwnCluster {
  /** The nodes as they are now. */
  List<Node> nodes();

  /** Processes on this machine that are part of the system without being nodes. */
  List<Long> otherPids();

  @Override
  void close();
}
