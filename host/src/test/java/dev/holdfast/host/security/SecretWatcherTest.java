package dev.holdfast.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretWatcherTest {
  @TempDir Path folder;

  @Test
  void aNewValueIsPassedOnOnceWhenItHasBeenReadTwice() throws IOException {
    assertThat(passedOn("old", "ne", "new", "new", "new", "old", "old"))
        .containsExactly("new", "old");
  }

  @Test
  void aFileThatIsEmptyOrMissingChangesNothing() throws IOException {
    assertThat(passedOn("", "", "", "missing", "missing", "old", "old")).isEmpty();
  }

  @Test
  void anEmptyOrMissingFileHoldsBackNoOtherSecret() throws IOException {
    var files =
        Map.of(
            "empty",
            Files.writeString(folder.resolve("empty"), ""),
            "missing",
            folder.resolve("missing"),
            "key",
            Files.writeString(folder.resolve("key"), "new"));
    var passed = new ArrayList<Map<String, String>>();
    var watcher =
        new SecretWatcher(Map.of("empty", "a", "missing", "b", "key", "old"), files, passed::add);

    watcher.poll();
    watcher.poll();

    assertThat(passed).containsExactly(Map.of("empty", "a", "missing", "b", "key", "new"));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aFileThatStaysEmptyForAMinuteRevokesItsValue() throws IOException {
    String[] reads = Collections.nCopies(120, "").toArray(String[]::new);

    assertThat(passedOn(reads)).as("the known bug is gone").isEmpty();
    Assumptions.abort("known bug: journal/bugs/an-emptied-secret-revokes-nothing.md");
  }

  private List<String> passedOn(String... reads) throws IOException {
    Path file = folder.resolve("key");
    var passed = new ArrayList<String>();
    var watcher =
        new SecretWatcher(
            Map.of("key", "old"), Map.of("key", file), it -> passed.add(it.get("key")));
    for (String read : reads) {
      Files.deleteIfExists(file);
      if (!read.equals("missing")) {
        Files.writeString(file, read);
      }
      watcher.poll();
    }
    return passed;
  }
}
