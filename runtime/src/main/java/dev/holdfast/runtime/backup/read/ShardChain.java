package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All that the files which have been read say of one shard, and the moments that this covers. */
public sealed class ShardChain permits BriefChain {
  /** Stands for no moment. */
  public static final long NONE = -1;

  final List<Stay> stays = new ArrayList<>();
  final NavigableSet<Footing> bases =
      new TreeSet<>(
          Comparator.<Footing>comparingLong(it -> it.base.millis())
              .thenComparingLong(it -> it.base.epoch())
              .thenComparingLong(it -> it.base.position()));
  final List<Piece> pieces = new ArrayList<>();
  final NavigableMap<Long, Long> sinceByEpoch = new TreeMap<>();
  private boolean isSorted = true;

  /** A base, and the timeline in which its position counts. */
  public record Footing(long timeline, Base base) {}

  /** Where a span lies: it is the {@code index}th of its block. */
  public record Piece(LogFile.Block block, int index) {
    /** Returns the span. */
    public Span span() {
      return block.spans().get(index);
    }
  }

  /** A claim at one position, for as long as that stood. */
  static final class Stay {
    final String run;
    final Claim claim;
    final long position;
    private LongSupplier throughMillis;
    boolean isEnded;

    Stay(String run, Claim claim, long position, LongSupplier frontierMillis) {
      this.run = run;
      this.claim = claim;
      this.position = position;
      throughMillis = frontierMillis;
    }

    long frontierMillis() {
      return throughMillis.getAsLong();
    }

    void end() {
      long millis = frontierMillis();
      throughMillis = () -> millis;
      isEnded = true;
    }
  }

  /**
   * How to make the shard as of one moment: from a base, with the entries after it that are dated
   * up to that moment.
   *
   * @param position no later entry is
   * @param ordinal no owner of a higher one has written any of it
   */
  public record Recipe(Footing footing, List<Piece> pieces, long position, long ordinal) {}

  void add(Stay stay) {
    stays.add(stay);
    if (stay.claim.base() != null) {
      bases.add(new Footing(stay.claim.timeline(), stay.claim.base()));
    }
  }

  void add(Piece piece) {
    isSorted &= pieces.isEmpty() || pieces.getLast().span().after() <= piece.span().after();
    pieces.add(piece);
  }

  void add(Notice notice) {
    sinceByEpoch.merge(notice.epoch(), notice.sinceMillis(), Math::min);
  }

  /** Forgets the bases and the entries that have been found damaged. */
  void discard(Predicate<Base> isBad, Predicate<LogFile.Block> isBadBlock) {
    bases.removeIf(it -> isBad.test(it.base));
    pieces.removeIf(it -> isBadBlock.test(it.block));
  }

  /**
   * Returns the newest moment that an owner has vouched for, whether or not its files are there.
   */
  long claimedThrough() {
    return stays.stream().mapToLong(this::validThrough).max().orElse(NONE);
  }

  /** The same within one timeline. */
  long claimedThrough(long timeline) {
    return stays.stream()
        .filter(it -> it.claim.timeline() == timeline)
        .mapToLong(this::validThrough)
        .max()
        .orElse(NONE);
  }

  /** Returns a position beyond which nothing is dated up to a moment, if it is of that timeline. */
  OptionalLong positionAt(long timeline, long millis) {
    return stays.stream()
        .filter(it -> it.claim.timeline() == timeline && validThrough(it) >= millis)
        .mapToLong(it -> it.position)
        .min();
  }

  /** Forgets what only a reader that is further behind would need. */
  void forgetThrough(Cursor.Place place, long millis) {
    bases.clear();
    pieces.removeIf(
        it -> it.span().timeline() == place.timeline() && it.span().last() <= place.position());
    stays.removeIf(it -> it.isEnded && validThrough(it) < millis);
  }

  /**
   * Returns the last stays of the owners whose next successor has left no notice, though a later
   * one has.
   */
  List<Stay> unendedStays() {
    var lastByEpoch = new TreeMap<Long, Stay>();
    stays.forEach(
        it -> lastByEpoch.merge(it.claim.epoch(), it, (a, b) -> a.position > b.position ? a : b));
    return lastByEpoch.values().stream()
        .filter(it ->
            it.claim.epoch() < lastByEpoch.lastKey()
                && !sinceByEpoch.containsKey(it.claim.epoch() + 1))
        .toList();
  }

  /** Whether the log has gone on from a stay's position under a later owner. */
  boolean isOvertaken(Stay stay) {
    return stays.stream()
        .anyMatch(it ->
            it.claim.timeline() == stay.claim.timeline()
                && it.claim.epoch() > stay.claim.epoch()
                && it.position > stay.position);
  }

  /** Returns the newest moment up to {@code millis} that can be made, or {@link #NONE}. */
  long newestUpTo(long millis) {
    long newest = NONE;
    for (Footing footing : bases.descendingSet()) {
      if (footing.base.millis() <= millis && newest < millis) {
        long through = staysFrom(footing).mapToLong(this::validThrough).max().orElse(NONE);
        newest =
            through < footing.base.millis() ? newest : Math.max(newest, Math.min(through, millis));
      }
    }
    return newest;
  }

  /** Returns the shortest way to a moment, which must be one that can be made. */
  public Recipe recipeFor(long millis) {
    for (Footing footing : bases.descendingSet()) {
      Optional<Stay> end =
          footing.base.millis() > millis
              ? Optional.empty()
              : staysFrom(footing)
                  .filter(it -> validThrough(it) >= millis)
                  .min(Comparator.comparingLong(it -> it.position));
      if (end.isPresent()) {
        long position = end.get().position;
        List<Piece> needed = piecesAfter(footing.timeline, footing.base.position(), position);
        return new Recipe(footing, needed, position, end.get().claim.ordinal());
      }
    }
    throw new IllegalArgumentException("no such moment");
  }

  /** Returns the pieces that follow on from a position without a gap, until one reaches another. */
  public List<Piece> piecesAfter(long timeline, long position, long through) {
    if (!isSorted) {
      pieces.sort(Comparator.comparingLong(it -> it.span().after()));
      isSorted = true;
    }
    var chain = new ArrayList<Piece>();
    long reach = position;
    for (int i = 0; i < pieces.size() && reach < through; i++) {
      Span span = pieces.get(i).span();
      if (span.timeline() == timeline && span.after() <= reach && span.last() > reach) {
        chain.add(pieces.get(i));
        reach = span.last();
      }
    }
    return chain;
  }

  Stream<Stay> staysFrom(Footing footing) {
    List<Piece> chain = piecesAfter(footing.timeline, footing.base.position(), Long.MAX_VALUE);
    long reach = chain.isEmpty() ? footing.base.position() : chain.getLast().span().last();
    return stays.stream()
        .filter(it -> it.claim.timeline() == footing.timeline)
        .filter(it -> it.claim.epoch() >= footing.base.epoch() && it.position <= reach);
  }

  long validThrough(Stay stay) {
    long through = stay.frontierMillis();
    for (long since : sinceByEpoch.tailMap(stay.claim.epoch(), false).values()) {
      through = Math.min(through, since - 1);
    }
    return through;
  }
}
