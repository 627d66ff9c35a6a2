package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import org.junit.jupiter.api.Test;

class DiskFailureTest {
  @Test
  void aWantOfDescriptorsIsNotBlamedOnTheDisk() {
    var failure = new FileSystemException("data/room", null, "Too many open files");

    assertThat(DiskFailure.reason(new UncheckedIOException("cannot probe", failure)))
        .contains("ulimit")
        .doesNotContain("disk");
    assertThat(DiskFailure.reason(new IOException("Input/output error"))).contains("disk");
  }
}
