package dev.holdfast.runtime.migration;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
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

  private static final long NO_ENTRY = Long.MAX_VALUE;

  private final Ownership ownership;
  private final ShardStore store;
  private final RuntimePorts ports;
  private final ArrayDeque<Converter> converters;
  private final BooleanSupplier shortOfDisk;
  private final Runnable onDone;

  /** Where the first of the converters goes on, or null if it has not begun. */
  private @Nullable Key cursor;

  private long awaitedPosition = NO_ENTRY;
  private List<byte[]> awaitingRoom = List.of();
  private long loggedBytes;
  private boolean fenced;

  /** Makes a migration that runs {@code converters} in their order, and then {@code onDone}. */
  public Migration(
      Ownership ownership,
      ShardStore store,
      RuntimePorts ports,
      List<Converter> converters,
      BooleanSupplier shortOfDisk,
      Runnable onDone) {
    this.ownership = ownership;
    this.store = store;
    this.ports = ports;
    this.converters = new ArrayDeque<>(converters);
    this.shortOfDisk = shortOfDisk;
    this.onDone = onDone;
  }

  /** Looks for former rows. The store must have the whole log. */
  public void start() {
    ports
        .workers()
        .execute(() -> {
          List<byte[]> entries = nextEntries();
          ports.loop().execute(() -> log(entries));
        });
  }

  /** Goes on once the store has the last entry, since a converter may read what that wrote. */
  public void advanced() {
    if (ownership.applied() >= awaitedPosition) {
      awaitedPosition = NO_ENTRY;
      start();
    }
  }

  /** Goes on, if it was waiting for room on the disks and they now have some. */
  public void disksChanged() {
    if (!awaitingRoom.isEmpty() && !shortOfDisk.getAsBoolean()) {
      List<byte[]> entries = awaitingRoom;
      awaitingRoom = List.of();
      log(entries);
    }
  }

  /** Stops for good. */
  public void fence() {
    fenced = true;
  }

  private void log(List<byte[]> entries) {
    if (fenced) {
      return;
    }
    if (entries.isEmpty()) {
      if (loggedBytes > 0) {
        LOG.info("Shard {} has converted {} bytes to the new layout", store.shard(), loggedBytes);
      }
      onDone.run();
      return;
    }
    // The store frees the former rows' space only later, and a full disk stops its node.
    if (shortOfDisk.getAsBoolean()) {
      LOG.warn("Shard {} stays shut until its disks have room to convert its data", store.shard());
      awaitingRoom = entries;
      return;
    }
    if (loggedBytes == 0) {
      LOG.info("Shard {} converts its data to the new layout before it serves", store.shard());
    }
    for (byte[] entry : entries) {
      loggedBytes += entry.length;
      awaitedPosition = ownership.append(entry);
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
