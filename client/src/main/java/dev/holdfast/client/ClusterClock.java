package dev.holdfast.client;

import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** The cluster's time, going by its last answer. Before any, it is this machine's. */
final class ClusterClock {
  private final InstantSource local;
  private volatile long offsetMillis;

  ClusterClock(InstantSource local) {
    this.local = local;
  }

  long millis() {
    return local.millis() + offsetMillis;
  }

  /** Returns what changes only if this machine's clock is set, or the machine sleeps. */
  long settingMillis() {
    return local.millis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  void learnFrom(HttpResponse<?> response) {
    response
        .headers()
        .firstValueAsLong("Holdfast-Time")
        .ifPresent(nodesMillis -> offsetMillis = nodesMillis - local.millis());
  }
}
