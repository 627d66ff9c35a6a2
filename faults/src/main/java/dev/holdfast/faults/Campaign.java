package dev.holdfast.faults;

import dev.holdfast.faults.report.Report;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs rigs side by side until, between them, they have had enough faults and operations. */
final class Campaign {
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(10);

  /** The share of the faults after which every node is upgraded. */
  private static final double UPGRADED_BY = 0.75;

  private final int faultsWanted;
  private final long operationsWanted;
  private final List<Rig> rigs = new CopyOnWriteArrayList<>();
  private volatile boolean cutShort;

  Campaign(int faultsWanted, long operationsWanted) {
    this.faultsWanted = faultsWanted;
    this.operationsWanted = operationsWanted;
  }

  List<Report> run(int count, IntFunction<Rig> starter, PrintWriter progress) {
    List<CompletableFuture<Report>> runs =
        IntStream.range(0, count)
            .mapToObj(i ->
                CompletableFuture.supplyAsync(() -> play(i, starter), Thread.ofPlatform()::start))
            .toList();
    long start = Time.now();
    while (!Time.await(PROGRESS_GAP, () -> runs.stream().allMatch(CompletableFuture::isDone))) {
      progress.printf(
          "%4d s  %,d of %,d faults, %,d operations%s%s%n",
          (Time.now() - start) / Time.SECOND,
          faults(),
          faultsWanted,
          operations(),
          operationsWanted > 0 ? " of %,d".formatted(operationsWanted) : "",
          isOver() ? "; closing episodes, audit and verdict" : "");
    }
    return runs.stream().map(CompletableFuture::join).toList();
  }

  private Report play(int index, IntFunction<Rig> starter) {
    try (Rig rig = starter.apply(index)) {
      rigs.add(rig);
      while (!isOver()) {
        // Faults on a cluster that has not recovered could destroy more than the promises allow.
        if (!rig.upgrade(upgradeShare()) || !rig.nemesis().playNext()) {
          cutShort = true;
        }
      }
      // A short run may have had all its faults before the last node's turn came.
      if (!cutShort
          && !(rig.upgrade(1) && rig.nemesis().playClosing() && rig.rollBackAndUpgrade())) {
        cutShort = true;
      }
      return rig.finish();
    } catch (RuntimeException e) {
      cutShort = true;
      throw e;
    }
  }

  /** Spreads an upgrade over the faults, so that some strike before and after it. */
  private double upgradeShare() {
    return (double) faults() / faultsWanted / UPGRADED_BY;
  }

  private boolean isOver() {
    return cutShort || (faults() >= faultsWanted && operations() >= operationsWanted);
  }

  private int faults() {
    return rigs.stream().mapToInt(rig -> rig.nemesis().faults()).sum();
  }

  private long operations() {
    return rigs.stream().mapToLong(rig -> rig.load().answered()).sum();
  }
}
