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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private long newestFileMillis;
  private long fullSinceNanos;
  private String failure = "";

  private record Rolled(Claim claim, long rollMillis) {
    long neededFromMillis() {
      return claim.changedMillis() > 0 ? claim.changedMillis() : rollMillis;
    }
  }

  Pruner(Site site, Errands errands) {
    this.site = site;
    this.errands = errands;
    bucket = site.bucket();
  }

  String failure() {
    return failure;
  }

  boolean isDue(long nowNanos) {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(site.settings().rollMillis());
    return !isWorking && (lastNanos == null || nowNanos - lastNanos >= periodNanos);
  }

  /** Files go on ageing without new ones only while the place can be read, and takes none. */
  void onLook(long fileMillis, boolean isPlaceFull, long nowNanos) {
    if (fileMillis != newestFileMillis || !isPlaceFull) {
      newestFileMillis = fileMillis;
      fullSinceNanos = nowNanos;
    }
  }

  void onUnwatchedTime(long nowNanos) {
    fullSinceNanos = nowNanos;
  }

  /** For the loop. It must just have been seen that {@code wholeMillis} can be restored. */
  void prune(Marker backup, long wholeMillis, long nowNanos) {
    lastNanos = nowNanos;
    if (wholeMillis > 0) {
      isWorking = true;
      long fileMillis = newestFileMillis;
      long sinceMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - fullSinceNanos);
      errands.run(
          () -> {
            long retainedMillis =
                Retention.beginningAt(fileMillis, sinceMillis, bucket, site.settings());
            if (retainedMillis > 0) {
              pruneUpTo(backup, Math.min(wholeMillis, retainedMillis));
            }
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

  private void pruneUpTo(Marker backup, long horizonMillis) throws IOException {
    var runs = new ArrayList<List<LogName>>();
    for (String run : bucket.folders(LogName.FOLDER)) {
      runs.add(LogName.list(bucket, run, 0, horizonMillis));
    }
    Map<Integer, Rolled> claims = lastClaims(backup, runs.stream().flatMap(List::stream).toList());
    if (claims.size() == backup.shards()) {
      long newestHorizon = Math.max(horizonMillis, Horizon.of(bucket, site.compression()));
      boolean isNoted = tryToNote(newestHorizon);
      long beforeMillis =
          claims.values().stream().mapToLong(Rolled::neededFromMillis).min().orElseThrow()
              - Math.min(SLACK_MILLIS, site.settings().rollMillis());
      for (List<LogName> files : runs) {
        delete(needless(files, beforeMillis).stream().map(LogName::toString).toList());
      }
      pruneBases(claims);
      if (!isNoted) {
        Horizon.write(bucket, site.compression(), newestHorizon);
      }
    }
  }

  /**
   * A full place takes it only after the removal. Until then, readers refuse what is gone as lost.
   */
  private boolean tryToNote(long horizonMillis) {
    try {
      Horizon.write(bucket, site.compression(), horizonMillis);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Reads rolls, newest first, until every shard has a claim. */
  private Map<Integer, Rolled> lastClaims(Marker backup, List<LogName> files) throws IOException {
    List<LogName> rolls =
        files.stream()
            .filter(it -> it.isRoll() && it.run().endsWith(backup.suffix()))
            .sorted(Comparator.comparingLong(LogName::millis).reversed())
            .toList();
    var claims = new HashMap<Integer, Rolled>();
    for (int i = 0; i < rolls.size() && claims.size() < backup.shards(); i++) {
      try {
        LogFile.Header header = LogFile.read(bucket, rolls.get(i), site.compression()).header();
        for (Claim claim : header.claims()) {
          claims.putIfAbsent(claim.shard(), new Rolled(claim, rolls.get(i).millis()));
        }
      } catch (DamagedFileException _) {
        // An earlier roll does as well, and keeps more.
      }
    }
    return claims;
  }

  /** What is left of a run begins with a roll. A run that has ended goes altogether. */
  private List<LogName> needless(List<LogName> files, long beforeMillis) throws IOException {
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

  private void pruneBases(Map<Integer, Rolled> claims) throws IOException {
    var baseMillis = new HashMap<Integer, Long>();
    claims.forEach((shard, it) ->
        baseMillis.put(shard, it.claim.base() == null ? 0 : it.claim.base().millis()));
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
