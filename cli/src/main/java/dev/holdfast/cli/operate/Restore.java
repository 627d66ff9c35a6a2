package dev.holdfast.cli.operate;

import dev.holdfast.host.thread.Together;
import dev.holdfast.server.admin.AdminService;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.DamagedBackupException;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Sends each shard's file to whichever node owns the shard, in rounds, until all are open. A shard
 * goes on from its failed chunk. One whose owner fails is sent again from its start: the puts are
 * the same, and nothing else writes. Each request says how many chunks came before it, and an owner
 * that lacks any of them refuses. Requests and surveys are bound to the cluster that answered
 * first, whoever has its addresses later.
 */
final class Restore {
  static final int AT_ONCE_MAX = 16;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A request that fails only after so long has run out of time. */
  private static final Duration TIMED_OUT = Duration.ofSeconds(10);

  /** After so many false starts a shard's chunks are no sign of progress, or it might never end. */
  private static final int FALSE_STARTS_MAX = 10;

  private final AdminPort admin;
  private final BackupFolder folder;
  private final Manifest manifest;
  private final Report report;
  private final Progress progress;
  private final LongSupplier nanos;
  private final Map<Integer, Integer> falseStarts = new ConcurrentHashMap<>();
  private final Map<Integer, BackupFolder.Verified> verified = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> chunksSaved = new ConcurrentHashMap<>();
  private final AtomicInteger timeOuts = new AtomicInteger();

  /** These are passed over for the rest of a round. The next survey finds their successors. */
  private final Set<Roll.Entry> silent = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> conversionSteps = new HashMap<>();
  private int atOnce = AT_ONCE_MAX;
  private volatile long movedAtNanos;
  private volatile String lastFailure = "No node owns them.";

  private record Restored(
      String id, String cluster, String began, int shards, long bytes, List<Integer> emptied) {}

  Restore(AdminPort admin, BackupFolder folder, Report report, LongSupplier nanos)
      throws IOException {
    this.admin = admin;
    this.folder = folder;
    this.report = report;
    this.nanos = nanos;
    manifest = folder.manifest();
    progress = new Progress(report, manifest.shards().size());
  }

  /** Returns whether every shard has the backup's data, and none has lost it since. */
  boolean run() throws IOException, InterruptedException {
    int shards = manifest.shards().size();
    Imports.Standing target = awaitAnyNode(admin, report, nanos);
    String cluster = target.cluster();
    if (!target.backup().equals(manifest.id()) || admin.nodesUp().shards() != shards) {
      throw new IOException(
          "cluster %s was not made for this backup, and nothing was changed. Make a new one with holdfast init --restore %s"
              .formatted(cluster, folder.path()));
    }
    report.progress(
        "Checking the %s of backup %s."
            .formatted(Progress.size(manifest.totalBytes()), manifest.id()));
    Together.each(
        manifest.shards(),
        Runtime.getRuntime().availableProcessors(),
        shard -> verified.put(shard.shard(), folder.verify(shard)));

    report.progress("Loading %d shards.".formatted(shards));
    List<Integer> lost = List.copyOf(loadUntilAllAreOpen(cluster).emptied);
    report.result(
        new Restored(manifest.id(), cluster, manifest.began(), shards, manifest.totalBytes(), lost),
        lost.isEmpty()
            ? "Cluster %s is serving all %d shards, with every write that was saved before %s."
                .formatted(cluster, shards, manifest.began())
            : """
            Cluster %s is serving all %d shards, but the backup's data is gone from %s
            They were restored, and then reopened empty after an accepted loss. A restore never
            overwrites a shard that has served. To get that data back, restore into a new cluster.\
            """
                .formatted(cluster, shards, StatusText.shards(lost)));
    return lost.isEmpty();
  }

  /** A new cluster's nodes say that they are starting for some seconds. */
  static Imports.Standing awaitAnyNode(AdminPort admin, Report report, LongSupplier nanos)
      throws IOException, InterruptedException {
    long beganAtNanos = nanos.getAsLong();
    for (boolean first = true; ; first = false) {
      try {
        return admin.get("/restore", Imports.Standing.class);
      } catch (IOException failure) {
        if (!String.valueOf(failure.getMessage()).contains(AdminService.STARTING)
            || nanos.getAsLong() - beganAtNanos > TIMEOUT.toNanos()) {
          throw failure;
        }
      }
      if (first) {
        report.progress("Waiting for the nodes to start.");
      }
      Thread.sleep(PAUSE);
    }
  }

