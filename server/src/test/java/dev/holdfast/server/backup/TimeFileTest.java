package dev.holdfast.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeFileTest {
  @TempDir Path folder;

  @Test
  void theNextRunFindsTheLatestTimeUnlessTheFileIsDamaged() throws IOException {
    new TimeFile(folder).save(7);
    new TimeFile(folder).save(5);
    assertThat(new TimeFile(folder).found()).isEqualTo(7);

    byte[] bytes = Files.readAllBytes(folder.resolve("backup-time"));
    bytes[1] ^= 1;
    Files.write(folder.resolve("backup-time"), bytes);
    assertThat(new TimeFile(folder).found()).isZero();
  }

  @Test
  void aTimeThatIsSavedForNowCanBeTakenBack() {
    var note = new TimeFile(folder);
    note.saveForNow(9);
    note.save(5);
    assertThat(new TimeFile(folder).found()).isEqualTo(9);

    note.saveForNow(0);
    assertThat(new TimeFile(folder).found()).isEqualTo(5);

    var next = new TimeFile(folder);
    next.save(3);
    next.dropFound();
    assertThat(new TimeFile(folder).found()).isEqualTo(3);
  }
}
