package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a shard's former rows through its log, one entry at a time. Each entry puts some rows in
 * their new place and deletes them from the old, so the next owner resumes with whatever is left.
 *
 * <p>The loop and one worker at a time take turns with it.
 */
public final class Migration {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);

  /** A row that would take an entry past this begins the next. */
  private static final int ENTRY_BYTES = Ownership.ENTRY_BYTES_MAX / 4;

  private final Ownership ownership;
  private final ShardStore store;
  private final RuntimePorts ports;
  private final ArrayDeque<Converter> converters;
  private final Runnable onDone;

  /** Where the first of the converters goes on, or null if it has not begun. */
  private @Nullable Key cursor;

  private boolean isReading;
  private long lastPosition;
  private long loggedBytes;
  private boolean isStopped;
  private long stuckPosition;
  private long awaitedRound;

  /** Makes a migration that runs {@code converters} in their order, and then {@code onDone}. */
  public Migration(
      Ownership ownership,
      ShardStore store,
      RuntimePorts ports,
      List<Converter> converters,
      Runnable onDone) {
    this.ownership = ownership;
    this.store = store;
    this.ports = ports;
    this.converters = new ArrayDeque<>(converters);
    this.onDone = onDone;
  }

  /** On a worker: returns whether a shard has any row for one of these converters. */
  public static boolean isNeeded(ShardStore store, List<Converter> converters) {
    return converters.stream()
        .map(Converter::prefix)
        .anyMatch(prefix -> store.scan(prefix, prefix.end(), 1).isFull());
  }

  /** The store must have an entry before the next is made, since a converter may read from it. */
  private boolean isBusy() {
    return isReading || ownership.applied() < lastPosition;
  }

  boolean holdsPlace() {
    return isReading || (isBusy() && stuckPosition != lastPosition);
  }

  /** Returns whether it has just given up its place, since its entry gets no majority. */
  boolean makeWayIfStuck() {
    boolean isStuck = !isReading && holdsPlace() && ownership.isAtStandstill();
    if (isStuck) {
      stuckPosition = lastPosition;
    }
    return isStuck;
  }

  /** Makes no more entries until a majority has answered. */
  void awaitMajority() {
    awaitedRound = ownership.nextRound();
  }

  boolean canStep() {
    return !isBusy()
        && ownership.confirmedRound() >= awaitedRound
        && ownership.hasRoomForNewWrites();
  }

  /** Makes the next entry and logs it, or finds that all is done. */
  void step() {
    isReading = true;
    ports
        .workers()
        .execute(() -> {
          List<byte[]> entries = nextEntries();
          ports.loop().execute(() -> log(entries));
        });
  }

  void stop() {
    isStopped = true;
  }

  private void log(List<byte[]> entries) {
    if (isStopped) {
      return;
    }
    isReading = false;
    if (entries.isEmpty()) {
      if (loggedBytes > 0) {
        LOG.info("Shard {} has converted {} bytes to the new layout", store.shard(), loggedBytes);
      }
      onDone.run();
      return;
    }
    if (loggedBytes == 0) {
      LOG.info("Shard {} converts its data to the new layout before it serves", store.shard());
    }
    for (byte[] entry : entries) {
      loggedBytes += entry.length;
      lastPosition = ownership.append(entry);
    }
  }

  /** Returns none if nothing is left to convert. */
  private List<byte[]> nextEntries() {
    while (!converters.isEmpty()) {
      Conversion conversion = convertPage(converters.element());
      if (!conversion.isEmpty()) {
        return conversion.toEntries();
      }
    }
    return List.of();
  }

  private Conversion convertPage(Converter converter) {
    Key prefix = converter.prefix();
    Rows page = store.scan(cursor == null ? prefix : cursor, prefix.end(), Integer.MAX_VALUE);
    var conversion = new Conversion(store);
    for (var row : page.list()) {
      if (!conversion.isEmpty() && conversion.sizeBytes() + row.getValue().length > ENTRY_BYTES) {
        return conversion;
      }
      conversion.offer(converter, row.getKey(), row.getValue());
      cursor = row.getKey().successor();
    }
    if (!page.isFull()) {
      converters.remove();
      cursor = null;
    }
    return conversion;
  }
}
