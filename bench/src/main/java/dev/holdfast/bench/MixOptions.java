package dev.holdfast.bench;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Mix;
import java.time.Duration;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Option;

/** The flags for what a sale's crowd does. A share is of the holds that are meant to be granted. */
final class MixOptions {
  @Option(
      order = Workloads.FIRST,
      names = "--parties",
      paramLabel = "SHARE",
      description = "Holds for more than one seat.")
  double parties = 0.2;

  @Option(
      order = Workloads.FIRST,
      names = "--largest-party",
      paramLabel = "N",
      description = "Those are for 2 to this many.")
  int largestParty = 4;

  @Option(
      order = Workloads.FIRST,
      names = "--declined",
      paramLabel = "SHARE",
      description = "Cards that are declined.")
  double declined = 0.1;

  @Option(
      order = Workloads.FIRST,
      names = "--abandoned",
      paramLabel = "SHARE",
      description = "Payments never confirmed, whose holds expire.")
  double abandoned = 0.002;

  @Option(
      order = Workloads.FIRST,
      names = "--hold-time",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "After which an unpaid hold expires.")
  Duration holdTime;

  @Option(
      order = Workloads.FIRST,
      names = "--losers",
      paramLabel = "SHARE",
      description = "Further holds that lose to another buyer.")
  double losers = 0.1;

  @Option(
      order = Workloads.FIRST,
      names = "--releases",
      paramLabel = "SHARE",
      description = "Holds that are released.")
  double releases = 0.01;

  @Option(
      order = Workloads.FIRST,
      names = "--double-clicks",
      paramLabel = "SHARE",
      description = "Holds sent to two nodes at once.")
  double doubleClicks = 0.01;

  @Option(
      order = Workloads.FIRST,
      names = "--reads",
      paramLabel = "SHARE",
      description = "Reads of seats, holds, counts and accounts.")
  double reads = 0.15;

  @Option(
      order = Workloads.FIRST,
      names = "--crowd",
      paramLabel = "N",
      description = "Further reads a second, timed apart: 90%% of the counts, 10%% of any seat.")
  int crowd;

  @Option(
      order = Workloads.FIRST,
      names = "--account-reads",
      paramLabel = "SHARE",
      description = "Of the reads, those of accounts.")
  double accountReads = 0.25;

  @Option(
      order = Workloads.FIRST,
      names = "--with-account",
      paramLabel = "SHARE",
      description = "Holds that name an account.")
  double withAccount = 0.6;

  @Option(
      order = Workloads.FIRST,
      names = "--accounts",
      paramLabel = "N",
      description = "How many accounts there are.")
  int accounts = 500_000;

  @Option(
      order = Workloads.FIRST,
      names = "--account-zipf",
      paramLabel = "S",
      description = "The exponent of their popularity.")
  double accountZipf = 0.7;

  @Option(
      order = Workloads.FIRST,
      names = "--pages",
      paramLabel = "N",
      description = "The back office's listings a second.")
  double pages = 40;

  @Option(
      order = Workloads.FIRST,
      names = "--smallest-page",
      paramLabel = "N",
      description = "Their least limit.")
  int smallestPage = 20;

  @Option(
      order = Workloads.FIRST,
      names = "--largest-page",
      paramLabel = "N",
      description = "Their greatest limit.")
  int largestPage = 1000;

  @Option(
      order = Workloads.FIRST,
      names = "--churn",
      paramLabel = "N",
      description = "Watchers replaced each second.")
  double churn = 100;

  @Option(
      order = Workloads.FIRST,
      names = "--slow-watchers",
      paramLabel = "SHARE",
      description = "Of the watchers, those that read 32 kB a second.")
  double slowWatchers = 0.005;

  @Option(
      order = Workloads.FIRST,
      names = "--burst",
      paramLabel = "N",
      description = "One second in each period has this many times the mean rate.")
  double burst = 1;

  @Option(
      order = Workloads.FIRST,
      names = "--burst-period",
      paramLabel = "TIME",
      defaultValue = "10s",
      description = "That period.")
  Duration burstPeriod;

  Mix toMix(Workload workload) {
    workload.require(
        DoubleStream.of(
                parties,
                declined + abandoned,
                releases,
                doubleClicks,
                accountReads,
                withAccount,
                slowWatchers)
            .allMatch(share -> share >= 0 && share <= 1),
        "a share is from 0 to 1; only --losers and --reads may be more");
    workload.require(
        DoubleStream.of(declined, abandoned, losers, reads, accountZipf, pages, churn, crowd)
            .allMatch(value -> value >= 0),
        "no figure of a sale can be negative");
    workload.require(
        largestParty >= 2 && largestParty <= Block.SEATS_MAX, "--largest-party is 2 to 16");
    workload.require(accounts > 0, "there must be an account");
    workload.require(
        0 < smallestPage && smallestPage <= largestPage && largestPage <= 10_000,
        "a page has 1 to 10,000 holds");
    workload.require(
        holdTime.toMillis() >= 100 && holdTime.compareTo(Duration.ofDays(1)) <= 0,
        "--hold-time is 100ms to a day");
    workload.require(
        burst >= 1 && burst < burstPeriod.toSeconds(),
        "--burst is from 1 to less than its period's seconds");
    return new Mix(
        new Mix.Parties(parties, largestParty),
        declined,
        abandoned,
        (int) holdTime.toMillis(),
        losers,
        releases,
        doubleClicks,
        reads,
        accountReads,
        new Mix.Customers(withAccount, accounts, accountZipf),
        new Mix.Office(pages, smallestPage, largestPage),
        new Mix.Audience(churn, slowWatchers),
        new Mix.Bursts(burst, (int) burstPeriod.toSeconds()),
        crowd);
  }
}
