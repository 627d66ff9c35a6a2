package dev.holdfast.bench.audit;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Seating;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Facts;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.HoldState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks one worker's share of the shows. */
public final class Auditor {
  private static final int READS_AT_ONCE = 48;

  private final Setup setup;
  private final Seating seating;
  private final Lister lister;
  private final Findings findings = new Findings();
  private final Map<Integer, ShowAudit> audits = new ConcurrentHashMap<>();
  private @Nullable WatcherLag watcherLag;
  private long listedMicros;
  private long facts;

  public Auditor(Setup setup) {
    this.setup = setup;
    this.seating = new Seating(setup.plan());
    this.lister = new Lister(setup);
  }

  /** Learns the history of every show that the buyers' facts speak of, and checks those facts. */
  public void begin(List<byte[]> blocks) {
    if (setup.plan().backend() == Plan.Backend.PEER) inferHistories(blocks);
    else listHistories(blocks);
    listedMicros = setup.clock().micros();
    var hot = audits.get(Plan.HOT_SHOW);
    if (hot != null) watcherLag = new WatcherLag(hot.history());
    accept(blocks);
  }

  /** The hot show's last version, or 0 if that show is another worker's. */
  public long hotVersion() {
    var hot = audits.get(Plan.HOT_SHOW);
    return hot == null ? 0 : hot.history().lastVersion();
  }

  public void accept(List<byte[]> blocks) {
    for (var block : blocks) Facts.read(block, this::accept);
  }

  private void accept(int show, Fact fact) {
    facts++;
    var audit = audits.get(show);
    if (audit == null) wrongIn(show).accept("nobody asked it for a hold, yet there is " + fact);
    else audit.accept(fact);
    if (watcherLag != null && fact instanceof Fact.Arrival arrival)
      watcherLag.record(arrival, findings.timeline());
  }

  public long callsMissing() {
    return audits.values().stream().mapToLong(ShowAudit::callsMissing).sum();
  }

  public Findings conclude() {
    var states = new long[HoldState.values().length];
    for (var audit : audits.values()) {
      audit.conclude(listedMicros);
      for (var hold : audit.history().holds()) states[hold.state.ordinal()]++;
    }
    if (ShowAudit.hasDuplicates(
        audits.values().stream().flatMapToLong(ShowAudit::callKeys).toArray())) {
      findings.wrong("two different calls to the provider had the same key");
    }
    findings.count("shows audited", audits.size());
    findings.count("facts audited", facts);
    for (var state : HoldState.values()) {
      findings.count("holds " + state.name().toLowerCase(Locale.ROOT), states[state.ordinal()]);
    }
    return findings;
  }

  private void listHistories(List<byte[]> blocks) {
    var shows = new BitSet();
    if (setup.plan().hot().rate() > 0 && setup.plan().workerOf(Plan.HOT_SHOW) == setup.worker()) {
      shows.set(Plan.HOT_SHOW);
    }
    for (var block : blocks) Facts.read(block, (show, _) -> shows.set(show));
    try (var readers = Executors.newFixedThreadPool(READS_AT_ONCE)) {
      for (int show : shows.stream().toArray()) {
        readers.execute(Fatal.guard(() -> audits.put(show, list(show))));
      }
    }
  }

  private ShowAudit list(int show) {
    try {
      return lister.list(show, seating.seats(show), wrongIn(show));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A peer cannot be read, so its grants must make up a whole history by themselves. */
  private void inferHistories(List<byte[]> blocks) {
    var holdsByShow = new HashMap<Integer, List<ListedHold>>();
    for (var block : blocks) {
      Facts.read(
          block,
          (show, fact) -> {
            var holds = holdsByShow.computeIfAbsent(show, _ -> new ArrayList<>());
            if (fact instanceof Fact.Granted(long version, long buyer, long seats, long hold)) {
              holds.add(new ListedHold(hold, buyer, seats, HoldState.HELD, version, 0, 0));
            }
          });
    }
    holdsByShow.forEach((show, holds) -> {
      var history = new History(seating.seats(show), holds.size(), holds, wrongIn(show));
      audits.put(show, new ShowAudit(setup.plan(), history, wrongIn(show)));
    });
  }

  private Consumer<String> wrongIn(int show) {
    return what -> {
      synchronized (findings) {
        findings.wrong("show " + setup.names().of(show) + ": " + what);
      }
    };
  }
}
