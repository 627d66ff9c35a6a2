package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Horizon;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Reached;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds moments in a continuous backup. It reads only as far back as the moment's bases need. */
public final class Moments {
  private static final long FIRST_REACH_MILLIS = 600_000;
  static final long ENDLESS = Long.MAX_VALUE / 8;

  private final Archive archive;
  private final List<Integer> shards;
  private final List<DamagedFileException> damaged = new ArrayList<>();

  /** Looks for moments that these shards have. */
  public Moments(Archive archive, List<Integer> shards) {
    this.archive = archive;
    this.shards = shards;
  }

  /** Looks for moments of the whole cluster. */
  public static Moments of(Archive archive) {
    return new Moments(archive, IntStream.range(0, archive.marker().shards()).boxed().toList());
  }

  /**
   * Returns the newest moment, unless damage or a gap has taken later ones that nodes vouched for.
   */
  public Moment newest(long nowMillis) throws IOException {
    long reached = Reached.of(archive.bucket(), archive.compression());
    Search found = search(ENDLESS, new Calendar(archive).latest(nowMillis));
    List<Catalog.Flaw> flaws = found.catalog.flaws();
    found.catalog.lossAfter(found.millis, reached).ifPresent(flaws::addFirst);
    long claimed = found.catalog.claimedThrough(shards);
    // The last files of a run that has ended leave no flaw, but a hole in their shards' chains.
    boolean isCutShort =
        found.millis < claimed || flaws.stream().anyMatch(it -> found.millis < it.millis());
    if (found.millis < Horizon.of(archive.bucket(), archive.compression()) || isCutShort) {
      throw refusal(found, ENDLESS);
    }
    return new Moment(archive, found.catalog, found.millis, shards, false);
  }

  /** Returns the moment that a date stands for. See {@link Calendar#timeOf}. */
  public Moment dated(long dateMillis, long nowMillis) throws IOException {
    return at(new Calendar(archive).timeOf(dateMillis, nowMillis), dateMillis < Eras.MILLIS);
  }

  /** Returns exactly this moment. */
  public Moment at(long millis) throws IOException {
    return at(millis, false);
  }

  private Moment at(long millis, boolean standsForADate) throws IOException {
    long horizon = Horizon.of(archive.bucket(), archive.compression());
    if (millis < horizon) {
      throw new NoSuchMomentException(
          "%s has passed out of the backup's retention, which now begins at %s"
              .formatted(textOf(millis), textOf(horizon)),
          ShardChain.NONE);
    }
    Search found = search(Math.min(millis, ENDLESS), millis);
    if (found.millis != millis || millis < 0) {
      throw refusal(found, millis);
    }
    return new Moment(archive, found.catalog, millis, shards, standsForADate);
  }

  /**
   * Returns the same moment by another way, once folding has found a file damaged. If there is
   * none, the error names the newest moment that there is.
   */
  public Moment without(DamagedFileException damage, Moment moment) throws IOException {
    damaged.add(damage);
    return at(moment.millis(), moment.standsForADate());
  }

  /** Writes a time as the commands take it. */
  public static String textOf(long millis) {
    return Instant.ofEpochMilli(Eras.dateOf(millis)).toString();
  }

  private record Search(Catalog catalog, long millis) {}

  private Search search(long wantedMillis, long nearMillis) throws IOException {
    long near = Math.min(nearMillis, ENDLESS);
    long ahead = FIRST_REACH_MILLIS;
    for (long back = FIRST_REACH_MILLIS; ; ) {
      Catalog catalog = Catalog.read(archive, near - back, Math.max(wantedMillis, near + ahead));
      damaged.forEach(catalog::discard);
      for (int shard : shards) {
        catalog.endOvertakenClaims(shard);
      }
      long moment = catalog.newestUpTo(wantedMillis, shards);
      // The files that vouch for a moment come long after it if the bucket was away.
      if (catalog.provenThrough(shards) < wantedMillis
          && near + ahead < ENDLESS
          && wantedMillis < ENDLESS
          && hasFilesAfter(near + ahead)) {
        ahead *= 4;
      } else if ((moment == ShardChain.NONE || moment < near - back / 2)
          && hasFilesBefore(near - back)) {
        back *= 4;
      } else {
        return new Search(catalog, moment);
      }
    }
  }

  private boolean hasFilesBefore(long millis) throws IOException {
    for (String run : archive.runs()) {
      if (LogName.first(archive.bucket(), run, 0).filter(it -> it.millis() < millis).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasFilesAfter(long millis) throws IOException {
    for (String run : archive.runs()) {
      if (LogName.first(archive.bucket(), run, millis + 1).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** The moment that it names has been read in full, so that it is no false hope. */
  private NoSuchMomentException refusal(Search first, long wantedMillis) throws IOException {
    Search found = first;
    long horizon = Horizon.of(archive.bucket(), archive.compression());
    while (found.millis >= horizon && !found.catalog.flaws().isEmpty() && !isSound(found)) {
      found = search(found.millis, found.millis);
    }
    long newest = found.millis < horizon ? ShardChain.NONE : found.millis;
    return new NoSuchMomentException(
        "%s. %s"
            .formatted(
                whyNot(first, wantedMillis),
                newest == ShardChain.NONE
                    ? "No " + (wantedMillis == ENDLESS ? "" : "earlier ") + "moment can be restored"
                    : "The newest moment %sthat can be restored is %s"
                        .formatted(wantedMillis == ENDLESS ? "" : "before it ", textOf(newest))),
        newest);
  }

  private boolean isSound(Search found) throws IOException {
    try {
      new Moment(archive, found.catalog, found.millis, shards, false).fold((_, _) -> {});
      return true;
    } catch (DamagedFileException damage) {
      damaged.add(damage);
      return false;
    }
  }

  private String whyNot(Search found, long wantedMillis) {
    String what =
        wantedMillis == ENDLESS
            ? "the backup is incomplete"
            : "the backup does not hold " + textOf(wantedMillis);
    List<Catalog.Flaw> flaws = found.catalog.flaws();
    if (!flaws.isEmpty()) {
      String more = flaws.size() == 1 ? "" : " (and %d more)".formatted(flaws.size() - 1);
      return what + ": " + flaws.getLast().text() + more;
    }
    for (int shard : shards) {
      ShardChain chain = found.catalog.chainOf(shard);
      long claimed = chain.claimedThrough();
      if (claimed == ShardChain.NONE) {
        return what + ": no node has uploaded shard " + shard + ", or its files are gone";
      } else if (chain.newestUpTo(wantedMillis) < Math.min(wantedMillis, claimed)) {
        return what + ": shard " + shard + " had no base yet, or its files are gone";
      }
    }
    return what + ": the nodes' uploads end before it";
  }
}
