package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * What the store says about itself, as read at the start: whose disk it is, its checkpoint, and for
 * each shard, which {@link Space} holds it and how far it is applied. Pointing a shard at another
 * space is all it takes to install a snapshot.
 */
public final class StoreCatalog {
  static final int DISK = 0;
  static final int CHECKPOINT = 1;
  static final int SHARD = 2;

  private final Database database;
  private final Map<Integer, Space> spaces = new TreeMap<>();
  private final SortedMap<Integer, LogPoint> applied = new TreeMap<>();
  private long disk;
  private @Nullable Checkpoint checkpoint;
  private long logSalt;

  private StoreCatalog(Database database) {
    this.database = database;
  }

  public static StoreCatalog create(Path folder, long disk) throws IOException {
    var catalog = new StoreCatalog(Databases.create(folder));
    catalog.disk = disk;
    try {
      catalog.database.write(new CatalogEdit().putDisk(disk).writeTo(new NativeBatch()));
      catalog.database.flush();
      return catalog;
    } catch (UncheckedIOException e) {
      catalog.database.close();
      throw e.getCause();
    }
  }

  /**
   * Opens the store of {@code disk}.
   *
   * @throws DamagedStoreException if it should be given up
   */
  public static StoreCatalog open(Path folder, long disk) throws IOException {
    var catalog = new StoreCatalog(Databases.open(folder));
    try {
      catalog.database.scan(Space.CATALOG.start(), Space.CATALOG.end(), null, catalog::read);
      if (catalog.disk != disk) {
        throw new MalformedException("it is not this disk's");
      }
      catalog.sweep();
      return catalog;
    } catch (MalformedException e) {
      catalog.database.close();
      throw new DamagedStoreException(e);
    } catch (UncheckedIOException e) {
      catalog.database.close();
      throw catalog.database.wasFoundCorrupt() ? new DamagedStoreException(e) : e.getCause();
    }
  }

  /** What the catalog said of one shard at a pin. */
  static StoreCatalog of(int shard, Database database, Snapshot pin) {
    var catalog = new StoreCatalog(database);
    byte[] key = Space.CATALOG.qualify(CatalogEdit.shardKey(shard).toBytes());
    database.scan(key, Arrays.copyOf(key, key.length + 1), pin, catalog::read);
    return catalog;
  }

  public long disk() {
    return disk;
  }

  public @Nullable Checkpoint checkpoint() {
    return checkpoint;
  }

  /** The salt of the log that the checkpoint points into. */
  public long logSalt() {
    return logSalt;
  }

  public SortedMap<Integer, LogPoint> applied() {
    return applied;
  }

  Database database() {
    return database;
  }

  Map<Integer, Space> spaces() {
    return spaces;
  }

  private boolean read(byte[] qualifiedKey, byte[] encoded) {
    var key = new Decoder(Space.unqualify(qualifiedKey));
    var value = new Decoder(encoded);
    switch (key.tag()) {
      case DISK -> disk = value.number();
      case CHECKPOINT -> {
        checkpoint = new Checkpoint(value.number(), value.number());
        logSalt = value.number();
      }
      case SHARD -> {
        int shard = key.count();
        spaces.put(shard, new Space(value.count()));
        applied.put(shard, LogPoint.read(value));
      }
      default -> throw new MalformedException("unknown key in the catalog");
    }
    key.expectEnd();
    value.expectEnd();
    return true;
  }

  /** Empties the spaces that no shard points to: a crash leaves staged and replaced copies. */
  private void sweep() {
    var bounds = new ArrayList<>(spaces.values());
    bounds.sort(Comparator.comparingInt(Space::number));
    bounds.add(Space.UNUSED);
    var batch = new NativeBatch();
    Space previous = Space.CATALOG;
    for (Space bound : bounds) {
      if (bound.number() <= previous.number()) {
        throw new MalformedException("a shard has a space that is reserved, or another's");
      }
      if (database.scan(previous.end(), bound.start(), null, (_, _) -> false)) {
        batch.deleteSpaces(previous.next(), bound);
      }
      previous = bound;
    }
    database.write(batch);
  }
}
