package dev.holdfast.server.backup;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.read.BrokenTailException;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.backup.read.Moment;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.read.Tail;
import dev.holdfast.runtime.node.inspect.ChangeDecoder;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.store.ScratchStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Gives a sink the changes of one type, from a continuous backup. Wherever it cannot go on from its
 * cursor, it says so, and begins again with the present state.
 */
public final class ChangeStream {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration MOMENT_PAUSE = Duration.ofSeconds(2);

  /**
   * While nothing changes, the cursor is saved only so often. That keeps it within the retention,
   * and shows a reader that stands by that this one lives.
   */
  private static final Duration QUIET = Duration.ofSeconds(5);

  /** A running cluster's backup moves on at least twice in this time. */
  private static final Duration STANDSTILL = Duration.ofSeconds(12);

  private final Location location;
  private final String type;
  private final ChangeSink sink;
  private final Options options;
  private List<ChangeDecoder> decoders = List.of();
  private long[] stamps = {};
  private boolean hasChanges;
  private boolean hasToldOfBlindness;
  private long reachedMillis;
  private long committedAtNanos = System.nanoTime();

  /**
   * How a stream runs.
   *
   * @param follows whether it waits for more, and for a bucket that is away
   * @param notes takes what an operator should know
   */
  public record Options(boolean follows, Consumer<String> notes) {}

  public ChangeStream(Location location, String type, ChangeSink sink, Options options) {
    this.location = location;
    this.type = type;
    this.sink = sink;
    this.options = options;
  }

  /** Goes on from a cursor, if there is one. Unless it follows, it returns at the newest moment. */
  public void run(Optional<ChangeSink.Saved> saved) throws IOException, InterruptedException {
    Optional<ChangeSink.Saved> cursor = saved;
    String why = "";
    while (true) {
      try (var history = open()) {
        decoders = ChangeDecoder.of(type, history.archive().marker().shards());
        follow(
            cursor.isPresent() ? resume(history, cursor.get()) : begin(history, why),
            cursor.isPresent());
        return;
      } catch (BrokenTailException broken) {
        why = String.valueOf(broken.getMessage());
        reachedMillis = Math.max(reachedMillis, broken.millis());
        options.notes.accept("Beginning again with the present state, since " + why + ".");
        cursor = Optional.empty();
      } catch (UncheckedIOException failure) {
        throw failure.getCause();
      }
    }
  }

  private History open() throws IOException, InterruptedException {
    return options.follows
        ? History.openPatiently(location, options.notes)
        : History.open(location);
  }

  private Tail resume(History history, ChangeSink.Saved saved) throws IOException {
    Cursor cursor = Cursor.parse(saved.cursor());
    Marker marker = history.archive().marker();
    requireSameCluster(marker, cursor);
    if (marker.id() != cursor.backup()) {
      throw new BrokenTailException("the backup has been emptied");
    } else if (!saved.flaw().isEmpty()) {
      throw new BrokenTailException(saved.flaw());
    }
    reachedMillis = cursor.millis();
    try {
      Moment moment = Moments.of(history.archive()).at(cursor.millis());
      history.requireReadable(moment);
      return moment.foldTo(cursor, (shard, changes) -> changes.forEach(decoders.get(shard)::skip));
    } catch (NoSuchMomentException | DamagedFileException gone) {
      throw new BrokenTailException("the cursor's moment is gone: " + gone.getMessage());
    }
  }

  private static void requireSameCluster(Marker marker, Cursor cursor) throws IOException {
    if (!marker.cluster().equals(cursor.cluster())) {
      throw new IOException(
          "the cursor is of cluster %s, and this backup of %s, which has another timeline. Give --afresh to begin again with its present state"
              .formatted(cursor.cluster(), marker.cluster()));
    }
  }

  private Tail begin(History history, String why) throws IOException, InterruptedException {
    long beganAtNanos = System.nanoTime();
    for (String told = ""; ; Thread.sleep(MOMENT_PAUSE)) {
      try {
        Moment newest = Moments.of(history.archive()).newest(System.currentTimeMillis());
        history.requireReadable(newest);
        SortedSet<String> types = typesOf(newest);
        if (!types.isEmpty() && !types.contains(type)) {
          // The deploy that brings it may not be in the backup yet.
          if (!options.follows || System.nanoTime() - beganAtNanos > STANDSTILL.toNanos()) {
            throw new IOException(
                "no jar of this cluster has had the type %s. Its types are %s"
                    .formatted(type, types));
          }
        } else if (newest.millis() > reachedMillis) { // An earlier one would meet the break again.
          return history.read(
              Moments.of(history.archive()),
              null,
              (moment, store) -> giveState(moment, store, why));
        } else if (!options.follows) {
          throw new IOException(why + ", and the backup has no later moment yet");
        }
      } catch (NoSuchMomentException none) {
        if (!options.follows) {
          throw none;
        } else if (told.isEmpty()) {
          told = "Waiting, since " + none.getMessage() + ".";
          options.notes.accept(told);
        }
      }
      if (!Marker.of(history.archive().bucket()).equals(Optional.of(history.archive().marker()))) {
        throw new BrokenTailException("the backup has been emptied");
      }
    }
  }

