package dev.holdfast.bench.report;

import dev.holdfast.bench.cluster.Usage;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Timeline;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Adds up every process's findings, and shows each second what came in during it. */
public final class Progress {
  private final Plan plan;
  private final Findings total = new Findings();
  private Timeline recent = new Timeline();
  private int examplesShown;

  public Progress(Plan plan) {
    this.plan = plan;
  }

  public synchronized void add(Findings findings) {
    total.add(findings);
    recent.add(findings.timeline());
  }

  public synchronized Findings total() {
    return total;
  }

  /**
   * Whether so many of the hot show's requests were slow that the run's p99 cannot meet its goal.
   */
  public synchronized boolean hasMissedGoal() {
    // Double clicks and chance add a few requests to those of the plan.
    double requestsMax = 1.2 * plan.peakRate(Traffic.HOT) * plan.totalSeconds();
    return total.nodeCounts().slowRequests() > requestsMax / 100;
  }

  public synchronized void print(int second, Usage usage) {
    int measured = second - plan.warmupSeconds();
    var line = new StringBuilder(measured < 0 ? "warm " : "%4ds".formatted(measured + 1));
    long retries = 0;
    double ownLag = 0;
    for (var traffic : plan.traffic()) {
      var waits = recent(traffic, Measure.WAITS);
      if (traffic == Traffic.ACCOUNTS || traffic == Traffic.OFFICE) {
        line.append(" %s %5s |".formatted(traffic.label(), Text.number(Text.millis(waits, 99))));
        continue;
      }
      line.append(
          String.format(
              Locale.ROOT,
              "  %s %,7d/s p50 %5s p99 %5s max %5s |",
              traffic.label(),
              waits.getTotalCount() - recent(traffic, List.of(Measure.UNANSWERED)).getTotalCount(),
              Text.number(Text.millis(waits, 50)),
              Text.number(Text.millis(waits, 99)),
              Text.number(Text.millis(waits, 100))));
      long refused = recent(traffic, List.of(Measure.REFUSED)).getTotalCount();
      if (refused > 0) line.append(String.format(Locale.ROOT, " refused %,d |", refused));
      retries += recent(traffic, Measure.RETRIES).getTotalCount();
      ownLag =
          Math.max(
              ownLag, recent(traffic, List.of(Measure.OWN_LAG)).getValueAtPercentile(99) / 1000.0);
    }
    line.append(" p99: gate %5s".formatted(Text.number(usage.gateWaitMillis(99))));
    if (plan.payments()) {
      var charges = recent(plan.traffic().getFirst(), List.of(Measure.CHARGE_LAG));
      line.append(" charge %5s".formatted(Text.number(Text.millis(charges, 99))));
    }
    line.append(
        " own %5s ms | %4s cores"
            .formatted(Text.number(ownLag), Text.number(usage.totalCpuSeconds())));
    if (plan.payments())
      line.append(" | %s open calls".formatted(Text.number(usage.pendingCalls())));
    if (retries > 0) line.append(String.format(Locale.ROOT, " | %,d retries", retries));
    System.out.println(line);
    var examples = total.wrongExamples();
    while (examplesShown < examples.size())
      System.out.println("WRONG: " + examples.get(examplesShown++));
    recent = new Timeline();
  }

  private Histogram recent(Traffic traffic, List<Measure> measures) {
    return recent.sum(traffic, measures, 0, plan.totalSeconds());
  }
}
