package dev.holdfast.bench.watch;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One process's share of the watchers. */
public final class Watchers {
  private static final int WATCHERS_PER_THREAD = 4000;

  /** One watcher in so many decodes every message. Being prime, it favours no node or thread. */
  private static final int SAMPLE_EVERY = 997;

  /** How long to wait with no watcher getting there. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final List<Gallery> galleries = new ArrayList<>();

  /** Takes the share of the {@code index}-th watching process of this worker. */
  public Watchers(Setup setup, int index) {
    var plan = setup.plan();
    int processes = plan.workers() * plan.watcherProcessesPerWorker();
    int process = setup.worker() * plan.watcherProcessesPerWorker() + index;
    int first = (int) ((long) plan.hot().watchers() * process / processes);
    int end = (int) ((long) plan.hot().watchers() * (process + 1) / processes);
    int threads =
        Math.clamp(
            Math.ceilDiv(end - first, WATCHERS_PER_THREAD),
            1,
            Runtime.getRuntime().availableProcessors());
    for (int i = 0; i < threads; i++) galleries.add(new Gallery(setup, process));
    for (int number = first; number < end; number++) {
      boolean sampled = number % SAMPLE_EVERY == 0 || number < setup.nodes().size();
      galleries.get(number % threads).add(number, sampled);
    }
  }

  public List<Loop> loops() {
    return galleries.stream().map(Gallery::loop).toList();
  }

  /** Returns once every watcher has its first map. */
  public void connect() throws InterruptedException {
    galleries.forEach(Gallery::open);
    long missing = await(0);
    if (missing > 0) {
      throw new IllegalStateException(
          missing
              + " watchers got no first map (is the limit on open files too low for a node?) "
              + loops().stream()
                  .flatMap(loop -> loop.ask(loop.recorder()::takeFindings).wrongExamples().stream())
                  .limit(1)
                  .toList());
    }
  }

  /** Gives the watchers time to reach the show's last version; those that do not are wrong. */
  public void finish(long lastVersion) throws InterruptedException {
    await(lastVersion);
    for (var gallery : galleries) gallery.finish(lastVersion);
  }

  private long await(long version) throws InterruptedException {
    long behind = Long.MAX_VALUE;
    long deadline = 0;
    while (true) {
      long now = galleries.stream().mapToLong(gallery -> gallery.countBehind(version)).sum();
      if (now < behind) deadline = System.nanoTime() + PATIENCE.toNanos();
      behind = now;
      if (behind == 0 || System.nanoTime() - deadline > 0) return behind;
      Thread.sleep(100);
    }
  }
}
