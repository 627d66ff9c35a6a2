package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Store;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.read.ReadBack;
import dev.holdfast.runtime.backup.upload.ShardUpload.Portion;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.RuntimePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the applied entries of a node's shards, one file at a time. For the loop only.
 *
 * <p>Each period it makes a <em>cut</em>: it notes the clock, and where each log that has grown
 * ends. The file with which all of those ends are reached has the cut's time as its {@link
 * Frontier}. No write ever waits for any of this. If the bucket is away for so long that the
 * backlog passes its bound, shards give theirs up, and get new bases.
 */
final class Uploader {
  /** The marker is read again after so many periods, in case the folder has been emptied. */
  private static final int MARKER_PERIODS = 20;

  /** After a write anywhere in the cluster, the node keeps its pace for so many periods. */
  private static final int BUSY_PERIODS = 4;

  private static final int NEW_PERIODS = 3;

  private final ContinuousBackup node;
  private final Site site;
  private final BackupSettings settings;
  private final Errands errands;
  private final Clock clock;
  private final Store store;
  private final RuntimePorts ports;
  private final Supplier<Marker> proposals;
  private final Bases bases;
  private final BackupWatch watch;
  private final OwnShards shards;
  private final long startedNanos;

  private @Nullable FileSeries series;
  private @Nullable Upload upload;
  private @Nullable Frontier cut;
  private int seriesCount;
  private boolean isWorking;
  private boolean hasBacklog;
  private boolean isMarkerInDoubt = true;
  private boolean isMarkerAbsent;
  private boolean hasJudgedNote;
  private int notesUnderWay;
  private long notedStepMillis;
  private long toldBackup;
  private long eraBeganMillis;
  private long notedSettlements;
  private long markerReadNanos;
  private long dueNanos;
  private long choresNanos;
  private long busyUntilNanos;
  private long lastCutNanos;
  private long lastCutIdlePeriod;
  private long toldNanos;
  private long reachedNanos;
  private long failingSinceNanos;
  private long uploadedBytes;
  private String failure = "";

  private record Upload(
      FileSeries.Draft file, List<Portion> portions, @Nullable Frontier reached) {}

  Uploader(
      ContinuousBackup node,
      Site site,
      Supplier<Marker> proposals,
      Store store,
      RuntimePorts ports) {
    this.node = node;
    this.site = site;
    this.proposals = proposals;
    this.store = store;
    this.ports = ports;
    settings = site.settings();
    clock = ports.clock();
    errands = new Errands(site.threads(), ports.loop());
    bases = new Bases(store, site, errands, node.clock, this::review);
    watch = new BackupWatch(node.self().node(), site, errands, clock, node.clock, this::onFound);
    shards = new OwnShards(settings, clock);
    startedNanos = clock.nanos();
    reachedNanos = startedNanos;
    dueNanos = reachedNanos;
    lastCutNanos = reachedNanos;
    choresNanos = reachedNanos;
    toldNanos = reachedNanos;
    hurry();
  }

  LogClock clock() {
    return node.clock;
  }

  OwnShards shards() {
    return shards;
  }

  BackupWatch watch() {
    return watch;
  }

  void add(ShardUpload shard) {
    shards.add(shard);
    if (series != null) {
      shard.begin(series.backup().id());
    }
    if (node.format() >= Backlog.FIRST_FORMAT) {
      shard.keepBacklog();
    }
    shard.renewStamp();
  }

  void release(ShardUpload shard, boolean wasClaimed) {
    shards.remove(shard);
    bases.forget(shard);
    if (series != null && wasClaimed) {
      series.release(shard.shard());
    }
  }

  /** Some node has writes, which no restore can reach until this node's frontier has too. */
  void hurry() {
    busyUntilNanos = clock.nanos() + BUSY_PERIODS * settings.periodNanos();
  }

  /** Takes a voter's answer to a cut. */
  void onAnswer(NodeId voter, long cutMillis, long sum) {
    if (cut != null && cut.millis() == cutMillis) {
      cut.onAnswer(voter, sum);
    }
  }

