package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Sealed;
import dev.holdfast.runtime.backup.file.Stamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One moment of a continuous backup, and the way to make some shards as they were then. Together
 * they are a consistent cut: it has each message exactly once, if it has the turn that sent it.
 */
public final class Moment {
  private static final int READS_AHEAD = 16;

  private final Archive archive;
  private final Catalog catalog;
  private final long millis;
  private final SortedMap<Integer, ShardChain.Recipe> recipes = new TreeMap<>();
  private final boolean standsForADate;
  private SortedMap<Integer, Long> reached = new TreeMap<>();

  /** Applies entries to a shard's rows, as a node's store does. */
  public interface Fold {
    /** Applies some encoded changes, in order. The shard is empty before the first. */
    void apply(int shard, List<byte[]> changes) throws IOException;
  }

  private record Part(int shard, String name, long averageBytes) {}

  Moment(
      Archive archive, Catalog catalog, long millis, List<Integer> shards, boolean standsForADate) {
    this.standsForADate = standsForADate;
    this.archive = archive;
    this.catalog = catalog;
    this.millis = millis;
    shards.forEach(shard -> recipes.put(shard, catalog.chainOf(shard).recipeFor(millis)));
  }

  /** Returns its time. */
  public long millis() {
    return millis;
  }

  boolean standsForADate() {
    return standsForADate;
  }

  /** Returns how each of its shards is made. */
  public SortedMap<Integer, ShardChain.Recipe> recipes() {
    return Collections.unmodifiableSortedMap(recipes);
  }

  /** Returns the stored format that its rows may have reached. */
  public int format() {
    return headersInUse().mapToInt(LogFile.Header::format).max().orElseThrow();
  }

  /** Returns encoded histories of the jars that had run by then, to be merged. */
  public List<byte[]> schemas() {
    var distinct = new TreeSet<byte[]>(Arrays::compare);
    headersInUse().map(LogFile.Header::schemas).filter(it -> it.length > 0).forEach(distinct::add);
    return List.copyOf(distinct);
  }

  /**
   * Makes the shards, and returns the position that each has reached.
   *
   * @throws DamagedFileException if a file is not as it was written. See {@link Moments#without}.
   * @throws NoSuchMomentException if it stands for a date, and may have writes from after that
   */
  public SortedMap<Integer, Long> fold(Fold fold) throws IOException {
    if (!standsForADate) {
      return foldAll(fold);
    }
    var doubts = new HashMap<Integer, Boolean>();
    var positions =
        foldAll((shard, changes) -> {
          changes.forEach(
              it -> doubts.put(shard, Stamps.isInDoubt(it, doubts.getOrDefault(shard, false))));
          fold.apply(shard, changes);
        });
    if (doubts.containsValue(true)) {
      throw Calendar.refusal(millis, "were", List.of(millis));
    }
    return positions;
  }

  private SortedMap<Integer, Long> foldAll(Fold fold) throws IOException {
    foldBases(fold);
    var replay = new Replay(archive, millis);
    recipes.forEach((shard, it) ->
        replay.add(shard, it.footing().base().position(), it.position(), it.pieces()));
    reached = replay.run((shard, _, entries) -> fold.apply(shard, entries));
    return reached;
  }

  /** Follows on from a moment of all shards that has been folded. Use nothing else afterwards. */
  public Tail tail() {
    var places = new ArrayList<Cursor.Place>();
    recipes.forEach((shard, it) ->
        places.add(
            new Cursor.Place(it.footing().timeline(), Objects.requireNonNull(reached.get(shard)))));
    return new Tail(
        archive,
        catalog,
        new Cursor(archive.marker().cluster(), archive.marker().id(), millis, places));
  }

  /** Makes the shards exactly as a cursor of this moment had them, and follows on from there. */
  public Tail foldTo(Cursor cursor, Fold fold) throws IOException {
    var replay = new Replay(archive, Long.MAX_VALUE);
    for (var recipe : recipes.entrySet()) {
      Cursor.Place place = cursor.places().get(recipe.getKey());
      long start = recipe.getValue().footing().base().position();
      List<ShardChain.Piece> pieces =
          catalog.chainOf(recipe.getKey()).piecesAfter(place.timeline(), start, place.position());
      if (recipe.getValue().footing().timeline() != place.timeline()) {
        throw new BrokenTailException(
            "the timeline of shard " + recipe.getKey() + " has changed: a loss was accepted");
      }
      replay.add(recipe.getKey(), start, place.position(), pieces);
    }
    foldBases(fold);
    var _ = replay.run((shard, _, entries) -> fold.apply(shard, entries));
    return new Tail(archive, catalog, cursor);
  }

  private void foldBases(Fold fold) throws IOException {
    var parts = new ArrayList<Part>();
    recipes.forEach((shard, recipe) -> {
      Base base = recipe.footing().base();
      for (int part = 0; part < base.parts(); part++) {
        parts.add(
            new Part(
                shard, base.nameOf(archive.marker(), shard, part), base.bytes() / base.parts()));
      }
    });
    archive.readAll(
        parts,
        READS_AHEAD,
        Part::averageBytes,
        part -> Sealed.fetch(archive.bucket(), part.name),
        (part, sealed) ->
            fold.apply(part.shard, List.of(Sealed.open(part.name, sealed, archive.compression()))));
  }

  /** A jar that came later must not keep the one before it from running on the restored data. */
  private Stream<LogFile.Header> headersInUse() {
    Set<LogName> read = new HashSet<>();
    recipes.values().forEach(it -> it.pieces().forEach(piece -> read.add(piece.block().file())));
    var lastOfRun = new HashMap<String, Long>();
    read.forEach(name -> lastOfRun.merge(name.run(), name.number(), Math::max));
    List<LogFile.Header> inUse =
        catalog.headers().entrySet().stream()
            .filter(it ->
                it.getValue().schemasSinceMillis() <= millis
                    || it.getKey().number() <= lastOfRun.getOrDefault(it.getKey().run(), -1L))
            .map(Map.Entry::getValue)
            .toList();
    return inUse.isEmpty() ? catalog.headers().values().stream() : inUse.stream();
  }
}