  /** Only a survey ends it, since a shard that was loaded earlier may have been lost since. */
  private RestoreSurvey loadUntilAllAreOpen(String cluster)
      throws IOException, InterruptedException {
    movedAtNanos = nanos.getAsLong();
    while (true) {
      var survey = RestoreSurvey.take(admin, cluster, this::note);
      requireReaders(survey);
      survey.open.forEach(progress::finished);
      survey.conversionSteps.forEach(this::noteConversion);
      int left = manifest.shards().size() - survey.open.size();
      if (left == 0) {
        return survey;
      }
      chunksSaved.replaceAll((shard, saved) ->
          Math.min(
              saved,
              survey.chunks.getOrDefault(shard, survey.sealed.containsKey(shard) ? 0 : saved)));
      if (survey.isShortOfDisk && survey.sealed.isEmpty()) {
        note(new IOException(Imports.SHORT_OF_DISK));
      }
      if (nanos.getAsLong() - movedAtNanos > TIMEOUT.toNanos()) {
        throw new IOException(
            "%d shards are not open yet. %s See holdfast status, and then run this again."
                .formatted(left, lastFailure));
      }
      // In the order of shards, which mixes the nodes.
      var tried = new AtomicInteger();
      silent.clear();
      Together.each(
          survey.sealed.entrySet(),
          atOnce,
          it -> {
            if (!silent.contains(it.getValue())) {
              tried.incrementAndGet();
              load(cluster, it.getKey(), it.getValue());
            }
          });
      narrowIfCrowded(tried.get());
      Thread.sleep(PAUSE);
    }
  }

  /** A shard that has been loaded may take minutes to convert. */
  private void noteConversion(String node, long steps) {
    Long before = conversionSteps.put(node, steps);
    if (before != null && steps > before) {
      movedAtNanos = nanos.getAsLong();
    }
  }

  /** Chunks that share a slow link would all run out of time, in every round. */
  private void narrowIfCrowded(int shardsTried) {
    int sharing = Math.min(atOnce, shardsTried);
    if (2 * timeOuts.getAndSet(0) > shardsTried && sharing > 1) {
      atOnce = sharing / 2;
      movedAtNanos = nanos.getAsLong();
      report.progress("  the link may be slow, so only %d will be sent at once.".formatted(atOnce));
    }
  }

  /** A node takes rows without looking at them, and would later misread those of a later format. */
  private void requireReaders(RestoreSurvey survey) throws IOException {
    for (Map.Entry<String, Integer> node : survey.formats.entrySet()) {
      if (node.getValue() < manifest.format()) {
        throw new IOException(
            "the backup has format %d, and %s is of an earlier build that may not read it. Run the nodes and this command from the same build."
                .formatted(manifest.format(), node.getKey()));
      }
    }
  }

  private void load(String cluster, int shard, Roll.Entry owner)
      throws DamagedBackupException, InterruptedException {
    BackupFolder.Verified file = Objects.requireNonNull(verified.get(shard));
    String after = "/restore/" + cluster + "/shards/" + shard + "/after/";
    int first = chunksSaved.getOrDefault(shard, 0);
    var sent = new AtomicInteger();
    var askedAtNanos = new AtomicLong(nanos.getAsLong());
    try {
      folder.read(
          file,
          chunk -> {
            if (sent.get() < first) {
              sent.incrementAndGet();
              return;
            }
            admin.askAt(owner, "POST", after + sent.get(), chunk);
            askedAtNanos.set(nanos.getAsLong());
            chunksSaved.put(shard, sent.incrementAndGet());
            progress.moved(chunk.length);
            if (falseStarts.getOrDefault(shard, 0) < FALSE_STARTS_MAX) {
              movedAtNanos = nanos.getAsLong();
            }
          });
      admin.askAt(
          owner, "POST", after + file.chunkChecksums().size() + "/open/" + file.shard().epochs());
      progress.finished(shard);
      movedAtNanos = nanos.getAsLong();
    } catch (DamagedBackupException damage) {
      throw damage;
    } catch (IOException failure) {
      falseStarts.merge(shard, first == 0 && sent.get() > 0 ? 1 : 0, Integer::sum);
      note(failure);
      if (nanos.getAsLong() - askedAtNanos.get() > TIMED_OUT.toNanos()) {
        noteTimeOutAt(owner);
      }
    }
  }

  /** A link that is too slow for chunks still carries a small question. */
  private void noteTimeOutAt(Roll.Entry node) throws InterruptedException {
    timeOuts.incrementAndGet();
    try {
      if (!silent.contains(node)) {
        admin.askAt(node, "GET", "/restore");
      }
    } catch (IOException _) {
      silent.add(node);
    }
  }

  private void note(IOException failure) {
    String why = String.valueOf(failure.getMessage());
    if (!why.equals(lastFailure)) {
      lastFailure = why;
      report.progress("  will try again. " + why);
    }
  }
}
