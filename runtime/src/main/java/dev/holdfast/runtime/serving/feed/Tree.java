package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The relays of one topic, in a bounded number of branches. The owner pushes to the first relay of
 * each, its <em>head</em>, which passes the push on to the rest. Only the owner knows the tree:
 * each {@link Hop} names the relays below, so changing it takes no message.
 */
final class Tree {
  /** One bad head draws a complaint from each relay below it, and all but the first are stale. */
  private static final long SETTLE_NANOS = 500_000_000;

  private final int fanOut;
  private final List<Branch> branches = new ArrayList<>();

  private static final class Branch {
    final List<NodeId> relays = new ArrayList<>();
    long settledAtNanos;

    Branch(long nowNanos) {
      settledAtNanos = nowNanos;
    }

    int size() {
      return relays.size();
    }
  }

  Tree(int fanOut) {
    this.fanOut = fanOut;
  }

  /** Returns each branch's relays, the head first. */
  List<List<NodeId>> branches() {
    return branches.stream().map(branch -> branch.relays).toList();
  }

  boolean isHead(NodeId relay) {
    return branches.stream().anyMatch(branch -> branch.relays.getFirst().equals(relay));
  }

  /** A newcomer goes last, so nobody else's way changes. */
  void add(NodeId relay, long nowNanos) {
    if (branches.size() < fanOut) {
      branches.add(new Branch(nowNanos));
    }
    shortest().relays.add(relay);
  }

  /** Drops all other relays. The last ones of long branches take their places. */
  void retain(Set<NodeId> relays) {
    branches.forEach(branch -> branch.relays.retainAll(relays));
    while (!branches.isEmpty() && longest().size() > shortest().size() + 1) {
      shortest().relays.add(longest().relays.removeLast());
    }
    branches.removeIf(branch -> branch.relays.isEmpty());
  }

  /**
   * A relay below a head has missed pushes, so that head goes to the end of the branch. The fault
   * may be the relay's own, but the next head is as good as the last, and a bad one is soon sent
   * back too.
   */
  void onStarved(NodeId relay, long nowNanos) {
    Branch branch = branchOf(relay);
    if (nowNanos - branch.settledAtNanos >= 0) {
      Collections.rotate(branch.relays, -1);
      branch.settledAtNanos = nowNanos + SETTLE_NANOS;
    }
  }

  private Branch shortest() {
    return Collections.min(branches, Comparator.comparingInt(Branch::size));
  }

  private Branch longest() {
    return Collections.max(branches, Comparator.comparingInt(Branch::size));
  }

  private Branch branchOf(NodeId relay) {
    return branches.stream().filter(it -> it.relays.contains(relay)).findFirst().orElseThrow();
  }
}
