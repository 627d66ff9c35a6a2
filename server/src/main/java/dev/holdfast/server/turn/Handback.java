package dev.holdfast.server.turn;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What workers have finished, on its way to the loop. It gathers until it is sent for, so that a
 * batch of turns costs one wake-up, one append and one sync. It keeps the order of all its tasks.
 */
final class Handback {
  private final Executor loop;
  private final Runnable deliver = this::deliver;
  private List<Runnable> gathered = new ArrayList<>();

  /** Something has gathered that the loop has not been told of. */
  private volatile boolean unannounced;

  private volatile long oldestAtNanos;
  private boolean announced;

  Handback(Executor loop) {
    this.loop = loop;
  }

  synchronized void add(Runnable result) {
    gathered.add(result);
    if (!announced && !unannounced) {
      oldestAtNanos = System.nanoTime();
      unannounced = true;
    }
  }

  void sendIfOlderThan(long ageNanos) {
    if (unannounced && System.nanoTime() - oldestAtNanos >= ageNanos) {
      send();
    }
  }

  void send() {
    if (unannounced && announce()) {
      loop.execute(deliver);
    }
  }

  private synchronized boolean announce() {
    boolean news = unannounced;
    announced |= news;
    unannounced = false;
    return news;
  }

  void deliver() {
    take().forEach(Runnable::run);
  }

  private synchronized List<Runnable> take() {
    List<Runnable> taken = gathered;
    gathered = new ArrayList<>(taken.size());
    announced = false;
    unannounced = false;
    return taken;
  }
}