  /** Mends what the node that reads the backup back has missed in it. */
  void heal(Word word) {
    FileSeries files = series;
    if (files == null || files.backup().id() != word.verdict().backup()) {
      return;
    }
    for (ReadBack.Hole hole : word.holes()) {
      shards
          .get(hole.shard())
          .ifPresent(shard -> {
            shard.onHole(hole.baseMillis());
            review(shard);
          });
    }
    word.unrolled().forEach(name -> LogName.parse(name).ifPresent(files::rollAfter));
  }

  /** Whether all that was saved by then has been uploaded, or the uploads are failing. */
  boolean isDoneWith(long nanos) {
    return reachedNanos >= nanos || !failure.isEmpty();
  }

  BackupStanding standing() {
    String why =
        Stream.of(failure, bases.failure(), watch.failure())
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElse("");
    return new BackupStanding(
        series == null ? 0 : series.backup().id(),
        watch.lagMillis(),
        bases.lacking(),
        uploadedBytes + bases.uploadedBytes(),
        why);
  }

  long nanosUntilDue() {
    return isWorking || (bases.hasWork() && failure.isEmpty())
        ? 0
        : Math.min(watch.nanosUntilDue(), Math.max(0, dueNanos - clock.nanos()));
  }

  /** A node that is cut off would only wait in vain for a cut to be confirmed. */
  void tick(boolean isCutOff, Set<Integer> shortOfDisk) {
    long nowNanos = clock.nanos();
    shards.tick(node.format());
    watch.tick(!isMarkerAbsent && !isFailingFor(settings.idleNanos()));
    if (nowNanos >= choresNanos) {
      choresNanos = nowNanos + settings.periodNanos() / 2;
      doChores(nowNanos, shortOfDisk);
      if (series != null && !isCutOff && node.clock.isShared()) {
        series.witness().see(node.clock.now(), nowNanos, node.format());
      }
    }
    if (series != null && failure.isEmpty()) {
      bases.tick(series.backup(), nowNanos);
    } else if (isFailingFor(settings.awayNanos())) {
      bases.abandon();
    }
    if (cut != null && nowNanos - cut.nanos() >= settings.periodNanos() / 2) {
      cut.askForRounds();
    }
    if (isWorking || nowNanos < dueNanos) {
      return;
    }
    if (isMarkerInDoubt || nowNanos - markerReadNanos > MARKER_PERIODS * settings.periodNanos()) {
      readMarker(nowNanos);
    } else if (upload != null) {
      send(upload);
    } else if (cut == null && !isCutOff && node.clock.last() > 0 && isCutDue(nowNanos)) {
      cut(nowNanos);
    } else if (cut == null) {
      dueNanos = nextPeriodNanos();
    }
    if (!isWorking && cut != null && isWorthAFile(cut, nowNanos)) {
      gather();
    }
  }

  private void doChores(long nowNanos, Set<Integer> shortOfDisk) {
    node.clock.review(node.format() >= Eras.FIRST_FORMAT);
    noteStep(node.format() >= Eras.FIRST_FORMAT ? node.clock.unfollowedMillis() : 0);
    if (!hasJudgedNote && node.clock.isSettled()) {
      hasJudgedNote = true;
      if (Eras.of(site.note().found()) > Eras.of(node.clock.last())) {
        onDisk(TimeNote::dropFound);
      }
    }
    boolean isNewEra = Eras.of(node.clock.now()) != Eras.of(eraBeganMillis);
    if (isNewEra || node.clock.settlements() != notedSettlements) {
      eraBeganMillis = isNewEra ? node.clock.last() : eraBeganMillis;
      notedSettlements = node.clock.settlements();
      List.copyOf(shards.all()).forEach(ShardUpload::renewStamp);
      hurry();
    }
    watch.volunteer(!isMarkerAbsent);
    shards.spare(shortOfDisk);
    if (!hasLooked()) {
      return;
    }
    if (isNew(nowNanos)
        || toldBackup != watch.word().backup()
        || nowNanos - toldNanos > settings.idleNanos() + settings.periodNanos()) {
      toldNanos = nowNanos;
      toldBackup = watch.word().backup();
      node.tellPeers(false, 0, watch.word());
      shards.noteIfStale(watch.verdict(), watch.lagMillis());
      if (isFailingFor(settings.awayNanos())) {
        shards.giveUpUseless();
      }
    }
  }

