package dev.holdfast.runtime.backup.upload;

import static java.util.stream.Collectors.toSet;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.read.Archive;
import dev.holdfast.runtime.backup.read.ReadBack;
import dev.holdfast.runtime.backup.read.ShardChain;
import dev.holdfast.runtime.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows how far behind the backup is. One node reads the place back as a restore would, tells the
 * others what it finds, and removes old files. Two that do so at once do no harm. If none does, the
 * lag grows on every node. For the loop only.
 */
final class BackupWatch {
  /** A look lists each run's files, so they are made less often among many. */
  private static final long NANOS_PER_RUN = 20_000_000;

  private final NodeId self;
  private final Site site;
  private final BackupSettings settings;
  private final Errands errands;
  private final Clock clock;
  private final LogClock logClock;
  private final Consumer<Word> onFound;
  private final Pruner pruner;
  private final long startedNanos;
  private final Map<NodeId, Heard> peers = new TreeMap<>();
  private @Nullable Marker marker;
  private @Nullable ReadBack reading;
  private Verdict verdict = Verdict.NONE;
  private boolean isReachable;
  private boolean isLooking;
  private long readsSinceMillis;
  private long momentSeenNanos;
  private long earliestNanos;
  private long latestNanos;
  private long recountNanos;
  private long ownFrontierMillis;
  private String failure = "";

  private record Heard(long nanos, long backup, long readsSinceMillis) {}

  BackupWatch(
      NodeId self,
      Site site,
      Errands errands,
      Clock clock,
      LogClock logClock,
      Consumer<Word> onFound) {
    this.self = self;
    this.site = site;
    this.errands = errands;
    this.clock = clock;
    this.logClock = logClock;
    this.onFound = onFound;
    settings = site.settings();
    pruner = new Pruner(site, errands);
    startedNanos = clock.nanos();
    momentSeenNanos = startedNanos;
  }

  /**
   * The backup's time may stand still, or begin an era, so the node's own counts too. News cannot
   * have been held up for longer than the node has run.
   */
  long lagMillis() {
    long seenMillis = TimeUnit.NANOSECONDS.toMillis(clock.nanos() - momentSeenNanos);
    long nowMillis = logClock.now();
    long upNanos = clock.nanos() - startedNanos;
    if (nowMillis == 0) {
      // No shard has opened since an outage. No moment is later than what the nodes' disks say.
      long knownMillis =
          verdict.backup() != 0
              ? verdict.momentMillis()
              : upNanos > 4 * settings.periodNanos() ? logClock.floorMillis() : 0;
      return Math.max(
          seenMillis, knownMillis > 1 ? clock.wallMillis() - Eras.dateOf(knownMillis) : 0);
    }
    long delayMillis =
        Math.min(logClock.possibleDelayMillis(), TimeUnit.NANOSECONDS.toMillis(upNanos));
    return verdict.backup() == 0 || Eras.of(nowMillis) != Eras.of(verdict.momentMillis())
        ? seenMillis
        : Math.max(seenMillis, nowMillis + delayMillis - verdict.momentMillis());
  }

  Verdict verdict() {
    return verdict;
  }

  String failure() {
    return reading == null ? "" : failure.isEmpty() ? pruner.failure() : failure;
  }

  Word word() {
    return wordWith(List.of(), List.of());
  }

  /** Returns whether the peer was not known. */
  boolean hear(NodeId peer, Word word) {
    hear(word.verdict());
    return peers.put(peer, new Heard(clock.nanos(), word.backup(), word.readsSinceMillis()))
        == null;
  }

  void hear(Verdict other) {
    boolean isOfThisPlace = marker == null ? other.backup() != 0 : other.backup() == marker.id();
    if (isOfThisPlace && other.millis() >= verdict.millis()) {
      if (other.momentMillis() > verdict.momentMillis()) {
        momentSeenNanos = clock.nanos();
      }
      verdict = other;
    }
  }

  /** Nobody reads the place back until a shard has opened. Any verdict overrules this. */
  void hearOfReached(Marker backup, long reachedMillis) {
    if (reachedMillis > Reached.NOTHING_YET) {
      hear(new Verdict(backup.id(), 1, reachedMillis));
    }
  }

  void forget(NodeId peer) {
    peers.remove(peer);
  }

  int peersHeard() {
    return peers.size();
  }

  /** Returns the ids of the backups that peers reach, wherever those are. */
  Set<Long> reachedByPeers() {
    forgetSilentPeers();
    return peers.values().stream().map(Heard::backup).filter(it -> it != 0).collect(toSet());
  }

  void onMarker(Marker found) {
    marker = found;
    reading = null;
    if (verdict.backup() != found.id()) {
      verdict = Verdict.NONE;
    }
  }

  /** The other nodes' files of that moment should arrive at about the same time. */
  void onOwnFrontier(long millis) {
    if (!isAwaitingOwnFrontier()) {
      earliestNanos = Math.max(earliestNanos, clock.nanos() + settings.periodNanos() / 2);
    }
    ownFrontierMillis = millis;
  }

  long nanosUntilDue() {
    return reading == null
        ? Long.MAX_VALUE
        : isLooking ? 0 : Math.max(0, dueNanos() - clock.nanos());
  }

