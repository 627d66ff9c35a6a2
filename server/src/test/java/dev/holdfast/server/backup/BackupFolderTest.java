package dev.holdfast.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that differs in any way from what was written is refused before a chunk is read. */
class BackupFolderTest {
  private @TempDir Path temporary;
  private BackupFolder backup;
  private List<Path> files;

  @BeforeEach
  void takeABackup() throws Exception {
    backup = write("monday");
    try (Stream<Path> all = Files.walk(backup.path())) {
      files = all.filter(Files::isRegularFile).sorted().toList();
    }
    verify();
  }

  @Test
  void aBackupOfTheFormatBeforeIsReadAndOneOfTheNextIsRefused() throws Exception {
    assertThat(write("before", 2).manifest().format()).isLessThan(Manifest.FORMAT);
    assertThatIOException()
        .isThrownBy(write("next", Manifest.FORMAT + 1)::manifest)
        .withMessageContaining("has format");
  }

  @Test
  void anyFlippedBitIsRefused() throws IOException {
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
        byte[] damaged = whole.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        assertRefused(file, damaged, "bit " + bit + " flipped");
      }
    }
  }

  @Test
  void aFileThatIsCutOrLengthenedIsRefused() throws IOException {
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      for (int length = 0; length < whole.length; length++) {
        assertRefused(file, Arrays.copyOf(whole, length), "only " + length + " bytes");
      }
      for (byte[] tail : List.of(new byte[] {'\n'}, new byte[Integer.BYTES])) {
        byte[] longer = Arrays.copyOf(whole, whole.length + tail.length);
        System.arraycopy(tail, 0, longer, whole.length, tail.length);
        assertRefused(file, longer, "more bytes");
      }
    }
  }

  @Test
  void aMissingFileIsRefusedByName() throws IOException {
    for (Path file : files) {
      Path aside = Files.move(file, temporary.resolve("aside"));
      assertThatIOException()
          .isThrownBy(this::verify)
          .withMessageContaining("has no " + backup.path().relativize(file));
      Files.move(aside, file);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes.txt", "shards/3", "shards/01", "shards/0.old"})
  void anExtraFileIsRefusedByName(String name) throws IOException {
    Files.writeString(backup.path().resolve(name), "");

    assertThatIOException().isThrownBy(this::verify).withMessageContaining(name);
  }

  @Test
  void aFileInPlaceOfAnotherIsRefused() throws Exception {
    Path other = write("tuesday").path();
    for (Path file : files) {
      for (Path impostor : files) {
        if (!impostor.equals(file)) {
          assertRefused(file, Files.readAllBytes(impostor), "the bytes of " + impostor);
        }
      }
      Path namesake = other.resolve(backup.path().relativize(file));
      assertRefused(file, Files.readAllBytes(namesake), "the bytes of another backup");
    }
  }

  @Test
  void whatIsDamagedAfterTheCheckIsNotLoaded() throws Exception {
    BackupFolder.Verified shard = backup.verify(backup.manifest().shards().get(1));
    assertThat(chunksOf(shard)).containsExactly("monday 1 first", "monday 1 second");

    Path file = backup.path().resolve("shards/1");
    byte[] damaged = Files.readAllBytes(file);
    damaged[damaged.length - 1]++;
    Files.write(file, damaged);
    assertThat(chunksOf(shard)).containsExactly("monday 1 first", "refused");

    Files.copy(write("sunday").path().resolve("shards/1"), file, REPLACE_EXISTING);
    assertThat(chunksOf(shard)).containsExactly("refused");
  }

  private List<String> chunksOf(BackupFolder.Verified shard) throws Exception {
    var chunks = new ArrayList<String>();
    try {
      backup.read(shard, chunk -> chunks.add(new String(chunk, UTF_8)));
    } catch (DamagedBackupException _) {
      chunks.add("refused");
    }
    return chunks;
  }

  private void assertRefused(Path file, byte[] damaged, String how) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, damaged);
    assertThatIOException().as("%s with %s", file, how).isThrownBy(this::verify);
    Files.write(file, whole);
  }

  /** What a restore does before it loads anything. */
  private void verify() throws IOException, InterruptedException {
    for (Manifest.Shard shard : backup.manifest().shards()) {
      backup.verify(shard);
    }
  }

  private BackupFolder write(String id) throws IOException, InterruptedException {
    return write(id, Manifest.FORMAT);
  }

  private BackupFolder write(String id, int format) throws IOException, InterruptedException {
    var folder = new BackupFolder(temporary.resolve(id));
    folder.create();
    var shards = new ArrayList<Manifest.Shard>();
    for (int shard = 0; shard < 3; shard++) {
      var chunks = new ArrayDeque<byte[]>();
      chunks.add((id + " " + shard + " first").getBytes(UTF_8));
      chunks.add((id + " " + shard + " second").getBytes(UTF_8));
      shards.add(folder.write(shard, 7, chunks::poll));
    }
    folder.finish(new Manifest(format, id, "cluster", "began", "pinned", "", shards));
    return folder;
  }
}
