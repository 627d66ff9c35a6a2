package dev.holdfast.bench;

import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.team.Team;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Scheduler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * What one process does in a run. Every process goes through the same steps, in {@link #play}, and
 * none begins a step before all have finished the last.
 */
interface Part {
  /** Time for the last meeting's end to reach everyone before the first request is due. */
  long START_DELAY_NANOS = 500_000_000;

  /** The threads whose findings and facts are this process's. */
  default List<Loop> loops() {
    return List.of();
  }

  default void makeShows() {}

  default void joinShows() throws InterruptedException {}

  default void run() throws InterruptedException {}

  /** Reads the final state. */
  default void list() {}

  /** A date's last version, or 0 if this part does not know it. */
  default long lastVersion(int show) {
    return 0;
  }

  default void catchUp(Map<Integer, Long> lastVersions) throws IOException, InterruptedException {}

  /** Checks the newest facts, and returns whether it is worth waiting for more. */
  default boolean weighFacts() throws InterruptedException {
    return false;
  }

  default Findings conclude() {
    return new Findings();
  }

  default void play(Team team, Plan plan) throws IOException, InterruptedException {
    team.meet(0);
    makeShows();
    team.meet(0);
    joinShows();
    report(team);
    System.gc(); // So that the run does not begin with a collection of what led up to it.
    team.clock().startAt(team.meet(team.clock().sharedNanos()) + START_DELAY_NANOS);
    var ended = new CountDownLatch(1);
    var reporter = Thread.ofPlatform().daemon().start(() -> reportEachSecond(team, ended));
    run();
    team.meet(0);
    ended.countDown();
    reporter.join();

    sendFacts(team, plan);
    list();
    var lastVersions = new HashMap<Integer, Long>();
    for (int show : new Dates(plan).lastShows().toArray())
      lastVersions.put(show, team.meet(lastVersion(show)));
    catchUp(lastVersions);
    do {
      sendFacts(team, plan);
    } while (team.meet(weighFacts() ? 1 : 0) > 0);
    report(team);
    team.report(conclude());
    team.meet(0);
    team.leave();
  }

  private void sendFacts(Team team, Plan plan) throws IOException, InterruptedException {
    for (var loop : loops()) {
      for (int worker : IntStream.range(0, plan.workers()).toArray()) {
        team.sendFacts(worker, loop.ask(() -> loop.recorder().takeFacts(worker)));
      }
    }
    team.meet(0);
  }

  private void report(Team team) throws IOException {
    var findings = new Findings();
    for (var loop : loops()) findings.add(loop.ask(loop.recorder()::takeFindings));
    team.report(findings);
  }

  private void reportEachSecond(Team team, CountDownLatch ended) {
    Scheduler.standBack();
    try {
      for (long due = RunClock.SECOND_MICROS;
          !ended.await(due - team.clock().micros(), TimeUnit.MICROSECONDS);
          due += RunClock.SECOND_MICROS) {
        report(team);
      }
    } catch (IOException | InterruptedException e) {
      // The line to the hub is broken, and the team's own thread is ending the process.
    }
  }
}
