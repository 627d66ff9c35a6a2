package dev.holdfast.bench;

import dev.holdfast.bench.cluster.Events;
import dev.holdfast.bench.cluster.Monitor;
import dev.holdfast.bench.cluster.Standstills;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.report.Progress;
import dev.holdfast.bench.team.Team;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The first worker's own part: it watches the servers, causes the events and shows progress. */
record Conductor(
    Plan plan, Team team, Progress progress, Monitor monitor, Events events, boolean stopsOnMiss)
    implements Part {
  /** The run was broken off, since its p99 could no longer meet the goal. */
  static final class GoalMissedException extends RuntimeException {
    static final int EXIT_CODE = 4;

    /** The same, if some answer had been found wrong by then. */
    static final int EXIT_CODE_WRONG = 5;

    final int exitCode;

    GoalMissedException(int seconds, long wrongAnswers) {
      super(
          "Stopped after "
              + seconds
              + " s: too many requests took over 10 ms for the p99 to stay within that.");
      exitCode = wrongAnswers > 0 ? EXIT_CODE_WRONG : EXIT_CODE;
    }
  }

  /** By this time in each second, every process has reported the last. */
  private static final long REPORTS_IN_MICROS = 300_000;

  @Override
  public void makeShows() {
    int shows = plan.others().shows() + (plan.hot().rate() > 0 ? new Dates(plan).count() : 0);
    var filled = plan.others().objectKb() > 0 ? ", and filling them" : "";
    System.out.printf(
        Locale.ROOT, "Making %,d %s%s%n", shows, shows == 1 ? "show" : "shows", filled);
  }

  @Override
  public void joinShows() throws InterruptedException {
    if (plan.hot().watchers() > 0)
      System.out.printf(Locale.ROOT, "Connecting %,d watchers%n", plan.hot().watchers());
    monitor.begin(); // A node's first page of metrics is slow; have that done before the run.
  }

  @Override
  public void run() throws InterruptedException {
    var clock = team.clock();
    monitor.begin();
    events.start(clock, plan.warmupSeconds());
    for (int second = 0; second < plan.totalSeconds(); second++) {
      long end = (second + 1) * RunClock.SECOND_MICROS;
      clock.sleepUntil(end);
      monitor.sample(second);
      clock.sleepUntil(end + REPORTS_IN_MICROS);
      progress.print(second, monitor.seconds().get(second));
      if (stopsOnMiss && progress.hasMissedGoal())
        throw new GoalMissedException(second + 1, progress.total().wrongCount());
    }
    events.finish();
  }

  @Override
  public void list() {
    System.out.println("Checking every answer against the final state");
  }

  /** Tells every auditor when no charge could be made. */
  @Override
  public void catchUp(Map<Integer, Long> lastVersions) throws IOException {
    var standstills = new Standstills(events.outcomes(), plan.warmupSeconds());
    var facts = new Facts();
    Stream.concat(standstills.ofProvider().stream(), standstills.ofMajority().stream())
        .forEach(span ->
            facts.add(Plan.HOT_SHOW, new Fact.Standstill(span.fromMicros(), span.toMicros())));
    var blocks = facts.takeBlocks();
    for (int worker = 0; worker < plan.workers(); worker++) team.sendFacts(worker, blocks);
  }
}
