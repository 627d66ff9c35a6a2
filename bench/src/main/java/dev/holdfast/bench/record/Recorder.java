package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Plan;
import java.util.List;
import java.util.stream.Stream;

/** Where one thread writes. Only that thread may touch it. */
public final class Recorder {
  private final Plan plan;
  private final List<Facts> factsByWorker;
  private Findings findings = new Findings();

  public Recorder(Plan plan) {
    this.plan = plan;
    this.factsByWorker = Stream.generate(Facts::new).limit(plan.workers()).toList();
  }

  public Findings findings() {
    return findings;
  }

  public void note(int show, Fact fact) {
    factsByWorker.get(plan.workerOf(show)).add(show, fact);
  }

  public Findings takeFindings() {
    var taken = findings;
    findings = new Findings();
    return taken;
  }

  /** Removes and returns the facts that are for the given worker to check. */
  public List<byte[]> takeFacts(int worker) {
    return factsByWorker.get(worker).takeBlocks();
  }
}
