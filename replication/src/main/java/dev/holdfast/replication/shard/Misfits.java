package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The copies that their disks had no room for (F3). Giving one up frees that room, so the disk
 * would look fit for it again at once. It is tried again when the disk has more to spare than the
 * copy had taken, or else after a wait that doubles, since the shard may have shrunk.
 */
public final class Misfits {
  private static final int FIRST_WAIT_GRACES = 4;
  private static final int DOUBLINGS_MAX = 3;

  private final Host host;
  private final Map<Copy, Wait> waits = new HashMap<>();

  private record Copy(int shard, NodeId node) {}

  private record Wait(long endsAt, int doublings, long wantedBytes) {}

  Misfits(Host host) {
    this.host = host;
  }

  void add(int shard, NodeId node, long takenBytes) {
    if (includes(shard, node)) {
      return;
    }
    var copy = new Copy(shard, node);
    Wait last = waits.getOrDefault(copy, new Wait(0, -1, host.settings.batchBytes()));
    int doublings = Math.min(last.doublings + 1, DOUBLINGS_MAX);
    long endsAt = host.now() + waitNanos(doublings);
    waits.put(copy, new Wait(endsAt, doublings, Math.max(takenBytes, last.wantedBytes)));
  }

  public boolean includes(int shard, NodeId node) {
    Wait wait = waits.isEmpty() ? null : waits.get(new Copy(shard, node));
    return wait != null && host.now() < wait.endsAt;
  }

  /** The nodes whose room is of interest. It also forgets the waits that ended long ago. */
  public Set<NodeId> review() {
    waits.values().removeIf(wait -> host.hasPassed(waitNanos(DOUBLINGS_MAX), wait.endsAt));
    var nodes = new TreeSet<NodeId>();
    waits.keySet().forEach(copy -> nodes.add(copy.node));
    return nodes;
  }

  /** Several copies may share that room, so one that fails again then waits for twice as much. */
  public void onSpareBytes(NodeId node, long bytes) {
    waits.replaceAll((copy, wait) ->
        copy.node.equals(node) && host.now() < wait.endsAt && bytes > wait.wantedBytes
            ? new Wait(host.now(), wait.doublings, 2 * wait.wantedBytes)
            : wait);
  }

  private long waitNanos(int doublings) {
    return (FIRST_WAIT_GRACES * host.settings.repairGraceNanos()) << doublings;
  }
}
