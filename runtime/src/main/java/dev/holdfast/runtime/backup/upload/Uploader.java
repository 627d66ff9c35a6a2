package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.port.Store;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.upload.ShardUpload.Portion;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.RuntimePorts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the applied entries of a node's shards, one file at a time. For the loop only.
 *
 * <p>Each period it makes a <em>cut</em>: it notes the clock, and where each log that has grown
 * ends. The file with which all of those ends are reached has the cut's time as its frontier. No
 * write ever waits for any of this. If the bucket is away for long, the replicas let go of the
 * entries, and the shard gets a new base.
 */
final class Uploader {
  /** The marker is read again after so many periods, in case the folder has been emptied. */
  private static final int MARKER_PERIODS = 20;

  /** After a write anywhere in the cluster, the node keeps its pace for so many periods. */
  private static final int BUSY_PERIODS = 4;

  private final ContinuousBackup node;
  private final Site site;
  private final BackupSettings settings;
  private final Errands errands;
  private final Clock clock;
  private final Supplier<Marker> proposals;
  private final Bases bases;
  private final Pruner pruner;
  private final SortedMap<Integer, ShardUpload> owned = new TreeMap<>();

  /** Those that were served last come last, so that a backlog starves no shard. */
  private final SequencedSet<ShardUpload> active = new LinkedHashSet<>();

  /** Since when each has had progress that its log does not show, oldest first. */
  private final SequencedMap<ShardUpload, Long> unrecorded = new LinkedHashMap<>();

  private @Nullable FileSeries series;
  private @Nullable Upload upload;
  private @Nullable Cut cut;
  private boolean isWorking;
  private boolean hasBacklog;
  private boolean isMarkerInDoubt = true;
  private long markerReadNanos;
  private long dueNanos;
  private long busyUntilNanos;
  private long lastCutNanos;
  private long reachedNanos;
  private long uploadedBytes;
  private String failure = "";

  private record Cut(long millis, long nanos) {}

  private record Upload(FileSeries.Draft file, List<Portion> portions, @Nullable Cut reached) {}

  Uploader(
      ContinuousBackup node,
      Site site,
      Supplier<Marker> proposals,
      Store store,
      RuntimePorts ports) {
    this.node = node;
    this.site = site;
    this.proposals = proposals;
    settings = site.settings();
    clock = ports.clock();
    errands = new Errands(site.threads(), ports.loop());
    bases = new Bases(store, site, errands, node.clock, this::review);
    pruner = new Pruner(site, errands);
    reachedNanos = clock.nanos();
    dueNanos = reachedNanos;
    lastCutNanos = reachedNanos;
    hurry();
  }

  LogClock clock() {
    return node.clock;
  }

  void add(ShardUpload shard) {
    owned.put(shard.shard(), shard);
    if (series != null) {
      shard.begin(series.backup().id(), shard.beginning().sinceMillis());
    }
  }

  void activate(ShardUpload shard) {
    active.add(shard);
  }

  void release(ShardUpload shard, boolean wasClaimed) {
    owned.remove(shard.shard(), shard);
    active.remove(shard);
    unrecorded.remove(shard);
    bases.forget(shard);
    if (series != null && wasClaimed) {
      series.release(shard.shard());
    }
  }

  /** Some node has writes, which no restore can reach until this node's frontier has too. */
  void hurry() {
    busyUntilNanos = clock.nanos() + BUSY_PERIODS * settings.periodNanos();
  }

  BackupStanding standing() {
    long sinceNanos = Math.min(reachedNanos, bases.lackingSinceNanos().orElse(reachedNanos));
    String why =
        Stream.of(failure, bases.failure(), pruner.failure())
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElse("");
    return new BackupStanding(
        series == null ? 0 : series.backup().id(),
        TimeUnit.NANOSECONDS.toMillis(clock.nanos() - sinceNanos),
        bases.lacking(),
        uploadedBytes + bases.uploadedBytes(),
        why);
  }

  long nanosUntilDue() {
    return isWorking || (bases.hasWork() && failure.isEmpty())
        ? 0
        : Math.max(0, dueNanos - clock.nanos());
  }

  /** A node that is cut off may have been deposed, so it vouches for nothing new. */
  void tick(boolean isCutOff) {
    long nowNanos = clock.nanos();
    while (!unrecorded.isEmpty()
        && nowNanos - unrecorded.firstEntry().getValue() >= settings.ledgerNanos()) {
      unrecorded.pollFirstEntry().getKey().record();
    }
    if (series != null && failure.isEmpty()) {
      bases.tick(series.backup(), nowNanos);
      if (owned.containsKey(0)) {
        pruner.tick(series.backup(), Math.min(node.clock.now(), node.clock.wallMillis()), nowNanos);
      }
    } else {
      bases.abandon();
    }
    if (isWorking || nowNanos < dueNanos) {
      return;
    }
    if (isMarkerInDoubt || nowNanos - markerReadNanos > MARKER_PERIODS * settings.periodNanos()) {
      Marker proposed = proposals.get();
      work(() -> proposed.settleIn(site.bucket()), this::onMarker);
    } else if (upload != null) {
      send(upload);
    } else if (cut == null && !isCutOff && isCutDue(nowNanos)) {
      cut(nowNanos);
    } else if (cut == null) {
      dueNanos = nextPeriodNanos();
    }
    if (!isWorking && cut != null && isWorthAFile(cut, nowNanos)) {
      isWorking = true;
      new Gathering(List.copyOf(active).iterator()).run();
    }
  }

  private boolean isCutDue(long nowNanos) {
    return !active.isEmpty()
        || nowNanos < busyUntilNanos
        || nowNanos - lastCutNanos >= settings.idleNanos() - settings.periodNanos() / 2;
  }

