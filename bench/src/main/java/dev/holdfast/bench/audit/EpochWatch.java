package dev.holdfast.bench.audit;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Web;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** Keeps asking every node for the epochs of the hot show's dates, and notes when each changed. */
public final class EpochWatch {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A date is asked about from this long before it opens. */
  private static final long AHEAD_MICROS = 3_000_000;

  private record Change(int show, long afterNanos, long byNanos) {}

  private final Setup setup;
  private final Dates dates;
  private final List<Thread> askers = new ArrayList<>();
  private final Map<Integer, Long> newestEpochs = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();

  public EpochWatch(Setup setup) {
    this.setup = setup;
    dates = new Dates(setup.plan());
  }

  /** Does nothing in a worker that has no hot show to audit. */
  public void start(Collection<URI> admins) {
    var plan = setup.plan();
    if (plan.hot().rate() == 0
        || !plan.payments()
        || plan.workerOf(Plan.HOT_SHOW) != setup.worker()) return;
    for (var admin : admins)
      askers.add(Thread.ofVirtual().start(Fatal.guard(() -> keepAsking(admin))));
  }

  /** Returns the changes as blocks of facts. */
  public synchronized List<byte[]> stop() {
    askers.forEach(Thread::interrupt);
    // The watch began before the run's clock was set, so its times are converted only now.
    long originNanos = System.nanoTime() - setup.clock().micros() * 1000;
    var facts = new Facts();
    for (var change : changes) {
      facts.add(
          change.show(),
          new Fact.NewEpoch(
              (change.afterNanos() - originNanos) / 1000, (change.byNanos() - originNanos) / 1000));
    }
    return facts.takeBlocks();
  }

  private void keepAsking(URI admin) {
    var toldNanos = new HashMap<Integer, Long>();
    long beganNanos = System.nanoTime();
    try {
      while (true) {
        long soon = (setup.clock().isSet() ? setup.clock().micros() : 0) + AHEAD_MICROS;
        for (int show : dates.shows().filter(it -> dates.hasOpened(it, soon)).toArray()) {
          long askedNanos = System.nanoTime();
          var text = Web.text(admin, "/objects/show/" + setup.names().of(show));
          if (text.isEmpty()) continue;
          long epoch = JsonMapper.shared().readTree(text.get()).path("epoch").asLong(0);
          saw(show, epoch, toldNanos.getOrDefault(show, beganNanos));
          toldNanos.put(show, askedNanos);
        }
        Thread.sleep(POLL);
      }
    } catch (InterruptedException _) {
      // Stopped.
    }
  }

  private synchronized void saw(int show, long epoch, long unawareNanos) {
    if (epoch > newestEpochs.getOrDefault(show, epoch)) {
      changes.add(new Change(show, unawareNanos, System.nanoTime()));
    }
    newestEpochs.merge(show, epoch, Math::max);
  }
}