  private static SortedSet<String> typesOf(Moment moment) {
    return moment.schemas().stream()
        .flatMap(it -> SchemaHistory.decode(it).declarations().stream())
        .filter(it -> it.kind() == Declaration.Kind.TYPE)
        .map(Declaration::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Tail giveState(Moment moment, ScratchStore store, String why)
      throws IOException, InterruptedException {
    Tail tail = moment.tail();
    sink.restart(why, tail.cursor());
    StoreReader rows = store.reader();
    for (int shard : moment.recipes().keySet()) {
      ChangeDecoder decoder = decoders.get(shard);
      try {
        new ShardStore(rows, shard)
            .scan(
                Layout.STATE,
                Layout.STATE.end(),
                (key, row) -> {
                  decoder.decodeRow(key, row, change -> sink.accept(change, 0));
                  return true;
                });
      } catch (ShardStore.Failure failure) {
        throw failure.getCause() instanceof UncheckedIOException sunk
            ? sunk.getCause()
            : new IOException(failure.getCause());
      }
    }
    commit(tail.cursor());
    return tail;
  }

  private void follow(Tail tail, boolean isResumed) throws IOException, InterruptedException {
    options.notes.accept("Following from " + Moments.textOf(tail.cursor().millis()) + ".");
    stamps = new long[decoders.size()];
    Arrays.fill(stamps, tail.cursor().millis());
    long lookedAtNanos = System.nanoTime();
    long firstMillis = tail.cursor().millis();
    long dueMillis = tail.dueMillis();
    boolean isStill = false;
    do {
      Cursor before = tail.cursor();
      tail.advance((shard, _, entries) -> entries.forEach(it -> give(shard, it)));
      if (hasChanges
          || (options.follows
              ? System.nanoTime() - committedAtNanos >= QUIET.toNanos()
              : tail.cursor().millis() > reachedMillis)) {
        commit(tail.cursor());
      }
      if (tail.cursor().millis() != before.millis()) {
        lookedAtNanos = System.nanoTime();
        if (isStill) {
          options.notes.accept("The backup goes on.");
        }
        isStill = false;
      } else if (System.nanoTime() - lookedAtNanos > STANDSTILL.toNanos()) {
        requireNoSuccessor(tail.cursor());
        Optional<String> loss = isStill ? Optional.empty() : tail.lossBefore(tail.dueMillis());
        if (loss.isPresent()) {
          options.notes.accept("Waiting, since the backup is incomplete: " + loss.get() + ".");
        } else if (!isStill) {
          options.notes.accept(
              "The backup stands still at %s. If its cluster has been restored elsewhere, name that place and give --afresh."
                  .formatted(Moments.textOf(tail.cursor().millis())));
        }
        isStill = true;
        lookedAtNanos = System.nanoTime();
      }
      if (tail.cursor().millis() == before.millis() || !tail.hasMore()) {
        Thread.sleep(PAUSE);
      }
    } while (options.follows || tail.hasMore());
    Optional<String> loss = tail.lossBefore(dueMillis);
    if (loss.isPresent()) {
      throw new IOException(
          "the backup is incomplete: %s. The stream ends at %s"
              .formatted(loss.get(), Moments.textOf(tail.cursor().millis())));
    }
    if (isResumed && tail.cursor().millis() == firstMillis) {
      requireNoSuccessor(tail.cursor());
    }
  }

  /** A restored cluster writes to a new folder, and nothing more would ever come in this one. */
  private void requireNoSuccessor(Cursor cursor) throws IOException, InterruptedException {
    try (var history = open()) {
      requireSameCluster(history.archive().marker(), cursor);
    }
    Optional<Location> successor = Optional.empty();
    try {
      successor = Successors.of(location, cursor);
    } catch (IOException failure) {
      // A reader may have been given the right to read only its cluster's folder.
      if (!hasToldOfBlindness) {
        options.notes.accept(
            "The backup stands still. Cannot see whether another cluster has taken its place: "
                + failure);
      }
      hasToldOfBlindness = true;
    }
    if (successor.isPresent()) {
      throw new IOException(
          "this cluster's backup ends at %s, and another has begun since, as after a restore. To follow that one, give --afresh and --backup %s"
              .formatted(Moments.textOf(cursor.millis()), successor.get()));
    }
  }

  private void give(int shard, byte[] entry) {
    stamps[shard] = Stamps.millisOf(entry, stamps[shard]);
    decoders
        .get(shard)
        .decode(
            entry,
            change -> {
              hasChanges = true;
              sink.accept(change, Eras.dateOf(stamps[shard]));
            });
  }

  private void commit(Cursor cursor) throws IOException, InterruptedException {
    sink.commit(cursor);
    committedAtNanos = System.nanoTime();
    hasChanges = false;
    reachedMillis = cursor.millis();
  }
}
