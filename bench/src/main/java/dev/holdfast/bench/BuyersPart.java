package dev.holdfast.bench;

import dev.holdfast.bench.audit.Auditor;
import dev.holdfast.bench.audit.EpochWatch;
import dev.holdfast.bench.load.Buyers;
import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.team.Team;
import dev.holdfast.bench.wire.Loop;
import java.util.List;

/** Sends one worker's load, and then audits that worker's shows. */
final class BuyersPart implements Part {
  /** How long to wait for the provider's calls with none of the missing ones coming. */
  private static final long PATIENCE_MICROS = 60 * RunClock.SECOND_MICROS;

  private final Team team;
  private final Buyers buyers;
  private final Auditor auditor;
  private final EpochWatch epochs;
  private long callsMissing = Long.MAX_VALUE;
  private long deadlineMicros;

  BuyersPart(Setup setup, Team team, int lagSample) {
    this.team = team;
    this.buyers = new Buyers(setup);
    this.auditor = new Auditor(setup, lagSample);
    this.epochs = new EpochWatch(setup);
  }

  @Override
  public List<Loop> loops() {
    return buyers.loops();
  }

  @Override
  public void makeShows() {
    buyers.makeShows();
  }

  @Override
  public void joinShows() {
    epochs.start(team.briefing().admins().values());
  }

  @Override
  public void run() {
    buyers.run();
  }

  @Override
  public void list() {
    Child.letHeapGrow();
    auditor.begin(team.takeFacts());
    auditor.accept(epochs.stop());
  }

  @Override
  public long lastVersion(int show) {
    return auditor.lastVersion(show);
  }

  @Override
  public boolean weighFacts() throws InterruptedException {
    auditor.accept(team.takeFacts());
    long missing = auditor.callsMissing();
    if (missing < callsMissing) deadlineMicros = team.clock().micros() + PATIENCE_MICROS;
    callsMissing = missing;
    if (missing == 0 || team.clock().micros() > deadlineMicros) return false;
    Thread.sleep(500);
    return true;
  }

  @Override
  public Findings conclude() {
    return auditor.conclude();
  }
}
