package dev.holdfast.bench;

import dev.holdfast.bench.load.ClientSettings;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Tour;
import dev.holdfast.bench.provider.ProviderSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The main job, as Larkfield would really send it. Figures are compared across versions, so it
 * changes only to mend a bug or to get harder.
 */
@Command(
    name = "sale",
    description =
        "One on-sale from an idle start, with all the traffic that the contract describes.")
final class Sale extends Workload {
  /** Calls come by chance, and a pool keeps idle connections, so the mean must leave some room. */
  private static final double CONNECTIONS_USED_MAX = 0.85;

  @Option(
      order = Workloads.FIRST,
      names = "--rate",
      paramLabel = "N",
      description = "Granted holds a second on the hot show.")
  int rate = 20_000;

  @Option(
      order = Workloads.FIRST,
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long it lasts, all of it measured.")
  Duration duration;

  @Option(
      order = Workloads.FIRST,
      names = "--warmup",
      paramLabel = "TIME",
      defaultValue = "0s",
      description = "How long the other shows run before the sale opens.")
  Duration warmup;

  @Option(
      order = Workloads.FIRST,
      names = "--vary",
      paramLabel = "SEED",
      description = "Draw the whole mix from wide ranges. Flags that you give still count.")
  @Nullable Long vary;

  @Option(
      order = Workloads.FIRST,
      names = "--tour",
      paramLabel = "N",
      description = "So many shows open at once, and share N/2 times the rate and the watchers.")
  int tourShows;

  @Option(
      order = Workloads.FIRST,
      names = "--tour-at",
      paramLabel = "TIME",
      defaultValue = "0s",
      description = "How long the one show is on sale before they take its place.")
  Duration tourAt;

  /**
   * Finds the rate that a cluster carries, to within 10%. It is off because each of its trials is a
   * whole sale. Turn it on to size a cluster, or to compare two builds. See
   * journal/the-sale-benchmark.md.
   */
  @Option(
      order = Workloads.FIRST,
      names = "--find-capacity",
      description = "Search for the highest rate with a p99 within 10 ms and no growing backlog.")
  boolean findCapacity;

  /**
   * Saves a search time by ending a run whose p99 can no longer meet the goal; how much was not
   * measured. It is off because such a run's figures are partial. Only {@link CapacitySearch} turns
   * it on. See journal/the-sale-benchmark.md.
   */
  @Option(names = CapacitySearch.TRIAL, hidden = true)
  boolean trial;

  @Option(
      order = Workloads.FIRST,
      names = "--seats",
      paramLabel = "N",
      description = "The seats of each date.")
  int seats = Plan.SEATS_MAX;

  @Option(
      order = Workloads.FIRST,
      names = "--watchers",
      paramLabel = "N",
      description = "WebSocket watchers of the hot show.")
  int watchers = 50_000;

  @Option(
      order = Workloads.FIRST,
      names = "--other-shows",
      paramLabel = "N",
      description = "Shows in the background.")
  int otherShows = 20_000;

  @Option(
      order = Workloads.FIRST,
      names = "--other-rate",
      paramLabel = "N",
      description = "Holds a second on those.")
  int otherRate = 3000;

  @Option(
      order = Workloads.FIRST,
      names = "--other-zipf",
      paramLabel = "S",
      description = "The exponent of their popularity.")
  double otherZipf = 1;

  @Option(
      order = Workloads.FIRST,
      names = "--other-with-account",
      paramLabel = "SHARE",
      description = "Their holds that name an account.")
  double otherWithAccount;

  @Option(
      order = Workloads.FIRST,
      names = "--provider-spread",
      paramLabel = "S",
      description = "The sigma of the provider's log-normal delay.")
  double providerSpread = 0.6;

  @Option(
      order = Workloads.FIRST,
      names = "--provider-failures",
      paramLabel = "SHARE",
      description = "Calls that it answers with a 500.")
  double providerFailures = 0.01;

  @Option(
      order = Workloads.FIRST,
      names = "--provider-connections",
      paramLabel = "N",
      description = "How many it accepts.")
  int providerConnections = 8192;

  @Mixin MixOptions mix;

  @Override
  Plan plan(int nodes) {
    require(rate > 0, "the rate must be above 0");
    require(
        providerSpread >= 0
            && providerFailures >= 0
            && providerFailures < 1
            && providerConnections > 0,
        "the provider must be able to answer");
    require(tourShows == 0 || tourShows >= 2, "a tour has at least two shows");
    require(
        tourAt.toMillisPart() == 0 && tourAt.compareTo(duration) < 0,
        "--tour-at is whole seconds, and before the run's end");
    var tour = new Tour(tourShows, (int) tourAt.toSeconds());
    var hot = new Plan.Hot(rate, seats, false, watchers, mix.toMix(this), List.of(), tour);
    var plan =
        plan(
            warmup,
            duration,
            hot,
            new Plan.Others(otherShows, otherRate, otherZipf, 0, otherWithAccount),
            Plan.Backend.FULL);
    require(
        Dates.fit(plan, mix.toMix(this)),
        "a date must have seats for a second of the sale, and for the whole of a tour");
    return plan;
  }

  @Override
  int execute(List<String> flags) throws IOException, InterruptedException {
    if (!findCapacity || trial) return super.execute(flags);
    require(
        target.isOwn() && run.workers == 1,
        "--find-capacity needs a cluster of its own, and one worker");
    return new CapacitySearch(flags, rate, run.outFolder("capacity")).run();
  }

  @Override
  ClientSettings client() {
    return run.client(true);
  }

  @Override
  ProviderSettings provider(Plan plan) {
    var steady = super.provider(plan);
    return new ProviderSettings(
        steady.medianMicros(),
        providerSpread,
        providerFailures,
        providerConnections,
        steady.outages());
  }

  /** The choice follows from the flags alone, so it is the same for both sides of a comparison. */
  @Override
  TargetOptions.Protocol protocol(Plan plan) {
    if (target.protocol != null) return target.protocol;
    return fitsHttp1(plan) ? TargetOptions.Protocol.HTTP : TargetOptions.Protocol.H2C;
  }

  /** A surge is meant to overload, so it does not count. */
  boolean fitsHttp1(Plan plan) {
    var calm =
        new Plan(
            plan.workload(),
            0,
            plan.measuredSeconds(),
            plan.workers(),
            plan.hot().with(List.of()),
            plan.others(),
            plan.backend());
    return provider(plan).callsUnderWay(calm, mix.toMix(this))
        <= CONNECTIONS_USED_MAX * providerConnections;
  }

  @Override
  List<String> remarks(Plan plan) {
    var remarks = new ArrayList<String>();
    if (vary != null) remarks.add("seed " + vary);
    if (target.isOwn() && protocol(plan) == TargetOptions.Protocol.H2C)
      remarks.add("provider over HTTP/2");
    return remarks;
  }

  @Override
  boolean stopsOnMiss() {
    return trial;
  }
}