  /** One that has been followed stays noted, since no file may say so yet. */
  private void noteStep(long millis) {
    if (notesUnderWay == 0
        && millis != notedStepMillis
        && (millis > 0 || node.clock.last() < notedStepMillis)) {
      notedStepMillis = millis;
      onDisk(note -> note.saveForNow(millis));
    }
  }

  private void onDisk(Consumer<TimeNote> change) {
    notesUnderWay++;
    errands.run(
        () -> {
          change.accept(site.note());
          return change;
        },
        _ -> notesUnderWay--,
        _ -> notesUnderWay--);
  }

  private boolean isFailingFor(long nanos) {
    return !failure.isEmpty() && clock.nanos() - failingSinceNanos >= nanos;
  }

  private void onFound(Word word) {
    node.tellPeers(false, 0, word);
    heal(word);
  }

  private boolean isCutDue(long nowNanos) {
    return !shards.active().isEmpty()
        || nowNanos < busyUntilNanos
        || idlePeriod() != lastCutIdlePeriod;
  }

  private long idlePeriod() {
    return node.clock.courseMillis() / TimeUnit.NANOSECONDS.toMillis(settings.idleNanos());
  }

  private void cut(long nowNanos) {
    cut = new Frontier(node.clock.cut(), nowNanos, node.voters, shards.all());
    lastCutNanos = nowNanos;
    toldNanos = nowNanos;
    lastCutIdlePeriod = idlePeriod();
    shards.active().forEach(ShardUpload::onCut);
    node.tellPeers(!shards.active().isEmpty(), cut.millis(), watch.word());
    shards.noteIfStale(watch.verdict(), watch.lagMillis());
  }

  /** A shard that has no majority holds the frontier back, but not the other shards' entries. */
  private boolean isWorthAFile(Frontier pending, long nowNanos) {
    return hasBacklog
        || (!shards.active().isEmpty() && nowNanos - pending.nanos() >= settings.periodNanos())
        || (pending.isConfirmed() && shards.active().stream().allMatch(ShardUpload::hasAppliedCut));
  }

