package dev.holdfast.simulator.world;

import static dev.holdfast.simulator.core.Time.micros;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.rebuild.DiskReport;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.StartNote;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.disk.Drive;
import dev.holdfast.simulator.disk.FakeMarkFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One computer, and all that can be done to it. Asking for what is already so does nothing. */
public final class Machine {
  private final NodeId id;
  private final String zone;
  private final String machineName;
  private final Cluster cluster;
  private final Dice dice;
  private final Drive drive;
  private final List<DataFolder> folders = new ArrayList<>();
  private final Map<Long, FakeMarkFile> marksByDisk = new HashMap<>();
  private final List<Object> pauses = new ArrayList<>();
  private @Nullable Loop loop;
  private @Nullable NodeProcess process;
  private boolean joined;
  private boolean destroyed;
  private boolean tamperedWith;
  private long clockErrorMillis;
  private long turnNanos = micros(30);
  private WorkCosts costs = WorkCosts.NONE;

  Machine(NodeId id, String zone, String machineName, Cluster cluster, Dice dice) {
    this.id = id;
    this.zone = zone;
    this.machineName = machineName;
    this.cluster = cluster;
    this.dice = dice;
    drive = new Drive(dice.fork(), cluster.layout.syncNanos());
    folders.add(new DataFolder(cluster.newDiskId()));
  }

  public NodeId id() {
    return id;
  }

  public String zone() {
    return zone;
  }

  /** What its node says of itself. Several nodes may name one machine, and still fail apart. */
  Member member() {
    return new Member(replica(), zone, machineName, 1, Member.State.ACTIVE);
  }

  public ReplicaId replica() {
    return new ReplicaId(id, folder().id());
  }

  public Drive drive() {
    return drive;
  }

  public DataFolder folder() {
    return folders.getLast();
  }

  /** The present folder, and each earlier one as it was when it was lost. */
  public List<DataFolder> everyFolder() {
    return folders;
  }

  public boolean isRunning() {
    return loop != null;
  }

  /** The node, once it takes requests. It may be paused. */
  public Optional<NodeProcess> node() {
    return Optional.ofNullable(process).filter(NodeProcess::isReady);
  }

  public Optional<ShardStatus> status(int shard) {
    return node().flatMap(node -> node.status(shard));
  }

  public void start() {
    if (loop != null || destroyed) {
      return;
    }
    tell("starts");
    var started = new Loop(cluster.scheduler, dice.fork(), () -> costs.eventNanos());
    loop = started;
    cluster.network().setPowered(id, true);
    FoundDisk found = folder().reapply();
    cluster.coordinator().awaitCluster(id, started, () -> join(started, found));
  }

  /** Whether the node has registered with a coordinator, which may since have been lost. */
  boolean hasJoined() {
    return joined;
  }

  /** A node answers a rebuild only while it waits for a coordinator. */
  Optional<DiskReport> report(Generation asked) {
    if (loop == null || loop.isPaused() || joined) {
      return Optional.empty();
    }
    var report = DiskReport.answering(asked, member(), folder().promised(), folder().open());
    folder().promise(report.promised());
    return Optional.of(report);
  }

  private void join(Loop started, FoundDisk found) {
    FakeCoordinator coordinator = cluster.coordinator();
    if (!coordinator.generation().mayFollow(folder().promised())) {
      tell("refuses a coordinator that has been replaced");
      kill();
    } else if (coordinator.isFoundRolledBack(
        id, found, folder().receipt(coordinator.generation()))) {
      tell("refuses a coordinator that has been rolled back");
      kill();
      cluster.machines().stream().filter(Machine::hasJoined).forEach(Machine::kill);
    } else if (found.lastRun() > 0 && !coordinator.roster().members().containsKey(id)) {
      tell("took no part in the rebuild, and must start empty");
      wipeDisk();
      start();
    } else {
      joined = true;
      FoundDisk judged = noteRun(found);
      coordinator.register(
          replica(),
          zone,
          machineName,
          StartNote.markedRunOf(mark()),
          found.shardsHeld(),
          started,
          registration ->
              process = new NodeProcess(cluster, this, started, dice.fork(), registration, judged));
    }
  }

