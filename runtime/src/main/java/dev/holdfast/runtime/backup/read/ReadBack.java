package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Reached;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a backup's headers, and so knows the newest moment that a restore would take, by the same
 * rules. It reads each header once, and no entries. It blocks, and is for one thread at a time.
 */
public final class ReadBack {
  private static final int RUNS_AT_ONCE = 16;

  private final Archive archive;
  private final long slackMillis;
  private final List<Integer> shards;
  private @Nullable Catalog catalog;
  private Census census;
  private List<BriefChain> chains = List.of();
  private Set<Hole> suspected = Set.of();
  private long fromMillis = Long.MAX_VALUE;
  private long momentMillis = ShardChain.NONE;
  private long beganMillis = Long.MAX_VALUE;
  private long notedMillis;
  private long newestFileMillis;
  private boolean hasLosses;

  /** A shard's base of that time is missing, or entries after it are. */
  public record Hole(int shard, long baseMillis) {}

  /**
   * What one look has found.
   *
   * @param momentMillis the newest that can be restored, or {@link ShardChain#NONE}
   * @param beganMillis no moment is older. It is known only while there is none.
   * @param hasLosses whether files have gone since there last was one
   * @param unrolled the last file of each run whose claims are in a file that is missing
   * @param isInDoubt whether the next look should come soon
   * @param runs how many folders a look lists
   */
  public record Finding(
      long momentMillis,
      long beganMillis,
      long newestFileMillis,
      boolean hasLosses,
      List<Hole> holes,
      List<LogName> unrolled,
      boolean isInDoubt,
      int runs) {}

  /** The entries that follow a base may be in files up to {@code slackMillis} before its time. */
  public ReadBack(Archive archive, long slackMillis) {
    this.archive = archive;
    this.slackMillis = slackMillis;
    shards = IntStream.range(0, archive.marker().shards()).boxed().toList();
    census = new Census(archive.bucket());
  }

  /**
   * Reads some of what is new. It returns nothing while there is more to read.
   *
   * @param isRecount whether to make sure that all the files of the moment are still there
   */
  public Optional<Finding> look(long nowMillis, boolean isRecount) throws IOException {
    Catalog known = catalog == null ? beginAt(Math.min(fromMillis, nowMillis)) : catalog;
    if (known.extend(Math.max(fromMillis, momentMillis), Long.MAX_VALUE)) {
      return Optional.empty();
    }
    long neededMillis =
        unfoundedClaims().mapToLong(this::neededFromMillis).min().orElse(fromMillis);
    if (neededMillis < fromMillis) {
      return beginAgain(neededMillis - slackMillis);
    }
    momentMillis = known.newestUpTo(Long.MAX_VALUE, shards);
    if (momentMillis != ShardChain.NONE) {
      chains.forEach(it -> it.forgetBefore(momentMillis, slackMillis));
    }
    if (isRecount) {
      if (!hasAllLogs(known)) {
        hasLosses = true;
        return beginAgain(Long.MAX_VALUE);
      }
      dropLostBases();
      momentMillis = known.newestUpTo(Long.MAX_VALUE, shards);
      notedMillis = Reached.of(archive.bucket(), archive.compression());
    }
    // An idle cluster has no new files, and its later moments have no more writes.
    if (isRecount || notedMillis < newestFileMillis) {
      noteReached();
    }
    return Optional.of(findingOf(known, nowMillis));
  }

  private Catalog beginAt(long millis) throws IOException {
    census = new Census(archive.bucket());
    chains = Stream.generate(BriefChain::new).limit(shards.size()).toList();
    catalog = Catalog.follow(archive, millis, chains, this::onNewFile);
    fromMillis = millis;
    momentMillis = ShardChain.NONE;
    return catalog;
  }

  private void onNewFile(LogName name) {
    census.add(name);
    newestFileMillis = Math.max(newestFileMillis, name.millis());
  }

  private Optional<Finding> beginAgain(long millis) {
    catalog = null;
    fromMillis = millis;
    return Optional.empty();
  }

  private Stream<Claim> unfoundedClaims() {
    return chains.stream().flatMap(it -> it.unfoundedClaim().stream());
  }

  private long neededFromMillis(Claim claim) {
    return claim.changedMillis() > 0 ? claim.changedMillis() - slackMillis : Long.MAX_VALUE;
  }

  /**
   * A listing can miss a former owner's last file and show its successor's first, but not twice.
   */
  private Finding findingOf(Catalog known, long nowMillis) throws IOException {
    List<Hole> holes =
        unfoundedClaims()
            .map(it -> new Hole(it.shard(), Objects.requireNonNull(it.base()).millis()))
            .toList();
    List<Hole> certain = holes.stream().filter(suspected::contains).toList();
    suspected = Set.copyOf(holes);
    List<LogName> unrolled = known.unrolledSince(momentMillis);
    hasLosses = !holes.isEmpty() || (hasLosses && momentMillis == ShardChain.NONE);
    if (momentMillis != ShardChain.NONE) {
      beganMillis = Long.MAX_VALUE;
    } else if (beganMillis == Long.MAX_VALUE) {
      for (String run : archive.runs()) {
        LogName.first(archive.bucket(), run, 0)
            .ifPresent(it -> beganMillis = Math.min(beganMillis, it.millis()));
      }
    }
    return new Finding(
        momentMillis,
        Math.min(beganMillis, nowMillis),
        newestFileMillis,
        hasLosses,
        certain,
        unrolled,
        certain.size() < holes.size(),
        known.runsInUse());
  }

  /** A restore then misses any write that the lag has shown as safe. */
  private void noteReached() {
    if (momentMillis > notedMillis) {
      try {
        Reached.write(archive.bucket(), archive.compression(), momentMillis);
        notedMillis = momentMillis;
      } catch (IOException _) {
        // The uploads report a place that takes no files. It can still be read back.
      }
    }
  }

  private boolean hasAllLogs(Catalog known) throws IOException {
    var fromByRun = new TreeMap<String, Long>();
    long claimsFromMillis = momentMillis == ShardChain.NONE ? Long.MAX_VALUE : momentMillis;
    known.runsReaching(momentMillis).forEach(run -> fromByRun.put(run, claimsFromMillis));
    chains.forEach(
        it -> it.forEachSource((run, millis) -> fromByRun.merge(run, millis, Math::min)));
    census.keepOnly(fromByRun.keySet());
    var outcomes = new ArrayList<Boolean>();
    archive.readAll(
        List.copyOf(fromByRun.entrySet()),
        RUNS_AT_ONCE,
        it -> census.isUnchanged(it.getKey(), it.getValue()),
        (_, isUnchanged) -> outcomes.add(isUnchanged));
    return !outcomes.contains(false);
  }

  private void dropLostBases() throws IOException {
    Map<String, Runnable> onMissing = new HashMap<>();
    for (int shard : shards) {
      BriefChain chain = chains.get(shard);
      for (Base base : chain.basesFor(momentMillis).toList()) {
        for (int part = 0; part < base.parts(); part++) {
          onMissing.put(base.nameOf(archive.marker(), shard, part), () -> chain.lose(base));
        }
      }
    }
    for (String name : census.missingOf(onMissing.keySet())) {
      hasLosses = true;
      Objects.requireNonNull(onMissing.get(name)).run();
    }
  }
}
