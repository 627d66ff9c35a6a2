package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Span;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * A chain that knows its newest moment as any other does, but not how to make it. It joins spans
 * that touch, so it stays small however many files have been read.
 */
final class BriefChain extends ShardChain {
  /** An owner that began its files afresh has claims in several runs, which come in any order. */
  private static final Comparator<Stay> BY_AGE =
      Comparator.<Stay>comparingLong(it -> it.claim.epoch())
          .thenComparingLong(Stay::frontierMillis);

  private final Map<String, Source> sourceByRun = new HashMap<>();

  /** The bases up to this time are gone, or lead only to one that is. */
  private long lostMillis = NONE;

  /** From when on a run's files have the shard's entries, and the position of the last. */
  private record Source(long fromMillis, long timeline, long position) {}

  @Override
  void add(Stay stay) {
    stays.removeIf(it -> it.isEnded && outdoes(stay, it));
    super.add(stay);
    bases.removeIf(it -> it.base().millis() <= lostMillis);
  }

  @Override
  void add(Piece piece) {
    Span span = piece.span();
    long after = span.after();
    long last = span.last();
    for (var known = pieces.iterator(); known.hasNext(); ) {
      Span other = known.next().span();
      if (other.timeline() == span.timeline()
          && other.after() <= span.last()
          && span.after() <= other.last()) {
        after = Math.min(after, other.after());
        last = Math.max(last, other.last());
        known.remove();
      }
    }
    var joined = new Span(span.shard(), span.timeline(), after, last, 1);
    super.add(new Piece(new LogFile.Block(piece.block().file(), 0, 0, List.of(joined)), 0));
    sourceByRun.merge(
        piece.block().file().run(),
        new Source(piece.block().file().millis(), span.timeline(), span.last()),
        (before, now) -> new Source(before.fromMillis, now.timeline, now.position));
  }

  void lose(Base base) {
    lostMillis = Math.max(lostMillis, base.millis());
    bases.removeIf(it -> it.base().millis() <= lostMillis);
  }

  /** Returns the last owner's claim, if that says it is whole and the files do not bear it out. */
  Optional<Claim> unfoundedClaim() {
    return stays.stream()
        .reduce((a, b) -> BY_AGE.compare(a, b) > 0 ? a : b)
        .filter(last -> {
          Base base = last.claim.base();
          return base != null
              && last.claim.wholeSinceMillis() > 0
              && (base.millis() <= lostMillis
                  || staysFrom(new Footing(last.claim.timeline(), base)).noneMatch(last::equals));
        })
        .map(it -> it.claim);
  }

  /** Returns the base from which a moment is made, and the newest. */
  Stream<Base> basesFor(long millis) {
    return Stream.concat(footingOf(millis).stream(), footingOf(Long.MAX_VALUE).stream())
        .map(Footing::base)
        .distinct();
  }

  /** Names each run that has entries which the bases lack, and from when on. */
  void forEachSource(ObjLongConsumer<String> visitor) {
    sourceByRun.forEach((run, source) -> visitor.accept(run, source.fromMillis));
  }

  /** Forgets what only the moments before one that is whole would need. */
  void forgetBefore(long millis, long slackMillis) {
    Footing footing = footingOf(millis).orElseThrow();
    // A newer base with no whole chain yet must not take the place of the one that has it.
    if (staysFrom(footing).noneMatch(it -> validThrough(it) >= millis)) {
      return;
    }
    bases.headSet(footing).clear();
    pieces.removeIf(it -> isCovered(it.span().timeline(), it.span().last(), footing));
    long epoch = stays.stream().mapToLong(it -> it.claim.epoch()).max().orElseThrow();
    stays.removeIf(it -> it.claim.epoch() < epoch && validThrough(it) < millis);
    sinceByEpoch
        .headMap(stays.stream().mapToLong(it -> it.claim.epoch()).min().orElseThrow())
        .clear();
    sourceByRun.values().removeIf(it -> isCovered(it.timeline, it.position, footing));
    long fromMillis = footing.base().millis() - slackMillis;
    sourceByRun.replaceAll(
        (_, it) -> new Source(Math.max(it.fromMillis, fromMillis), it.timeline, it.position));
  }

  private Optional<Footing> footingOf(long millis) {
    return bases.descendingSet().stream().filter(it -> it.base().millis() <= millis).findFirst();
  }

  private static boolean isCovered(long timeline, long position, Footing footing) {
    return timeline == footing.timeline()
        ? position <= footing.base().position()
        : timeline < footing.timeline();
  }

  /** Whether whatever base leads to the earlier stay also leads to the later. */
  private boolean outdoes(Stay later, Stay earlier) {
    return later.claim.epoch() == earlier.claim.epoch()
        && (later.position == earlier.position
            || pieces.stream()
                .map(Piece::span)
                .anyMatch(it ->
                    it.timeline() == later.claim.timeline()
                        && it.after() <= earlier.position
                        && later.position <= it.last()));
  }
}