  private FoundDisk noteRun(FoundDisk found) {
    Optional<Peer> lastCounted = cluster.coordinator().lastRunOn(replica());
    if (folder()
        .runNote()
        .showsRollback(found, lastCounted, cluster.coordinator().progressOn(replica()))) {
      return found.rolledBack();
    }
    folder().noteRun(cluster.coordinator().nextRunOf(id));
    return found;
  }

  /** As by kill -9: the page cache and the mark stay, and what the process had only queued goes. */
  public void kill() {
    if (loop != null) {
      tell("is killed");
      stop();
      dropUnsynced();
    }
  }

  /** Nothing closes its connections, and the mark is gone. */
  public void cutPower() {
    tell("loses power");
    cluster.network().setPowered(id, false);
    stop();
    dropUnsynced();
    marksByDisk.clear();
  }

  /** It never comes back. */
  public void destroy() {
    cutPower();
    tell("is gone for good");
    destroyed = true;
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  /** Returns what ends this pause. The process wakes when no other holds it. */
  public Runnable pause() {
    if (loop == null) {
      return () -> {};
    }
    if (!loop.isPaused()) {
      tell("is paused");
      loop.pause();
    }
    var pause = new Object();
    pauses.add(pause);
    return () -> {
      if (pauses.remove(pause) && pauses.isEmpty()) {
        resume();
      }
    };
  }

  /** Ends every pause. */
  public void resume() {
    pauses.clear();
    if (loop != null && loop.isPaused()) {
      tell("wakes");
      loop.resume();
    }
  }

  /**
   * As on a host with no CPU left: the process runs in fits, between stalls of about this long.
   * Returns what ends that.
   */
  public Runnable starve(long stallNanos) {
    var starvation = new Starvation(this, cluster.scheduler, dice.fork(), stallNanos);
    starvation.stall();
    return starvation::end;
  }

  public void wipeDisk() {
    replaceFolder(new DataFolder(cluster.newDiskId()), "gets an empty disk");
  }

  public void restoreDisk(DataFolder image) {
    replaceFolder(image.image(), "gets an old copy of its disk");
  }

  /**
   * Takes a snapshot of the machine with its memory, and so with its mark. Returns what puts both
   * back, and leaves the node to be started.
   */
  public Runnable snapshotWithMemory() {
    DataFolder image = folder().image();
    var mark = mark().read();
    return () -> {
      cutPower();
      restoreDisk(image);
      mark.ifPresent(mark()::write);
    };
  }

  public void damageDisk(String how, Consumer<DataFolder> damage) {
    kill();
    DataFolder damaged = folder().image();
    damage.accept(damaged);
    replaceFolder(damaged, "has " + how);
  }

  public long clockErrorMillis() {
    return clockErrorMillis;
  }

  public void setClockError(long millis) {
    if (millis != clockErrorMillis) {
      tell("has its clock off by " + millis + " ms");
    }
    long stepMillis = millis - clockErrorMillis;
    clockErrorMillis = millis;
    if (process != null) {
      process.onClockStep(stepMillis);
    }
  }

  public void setTurnNanos(long nanos) {
    turnNanos = nanos;
  }

  public void setCosts(WorkCosts costs) {
    this.costs = costs;
  }

  WorkCosts costs() {
    return costs;
  }

  /** Whether the disk has been harmed since a node last saved its verdict on it. */
  boolean isTamperedWith() {
    return tamperedWith;
  }

  void verdictSaved() {
    tamperedWith = false;
  }

  FakeMarkFile mark() {
    return marksByDisk.computeIfAbsent(folder().id(), _ -> new FakeMarkFile());
  }

  long turnNanos() {
    return turnNanos;
  }

  @Override
  public String toString() {
    return id.name();
  }

  private void replaceFolder(DataFolder folder, String what) {
    kill();
    tell(what);
    folders.add(folder);
    tamperedWith = true;
  }

  private void stop() {
    if (loop != null) {
      loop.kill();
      cluster.network().stopListening(id);
    }
    if (process != null) {
      process.died();
    }
    pauses.clear();
    joined = false;
    loop = null;
    process = null;
  }

  private void dropUnsynced() {
    if (folder().crash(dice)) {
      cluster.story.count(Moment.UNSYNCED_WRITES_LOST);
    }
  }

  private void tell(String what) {
    cluster.story.tell(id, () -> what);
  }
}