  /** All nodes cut at about the same moments, since a restore gets only as far as the slowest. */
  private long nextPeriodNanos() {
    long period = settings.periodNanos();
    long millis = Math.floorMod(node.clock.courseMillis(), TimeUnit.NANOSECONDS.toMillis(period));
    return clock.nanos() + period - TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private void readMarker(long nowNanos) {
    var search =
        new MarkerSearch(
            site,
            proposals.get(),
            !isNew(nowNanos) || watch.peersHeard() >= node.peerCount(),
            !shards.all().isEmpty(),
            watch.verdict().backup() == 0,
            ownBackups(),
            watch.reachedByPeers());
    work(
        search::run,
        found -> {
          switch (found) {
            case MarkerSearch.Found(Marker marker, long reachedMillis) -> {
              onMarker(marker);
              watch.hearOfReached(marker, reachedMillis);
            }
            case MarkerSearch.Absent(String why) -> onNoMarker(why);
          }
        });
  }

  private Set<Long> ownBackups() {
    return Stream.concat(
            Stream.of(series == null ? 0 : series.backup().id(), watch.verdict().backup()),
            shards.all().stream().map(it -> it.ledger().backup()))
        .filter(it -> it != 0)
        .collect(Collectors.toSet());
  }

  /** Until then, its word would make peers think that it finds no backup. */
  boolean hasLooked() {
    return series != null || isMarkerAbsent || !failure.isEmpty();
  }

  /** Whether it may not have heard from its peers yet. */
  private boolean isNew(long nowNanos) {
    return nowNanos - startedNanos < NEW_PERIODS * settings.periodNanos();
  }

  private void onNoMarker(String why) {
    isMarkerAbsent = true;
    isMarkerInDoubt = true;
    dueNanos = clock.nanos() + settings.periodNanos() / 5;
    if (!why.isEmpty()) {
      onFailure(why);
    }
  }

  private void onMarker(Marker marker) {
    isMarkerAbsent = false;
    isMarkerInDoubt = false;
    markerReadNanos = clock.nanos();
    if (series == null || !series.backup().equals(marker)) {
      series = new FileSeries(marker, node.self(), seriesCount++, site);
      upload = null;
      cut = null;
      watch.onMarker(marker);
      shards.all().forEach(it -> it.begin(marker.id()));
    }
  }

  private void gather() {
    isWorking = true;
    if (Objects.requireNonNull(series).endsBeforeEraOf(eraBeganMillis)
        && node.clock.now() - eraBeganMillis > Eras.STEP_MILLIS) {
      // Readers take an era to begin with its first file, though the place was away then.
      compose(new Gathering(List.of(), 0), eraBeganMillis);
      return;
    }
    var gathering = new Gathering(List.copyOf(shards.active()), settings.fileBytes());
    gathering.begin(() -> {
      if (gathering.needsStore()) {
        ports
            .workers()
            .execute(() -> {
              gathering.finish(store);
              ports.loop().execute(() -> compose(gathering, node.clock.now()));
            });
      } else {
        compose(gathering, node.clock.now());
      }
    });
  }

  private void compose(Gathering gathered, long nowMillis) {
    FileSeries files = Objects.requireNonNull(series);
    boolean isRoll = files.isRollDue(nowMillis);
    hasBacklog = gathered.hasLeftSome();
    gathered.portions().keySet().forEach(shards::onServed);
    List<Portion> portions =
        (isRoll ? shards.all() : shards.active())
            .stream().map(it -> it.current(gathered.portions().get(it))).toList();
    Frontier reached =
        cut != null
                && cut.isConfirmed()
                && portions.stream().allMatch(it -> it.of().reachesCutWith(it))
            ? cut
            : null;
    if (reached != null) {
      files.advanceTo(reached.millis());
      cut = null;
    }
    var notices = new ArrayList<Notice>();
    var spans = new ArrayList<LogFile.Filled>();
    var claims = new ArrayList<Claim>();
    for (Portion portion : portions) {
      notices.addAll(portion.of().takeNotices());
      Optional.ofNullable(portion.span()).ifPresent(spans::add);
      Optional.ofNullable(portion.of().claimWith(portion, nowMillis, isRoll))
          .ifPresent(claims::add);
    }
    send(
        new Upload(
            files.next(nowMillis, node.format(), notices, claims, spans), portions, reached));
  }

  /** A file that fails is sent again unchanged, since the first attempt may yet arrive. */
  private void send(Upload next) {
    upload = next;
    FileSeries.Draft file = next.file;
    Witness witness = Objects.requireNonNull(series).witness();
    List<FileSeries.Draft> witnessed = witness.aheadOf(file);
    work(
        () -> {
          for (FileSeries.Draft earlier : witnessed) {
            var _ = put(earlier);
          }
          return put(file);
        },
        bytes -> {
          witness.onUploaded(witnessed, file.header().frontierMillis());
          onUploaded(next, bytes);
        });
  }

  /** It blocks, and returns the file's size. */
  private int put(FileSeries.Draft file) throws IOException {
    byte[] bytes = LogFile.encode(file.name(), file.header(), file.spans(), site.compression());
    site.note().save(file.header().frontierMillis() + 1);
    site.bucket().put(file.name().toString(), bytes);
    return bytes.length;
  }

  private void onUploaded(Upload done, int bytes) {
    upload = null;
    failure = "";
    uploadedBytes += bytes;
    if (done.reached != null) {
      reachedNanos = done.reached.nanos();
      watch.onOwnFrontier(done.reached.millis());
    }
    for (Portion portion : done.portions) {
      portion.of().onUploaded(portion, done.file.name().millis());
      review(portion.of());
    }
    shards.letRest();
    boolean isLate = clock.nanos() - lastCutNanos > settings.periodNanos();
    dueNanos = hasBacklog || (cut == null && isLate) ? clock.nanos() : nextPeriodNanos();
  }

  private void review(ShardUpload shard) {
    if (!shard.isFenced()) {
      if (shard.needsBase(node.clock.last(), settings)) {
        bases.want(shard);
      }
      shards.recordInTime(shard);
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
          onFailure(why);
        });
  }

  private void onFailure(String why) {
    isMarkerInDoubt = true;
    failingSinceNanos = failure.isEmpty() ? clock.nanos() : failingSinceNanos;
    failure = why;
    dueNanos = clock.nanos() + 2 * settings.periodNanos();
    Optional.ofNullable(series).ifPresent(FileSeries::onFailure);
  }
}
