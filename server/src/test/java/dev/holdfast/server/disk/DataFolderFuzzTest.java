package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.folder.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever is done to a data folder, the node starts, reads nothing that it did not write, and
 * cannot pass for whole if it is not. {@code -Dfuzz.seeds=N} runs more seeds.
 */
class DataFolderFuzzTest {
  @TempDir static Path older;
  @TempDir static Path latest;
  private static long disk;
  private static long lastEntry;
  private static long logEnd;

  @BeforeAll
  static void writeAFolderAndAnOlderCopy() throws IOException {
    try (var run = new Run(latest, 1)) {
      new Scribe(run).write(30);
      run.checkpoint();
    }
    Damage.copy(latest, older);
    try (var run = new Run(latest, 2)) {
      var scribe = new Scribe(run);
      scribe.write(30);
      run.checkpoint();
      lastEntry = scribe.write(180);
      disk = run.folder.disk();
      logEnd = run.log.end();
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("fuzz.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMutatedFolderStartsAndHoldsNothingWrong(long seed, @TempDir Path data) throws IOException {
    var random = new Random(Hashes.stir(0, seed));
    Damage.copy(latest, data);
    for (int mutations = 1 + random.nextInt(3); mutations > 0; mutations--) {
      mutate(data, random);
    }

    long found;
    try (var run = new Run(data, 3)) {
      found = Scribe.verify(run);
      var checkpoint = run.found.checkpoint();
      boolean meetsTheMark =
          checkpoint != null && checkpoint.run() == 2 && run.found.logEnd() >= logEnd;
      assertThat(found == lastEntry).isEqualTo(meetsTheMark);
      assertThat(run.folder.disk() == disk || found == 0).isTrue();
      new Scribe(run).write(2);
    }
    try (var run = new Run(data, 4)) {
      assertThat(Scribe.verify(run)).isEqualTo(found + 2);
      assertThat(run.found.damaged()).isFalse();
    }
  }

  @Test
  void copiesTakenWhileTheNodeWritesStartAndHoldNothingWrong(@TempDir Path folder)
      throws IOException {
    Path data = folder.resolve("data");
    var copying = new AtomicBoolean(true);
    try (var run = new Run(data, 1)) {
      var scribe = new Scribe(run);
      var writer =
          CompletableFuture.runAsync(() -> {
            while (copying.get()) {
              scribe.write(40);
              run.checkpoint();
            }
          });
      try {
        for (int copies = 0; copies < 25; copies++) {
          Path copy = folder.resolve("copy");
          Damage.copy(data, copy);
          try (var restored = new Run(copy, 2)) {
            new Scribe(restored).write(1);
          }
          Folders.deleteTree(copy);
        }
      } finally {
        copying.set(false);
        writer.join();
      }
    }
  }

  @Test
  void aMutatedIdentityIsUnreadableAndNeverSomeoneElses() throws IOException {
    var identity = new DiskIdentity(Run.CLUSTER, Run.NODE, 42);
    var random = new Random(1);
    assertThat(DiskIdentity.decode(identity.encode())).contains(identity);
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = identity.encode();
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      int length = random.nextBoolean() ? bytes.length : random.nextInt(2 * bytes.length);
      assertThat(DiskIdentity.decode(Arrays.copyOf(bytes, length)))
          .isIn(Optional.empty(), Optional.of(identity));
    }
  }

  private static void mutate(Path data, Random random) throws IOException {
    Path file = pick(data, random);
    long size = Math.max(1, Files.size(file));
    // Headers and footers are a small part of a file, and the part where a decoder can go wrong.
    long at =
        switch (random.nextInt(4)) {
          case 0 -> random.nextLong(Math.min(size, 64));
          case 1 -> size - 1 - random.nextLong(Math.min(size, 64));
          default -> random.nextLong(size);
        };
    switch (random.nextInt(8)) {
      case 0 -> Damage.cut(file, at);
      case 1 -> Files.delete(file);
      case 2 -> Damage.overwrite(file, at, new byte[4096]);
      case 3 -> Damage.overwrite(file, at, Damage.noise(random.nextLong(), 512));
      case 4 -> {
        Path old = pick(older, random);
        Damage.copy(old, data.resolve(older.relativize(old)));
      }
      default -> Damage.flip(file, at, random.nextInt(Byte.SIZE));
    }
  }

  /** Segments have random names, so they are ordered by their contents, for a seed to replay. */
  private static Path pick(Path data, Random random) throws IOException {
    List<Path> files = new ArrayList<>();
    Segment.list(data.resolve("wal")).stream()
        .sorted(Comparator.comparingLong(segment -> segment.header() == null ? -1 : order(segment)))
        .forEach(segment -> files.add(segment.file()));
    Damage.files(data, "").stream().filter(file -> !files.contains(file)).forEach(files::add);
    return files.get(random.nextInt(files.size()));
  }

  private static long order(Segment segment) {
    return segment.header().log().run() * 1_000 + segment.header().index();
  }
}
