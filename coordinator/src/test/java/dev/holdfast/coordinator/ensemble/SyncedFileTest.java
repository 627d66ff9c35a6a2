package dev.holdfast.coordinator.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedFileTest {
  @Test
  void theBytesOfVersionOneDoNotChange(@TempDir Path folder) throws IOException {
    var file = new SyncedFile(folder.resolve("synced"));

    file.write(new Position(2, 3, 4));

    assertThat(HexFormat.of().formatHex(Files.readAllBytes(file.path())))
        .isEqualTo("00000000000000020000000000000003000000000000000400000001ae8549af");
    assertThat(file.read()).contains(new Position(2, 3, 4));
  }
}
