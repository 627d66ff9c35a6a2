package dev.holdfast.server.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileArchiveTest {
  @TempDir Path folder;
  private final List<Throwable> stops = new CopyOnWriteArrayList<>();
  private volatile long spareBytes = Long.MAX_VALUE;
  private FileArchive archive;

  @BeforeEach
  void open() throws IOException {
    archive = new FileArchive(folder, () -> spareBytes, Runnable::run, stops::add);
  }

  @AfterEach
  void close() {
    archive.close();
    assertThat(stops).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100_000, 2_000_000})
  void aBlockReadsBackUntilItIsDeleted(int entryBytes) {
    List<Entry> entries = entries(entryBytes);
    archive.write(1, entries, _ -> {});

    assertThat(read(1)).usingRecursiveComparison().isEqualTo(entries);
    archive.delete(1);
    assertThat(read(1)).isEmpty();

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBlockWithAnyByteChangedOrCutOffIsLostAndNeverWrong() throws IOException {
    archive.write(1, entries(600), _ -> {});
    assertThat(read(1)).hasSize(2);
    Path file = folder.resolve("1.block");
    byte[] sound = Files.readAllBytes(file);

    for (int offset = 0; offset < sound.length; offset += 7) {
      byte[] flipped = sound.clone();
      flipped[offset] ^= 1;
      Files.write(file, flipped);
      assertThat(read(1)).isEmpty();
      Files.write(file, Arrays.copyOf(sound, offset));
      assertThat(read(1)).isEmpty();
    }
  }

  @Test
  void oneBlockDoesNotPassForAnother() throws IOException {
    archive.write(1, entries(10), _ -> {});
    assertThat(read(1)).hasSize(2);
    Files.move(
        folder.resolve("1.block"), folder.resolve("2.block"), StandardCopyOption.ATOMIC_MOVE);

    assertThat(read(2)).isEmpty();
  }

  @Test
  void aWriteThatFailsLosesItsBlockAndStopsNothing() throws IOException {
    Files.createDirectory(folder.resolve("1.block"));
    var done = new CompletableFuture<Boolean>();
    archive.write(1, entries(10), done::complete);

    assertThat(read(1)).isEmpty();
    assertThat(done).isCompletedWithValue(false);
  }

  @Test
  void theArchiveTakesNoMoreThanTheDiskCanStillSpare() {
    spareBytes = 5_000;
    List<Boolean> saved = new CopyOnWriteArrayList<>();

    for (int block = 1; block <= 3; block++) {
      archive.write(block, entries(1_000), saved::add);
    }
    archive.delete(1);
    archive.write(4, entries(1_000), saved::add);

    assertThat(read(3)).isEmpty();
    assertThat(saved).containsExactly(true, true, false, true);
  }

  @Test
  void aRestartKeepsNothing() throws IOException {
    archive.write(1, entries(10), _ -> {});
    assertThat(read(1)).hasSize(2);
    close();
    open();

    assertThat(folder).isEmptyDirectory();
  }

  private List<Entry> read(long block) {
    var read = new CompletableFuture<List<Entry>>();
    archive.read(block, read::complete);
    return read.orTimeout(60, SECONDS).join();
  }

  private static List<Entry> entries(int bytes) {
    byte[] changes = new byte[bytes];
    Arrays.fill(changes, (byte) 7);
    return List.of(new Entry(3, changes), new Entry(4, new byte[bytes]));
  }
}
