package dev.holdfast.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.server.Mutations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that RocksDB's checksums cannot see, because it was done before they were taken. */
class CatalogFuzzTest {
  private static final int MUTANTS = 3 * Integer.getInteger("fuzz.seeds", 50);

  @TempDir Path folder;

  @Test
  void aMutatedCatalogIsGivenUpOrKeepsItsShardsApart() throws IOException {
    Databases.loadLibrary(folder);
    var random = new Random(1);
    int givenUp = 0;
    for (int i = 0; i < MUTANTS; i++) {
      Path store = folder.resolve("store" + i);
      writeMutant(store, random);
      try {
        var catalog = StoreCatalog.open(store, 7);
        catalog.database().close();
        assertThat(catalog.spaces().values()).doesNotHaveDuplicates().doesNotContain(Space.CATALOG);
      } catch (DamagedStoreException expected) {
        givenUp++;
      }
    }
    assertThat(givenUp).isBetween(1, MUTANTS - 1);
  }

  private static void writeMutant(Path store, Random random) throws IOException {
    try (var database = StoreCatalog.create(store, 7).database()) {
      var rows =
          new CatalogEdit()
              .putCheckpoint(new Checkpoint(3, 70_000), -5)
              .putShard(0, new Space(1), new LogPoint(2, 300))
              .putShard(200, new Space(3), LogPoint.ORIGIN);
      database.write(rows.writeTo(new NativeBatch()));

      var keys = new ArrayList<byte[]>();
      database.scan(Space.CATALOG.start(), Space.CATALOG.end(), null, (key, _) -> keys.add(key));
      byte[] qualified = keys.get(random.nextInt(keys.size()));
      byte[] key = Space.unqualify(qualified);
      byte[] value = database.get(qualified);
      var mutant = new NativeBatch();
      if (random.nextBoolean()) {
        mutant.write(Space.CATALOG, Mutations.of(key, random), value);
      } else {
        mutant.write(Space.CATALOG, key, Mutations.of(value, random));
      }
      database.write(mutant);
      database.flush();
    }
  }
}
