package dev.holdfast.bench;

import dev.holdfast.bench.report.Trial;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A workload whose whole load on the hot show grows with {@code --rate}, so it has a capacity. */
abstract class ScalableWorkload extends Workload {
  @Mixin SearchOptions search;

  abstract int rate();

  @Override
  int execute(List<String> flags) throws IOException, InterruptedException {
    if (search.trial) return super.execute(flags);
    if (!search.findCapacity) {
      require(
          search.firstGuess == null && search.launcher.length == 0,
          "--first-guess and --launcher are for --find-capacity");
      return super.execute(flags);
    }
    require(
        target.isOwn() && run.workers == 1,
        "--find-capacity needs a cluster of its own, and one worker");
    require(search.firstGuess == null || search.firstGuess > 0, "the guess must be above 0");
    var plan = checkedPlan(defaultNodes());
    require(plan.hot().rate() > 0, "--find-capacity needs a hot show");
    require(
        Trial.firstJudgedSecond(target.events()) < plan.measuredSeconds(),
        "a trial is judged from 5 s after its first event, so it must last longer");
    return new CapacitySearch(flags, rate(), search, run.outFolder("capacity")).run();
  }

  @Override
  boolean stopsOnMiss() {
    return search.trial;
  }
}