  void tick(boolean reachesPlace) {
    isReachable = reachesPlace;
    Marker backup = marker;
    if (backup != null && reading != null && !isLooking && clock.nanos() >= dueNanos()) {
      if (hasSenior(backup)) {
        reading = null;
      } else {
        look(backup, reading);
      }
    }
  }

  /**
   * Takes the reading over if no peer has it, and none comes before this node by name. If no node
   * can upload, the first still tries, since the place may only be full of files that are due to
   * go.
   */
  void volunteer(boolean seesMarker) {
    Marker backup = marker;
    forgetSilentPeers();
    if (backup != null
        && reading == null
        && (isReachable || (seesMarker && isFirstAndNoPeerUploads()))
        && logClock.now() > 0
        && clock.nanos() - startedNanos >= 2 * settings.periodNanos()
        && peers.entrySet().stream()
            .filter(it -> it.getValue().backup == backup.id())
            .noneMatch(
                it -> it.getValue().readsSinceMillis > 0 || it.getKey().compareTo(self) < 0)) {
      var archive = new Archive(site.bucket(), backup, site.compression(), site.readers());
      reading = new ReadBack(archive, settings.slackMillis());
      readsSinceMillis = logClock.now();
      failure = "";
      latestNanos = clock.nanos();
      pruner.onUnwatchedTime(latestNanos);
      earliestNanos = latestNanos;
      recountNanos = latestNanos;
    }
  }

  private boolean isFirstAndNoPeerUploads() {
    return peers.entrySet().stream()
        .allMatch(it -> it.getValue().backup == 0 && it.getKey().compareTo(self) > 0);
  }

  private boolean hasSenior(Marker backup) {
    forgetSilentPeers();
    return peers.entrySet().stream()
        .filter(it -> it.getValue().backup == backup.id() && it.getValue().readsSinceMillis > 0)
        .anyMatch(it ->
            !isReachable
                || it.getValue().readsSinceMillis < readsSinceMillis
                || (it.getValue().readsSinceMillis == readsSinceMillis
                    && it.getKey().compareTo(self) < 0));
  }

  private void forgetSilentPeers() {
    peers.values().removeIf(it -> clock.nanos() - it.nanos > settings.silenceNanos());
  }

  private boolean isAwaitingOwnFrontier() {
    return verdict.momentMillis()
        < ownFrontierMillis - TimeUnit.NANOSECONDS.toMillis(settings.periodNanos()) / 2;
  }

  private long dueNanos() {
    return isAwaitingOwnFrontier() ? Math.min(earliestNanos, latestNanos) : latestNanos;
  }

  private void look(Marker backup, ReadBack reader) {
    long beganNanos = clock.nanos();
    long nowMillis = logClock.now();
    boolean isRecount = beganNanos >= recountNanos || pruner.isDue(beganNanos);
    isLooking = true;
    errands.run(
        () -> reader.look(nowMillis, isRecount),
        found -> {
          isLooking = false;
          failure = "";
          if (found.isEmpty() || reading != reader) {
            latestNanos = beganNanos;
            return;
          }
          long pauseNanos =
              Math.max(2 * settings.periodNanos(), found.get().runs() * NANOS_PER_RUN);
          earliestNanos = beganNanos + pauseNanos;
          latestNanos =
              found.get().isInDoubt()
                  ? earliestNanos
                  : Math.max(
                      earliestNanos,
                      beganNanos + settings.idleNanos() + 2 * settings.periodNanos());
          if (isRecount) {
            recountNanos = beganNanos + settings.recountNanos();
          }
          onFinding(backup, found.get(), isRecount);
        },
        why -> {
          isLooking = false;
          failure = "the backup cannot be read back: " + why;
          pruner.onUnwatchedTime(clock.nanos());
          earliestNanos = clock.nanos() + 2 * settings.periodNanos();
          latestNanos = earliestNanos;
        });
  }

  private void onFinding(Marker backup, ReadBack.Finding found, boolean isRecount) {
    // A node may have begun an era, and lost its disk before any other had noted that.
    logClock.hear(found.newestFileMillis());
    pruner.onLook(found.newestFileMillis(), !isReachable, clock.nanos());
    long moment = found.momentMillis();
    if (moment == ShardChain.NONE) {
      // A shard that has long had no owner is in no recent file, and its moment has not changed.
      boolean isAsBefore = verdict.backup() != 0 && !found.hasLosses();
      moment = isAsBefore ? verdict.momentMillis() : found.beganMillis();
    }
    hear(new Verdict(backup.id(), Math.max(verdict.millis() + 1, logClock.now()), moment));
    if (isRecount && pruner.isDue(clock.nanos())) {
      pruner.prune(backup, found.momentMillis(), clock.nanos());
    }
    onFound.accept(
        wordWith(found.holes(), found.unrolled().stream().map(LogName::toString).toList()));
  }

  private Word wordWith(List<ReadBack.Hole> holes, List<String> unrolled) {
    return new Word(
        marker != null && isReachable ? marker.id() : 0,
        reading == null ? 0 : readsSinceMillis,
        verdict,
        holes,
        unrolled);
  }
}
