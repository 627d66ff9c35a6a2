package dev.holdfast.bench;

import dev.holdfast.bench.watch.Watchers;
import dev.holdfast.bench.wire.Loop;
import java.util.List;
import java.util.Map;

/** Watches the hot show from before the first request until its last version. */
record WatchersPart(Watchers watchers) implements Part {
  @Override
  public List<Loop> loops() {
    return watchers.loops();
  }

  @Override
  public void joinShows() throws InterruptedException {
    watchers.connect();
  }

  @Override
  public void run() {
    watchers.run();
  }

  @Override
  public void catchUp(Map<Integer, Long> lastVersions) throws InterruptedException {
    watchers.finish(lastVersions);
  }
}
