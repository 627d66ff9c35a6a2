package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Horizon;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Removes what no moment within the retention needs. It goes by the claims that stood at the
 * horizon: each names a base, and the first file that the base lacks. Two nodes may prune at once.
 */
final class Pruner {
  /** Files are named by the clocks of different nodes. */
  private static final long SLACK_MILLIS = 600_000;

  private final Site site;
  private final Bucket bucket;
  private final Errands errands;
  private boolean isWorking;
  private @Nullable Long lastNanos;
  private String failure = "";

  Pruner(Site site, Errands errands) {
    this.site = site;
    this.errands = errands;
    bucket = site.bucket();
  }

  String failure() {
    return failure;
  }

  /** For the loop. */
  void tick(Marker backup, long nowMillis, long nowNanos) {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(site.settings().rollMillis());
    if (!isWorking && (lastNanos == null || nowNanos - lastNanos >= periodNanos)) {
      isWorking = true;
      lastNanos = nowNanos;
      errands.run(
          () -> {
            prune(backup, nowMillis - site.settings().retentionMillis());
            return "";
          },
          this::finish,
          why -> finish("old files cannot be removed: " + why));
    }
  }

  private void finish(String outcome) {
    isWorking = false;
    failure = outcome;
  }

  private void prune(Marker backup, long horizonMillis) throws IOException {
    var runs = new TreeMap<String, List<LogName>>();
    for (String run : bucket.folders(LogName.FOLDER)) {
      runs.put(run, LogName.list(bucket, run, 0, horizonMillis));
    }
    List<LogName> rolls =
        runs.values().stream()
            .flatMap(List::stream)
            .filter(it -> it.isRoll() && it.run().endsWith(backup.suffix()))
            .sorted(Comparator.comparingLong(LogName::millis).reversed())
            .toList();
    var baseMillis = new HashMap<Integer, Long>();
    long neededMillis = horizonMillis;
    for (int i = 0; i < rolls.size() && baseMillis.size() < backup.shards(); i++) {
      for (Claim claim : claimsOf(rolls.get(i))) {
        Base base = claim.base();
        if (baseMillis.putIfAbsent(claim.shard(), base == null ? 0 : base.millis()) == null) {
          long changed = claim.changedMillis();
          neededMillis = Math.min(neededMillis, changed > 0 ? changed : rolls.get(i).millis());
        }
      }
    }
    if (baseMillis.size() == backup.shards()) {
      Horizon.write(bucket, site.compression(), horizonMillis);
      long beforeMillis = neededMillis - Math.min(SLACK_MILLIS, site.settings().rollMillis());
      for (List<LogName> files : runs.values()) {
        delete(needless(files, beforeMillis).stream().map(LogName::toString).toList());
      }
      pruneBases(baseMillis);
    }
  }

  private List<Claim> claimsOf(LogName roll) throws IOException {
    try {
      return LogFile.read(bucket, roll, site.compression()).header().claims();
    } catch (DamagedFileException _) {
      return List.of(); // An earlier roll does as well, and keeps more.
    }
  }

  /** What is left of a run begins with a roll. A run that has ended goes altogether. */
  private List<LogName> needless(List<LogName> files, long beforeMillis)
      throws IOException {
    if (files.isEmpty()) {
      return files;
    }
    LogName last = files.getLast();
    if (last.millis() < beforeMillis
        && bucket.list(LogName.FOLDER + "/" + last.run(), last.toString()).isEmpty()) {
      return files;
    }
    int kept = 0;
    for (int i = 0; i < files.size() && files.get(i).millis() < beforeMillis; i++) {
      kept = files.get(i).isRoll() ? i : kept;
    }
    return files.subList(0, kept);
  }

  private void pruneBases(Map<Integer, Long> baseMillis) throws IOException {
    for (String after = ""; ; ) {
      List<String> page = bucket.list(Base.FOLDER, after);
      delete(
          page.stream()
              .filter(name ->
                  Base.ownerOf(name)
                      .filter(it -> it.millis() < baseMillis.getOrDefault(it.shard(), 0L))
                      .isPresent())
              .toList());
      if (page.size() < Bucket.PAGE) {
        return;
      }
      after = page.getLast();
    }
  }

  private void delete(List<String> names) throws IOException {
    for (int from = 0; from < names.size(); from += Bucket.PAGE) {
      bucket.delete(names.subList(from, Math.min(names.size(), from + Bucket.PAGE)));
    }
  }
}
