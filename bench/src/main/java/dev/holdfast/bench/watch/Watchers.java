package dev.holdfast.bench.watch;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One process's share of the watchers. */
public final class Watchers implements AutoCloseable {
  private static final int WATCHERS_PER_THREAD = 4000;

  /** One watcher in so many decodes every message. Being prime, it favours no node or thread. */
  private static final int SAMPLE_EVERY = 997;

  /** Slow readers are few, and take paths of their own, so more of them decode. */
  private static final int SAMPLE_SLOW_EVERY = 25;

  /** How long to wait with no watcher getting there. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final List<Gallery> galleries = new ArrayList<>();
  private final Dates dates;
  private final int first;

  /** Takes the share of the {@code index}-th watching process of this worker. */
  public Watchers(Setup setup, int index) {
    var plan = setup.plan();
    int processes = plan.workers() * plan.watcherProcessesPerWorker();
    int process = setup.worker() * plan.watcherProcessesPerWorker() + index;
    this.dates = new Dates(plan);
    this.first = (int) ((long) plan.hot().watchers() * process / processes);
    int end = (int) ((long) plan.hot().watchers() * (process + 1) / processes);
    int threads =
        Math.clamp(
            Math.ceilDiv(end - first, WATCHERS_PER_THREAD),
            1,
            Runtime.getRuntime().availableProcessors());
    for (int i = 0; i < threads; i++) galleries.add(new Gallery(setup, process));
    var random = new SplittableRandom(process);
    for (int number = first, slowReaders = 0; number < end; number++) {
      boolean slow = random.nextDouble() < plan.hot().audience().slow();
      boolean sampled =
          number % SAMPLE_EVERY == 0
              || isItsNodesSample(number, setup)
              || (slow && slowReaders++ % SAMPLE_SLOW_EVERY == 0);
      galleries.get(number % threads).add(number, sampled, slow);
    }
  }

  public List<Loop> loops() {
    return galleries.stream().map(Gallery::loop).toList();
  }

  /** Returns once every watcher has its first map. */
  public void connect() throws InterruptedException {
    galleries.forEach(Gallery::open);
    long missing = await(Map.of(Plan.HOT_SHOW, 0L));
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

  /** Lets watchers come and go, read slowly and follow the sale, as the plan says. */
  public void run() {
    for (int i = 0; i < galleries.size(); i++) galleries.get(i).run(dates, first + i);
  }

  /** Gives the watchers time to reach their dates' last versions; those that do not are wrong. */
  public void finish(Map<Integer, Long> lastVersions) throws InterruptedException {
    for (var gallery : galleries) gallery.throttle(false);
    await(lastVersions);
    for (var gallery : galleries) gallery.finish(lastVersions);
  }

  @Override
  public void close() {
    loops().forEach(Loop::close);
  }

  /** Each node has one, and they are spread over all threads, since decoding is dear. */
  private static boolean isItsNodesSample(int number, Setup setup) {
    int nodes = setup.nodes().size();
    long perNode = setup.plan().hot().watchers() / nodes;
    return number / nodes == number % nodes * perNode / nodes;
  }

  private long await(Map<Integer, Long> versions) throws InterruptedException {
    long behind = Long.MAX_VALUE;
    long deadline = 0;
    while (true) {
      long now = galleries.stream().mapToLong(gallery -> gallery.countBehind(versions)).sum();
      if (now < behind) deadline = System.nanoTime() + PATIENCE.toNanos();
      behind = now;
      if (behind == 0 || System.nanoTime() - deadline > 0) return behind;
      Thread.sleep(100);
    }
  }
}
