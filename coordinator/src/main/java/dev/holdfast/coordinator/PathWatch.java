package dev.holdfast.coordinator;

import java.util.HashSet;
import java.util.Set;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;

/** Collects the paths that have changed, for one thread that waits on them. */
final class PathWatch implements Watcher {
  private Set<String> changed = new HashSet<>();
  private boolean broken;

  @Override
  public synchronized void process(WatchedEvent event) {
    if (event.getType() != Event.EventType.None) {
      changed.add(event.getPath());
    } else if (event.getState() != Event.KeeperState.SyncConnected) {
      broken = true;
    }
    notifyAll();
  }

  /**
   * Waits for a change.
   *
   * @throws KeeperException if the connection has broken, so that changes may have been missed
   */
  synchronized Set<String> await() throws KeeperException, InterruptedException {
    while (changed.isEmpty() && !broken) {
      wait();
    }
    return poll();
  }

  /** As {@link #await}, but without waiting. */
  synchronized Set<String> poll() throws KeeperException {
    if (broken) {
      broken = false;
      throw new KeeperException.ConnectionLossException();
    }
    Set<String> taken = changed;
    changed = new HashSet<>();
    return taken;
  }
}