  private void cut(long nowNanos) {
    cut = new Cut(node.clock.cut(), nowNanos);
    lastCutNanos = nowNanos;
    active.forEach(ShardUpload::onCut);
    node.tellPeers(!active.isEmpty());
  }

  /** A shard that has no majority holds the frontier back, but not the other shards' entries. */
  private boolean isWorthAFile(Cut pending, long nowNanos) {
    return hasBacklog
        || nowNanos - pending.nanos >= settings.periodNanos()
        || active.stream().allMatch(ShardUpload::hasAppliedCut);
  }

  /** All nodes cut at about the same moments, since a restore gets only as far as the slowest. */
  private long nextPeriodNanos() {
    long period = settings.periodNanos();
    long millis = Math.floorMod(node.clock.wallMillis(), TimeUnit.NANOSECONDS.toMillis(period));
    return clock.nanos() + period - TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private void onMarker(Marker marker) {
    isMarkerInDoubt = false;
    markerReadNanos = clock.nanos();
    if (series == null || !series.backup().equals(marker)) {
      boolean isFirst = series == null;
      series = new FileSeries(marker, node.self(), site);
      upload = null;
      cut = null;
      for (ShardUpload shard : owned.values()) {
        shard.begin(marker.id(), isFirst ? shard.beginning().sinceMillis() : node.clock.now());
      }
    }
  }

  private void compose(Map<ShardUpload, Portion> portions) {
    FileSeries files = Objects.requireNonNull(series);
    long nowMillis = node.clock.now();
    Cut reached = active.stream().allMatch(it -> it.reachesCutWith(portions.get(it))) ? cut : null;
    if (reached != null) {
      files.advanceTo(reached.millis);
      cut = null;
    }
    var notices = new ArrayList<Notice>();
    var spans = new ArrayList<LogFile.Filled>();
    for (Portion portion : portions.values()) {
      notices.addAll(portion.notices());
      Optional.ofNullable(portion.span()).ifPresent(spans::add);
    }
    boolean isRoll = files.isRollDue(nowMillis);
    var claims = new ArrayList<Claim>();
    for (ShardUpload shard : isRoll ? owned.values() : active) {
      if (!shard.isAnnounced()) {
        notices.add(shard.beginning());
      }
      Optional.ofNullable(shard.claimWith(portions.get(shard), nowMillis, isRoll))
          .ifPresent(claims::add);
    }
    FileSeries.Draft file = files.next(nowMillis, node.format(), notices, claims, spans);
    send(new Upload(file, List.copyOf(portions.values()), reached));
  }

  /** A file that fails is sent again unchanged, since the first attempt may yet arrive. */
  private void send(Upload next) {
    upload = next;
    FileSeries.Draft file = next.file;
    work(
        () -> {
          byte[] bytes =
              LogFile.encode(file.name(), file.header(), file.spans(), site.compression());
          site.bucket().put(file.name().toString(), bytes);
          return bytes.length;
        },
        bytes -> onUploaded(next, bytes));
  }

  private void onUploaded(Upload done, int bytes) {
    upload = null;
    failure = "";
    uploadedBytes += bytes;
    reachedNanos = done.reached == null ? reachedNanos : done.reached.nanos;
    for (Portion portion : done.portions) {
      portion.of().onUploaded(portion, done.file.name().millis());
      review(portion.of());
    }
    if (done.file.name().isRoll()) {
      owned.values().forEach(this::review);
    }
    active.removeIf(ShardUpload::rests);
    boolean isLate = clock.nanos() - lastCutNanos > settings.periodNanos();
    dueNanos = hasBacklog || (cut == null && isLate) ? clock.nanos() : nextPeriodNanos();
  }

  private void review(ShardUpload shard) {
    if (shard.isFenced()) {
      return;
    }
    if (shard.needsBase(node.clock.last(), settings)) {
      bases.want(shard, clock.nanos());
    }
    if (shard.isRecordUrgent()) {
      unrecorded.remove(shard);
      shard.record();
    } else if (!shard.isRecorded()) {
      unrecorded.putIfAbsent(shard, clock.nanos());
    }
  }

  private <T> void work(Errands.Job<T> job, Consumer<T> done) {
    isWorking = true;
    errands.run(
        job,
        result -> {
          isWorking = false;
          done.accept(result);
        },
        why -> {
          isWorking = false;
          isMarkerInDoubt = true;
          failure = why;
          dueNanos = clock.nanos() + 2 * settings.periodNanos();
        });
  }

  /** Gathers one file's entries. It goes on later whenever some must be read from the archive. */
  private final class Gathering {
    private final Iterator<ShardUpload> shards;
    private final Map<ShardUpload, Portion> portions = new LinkedHashMap<>();
    private long bytes;
    private boolean isRunning;
    private boolean isWaiting;
    private boolean wasArchived;

    Gathering(Iterator<ShardUpload> shards) {
      this.shards = shards;
    }

    void run() {
      isRunning = true;
      while (!isWaiting && shards.hasNext() && bytes < settings.fileBytes()) {
        ShardUpload shard = shards.next();
        if (active.remove(shard)) {
          active.add(shard);
          isWaiting = true;
          shard.collect(settings.fileBytes() - bytes, this::add);
        }
      }
      isRunning = false;
      if (!isWaiting) {
        hasBacklog = wasArchived || bytes >= settings.fileBytes();
        compose(portions);
      }
    }

    private void add(Portion portion) {
      portions.put(portion.of(), portion);
      bytes += portion.bytes();
      isWaiting = false;
      if (!isRunning) {
        wasArchived = true;
        run();
      }
    }
  }
}
