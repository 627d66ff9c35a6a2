package dev.holdfast.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecretWatcherTest {
  @Test
  void aNewValueIsPassedOnOnceWhenItHasBeenReadTwice() {
    assertThat(passedOn("old", "ne", "new", "new", "new", "old", "old"))
        .containsExactly("new", "old");
  }

  @Test
  void aFileThatIsEmptyOrMissingChangesNothing() {
    assertThat(passedOn("", "", "", "missing", "missing", "old", "old")).isEmpty();
  }

  private static List<String> passedOn(String... reads) {
    var left = new ArrayDeque<>(List.of(reads));
    var passed = new ArrayList<String>();
    SecretWatcher.Source source =
        () -> {
          String value = left.remove();
          if (value.equals("missing")) {
            throw new IOException(value);
          }
          return Map.of("key", value);
        };
    var watcher = new SecretWatcher(Map.of("key", "old"), source, it -> passed.add(it.get("key")));
    while (!left.isEmpty()) {
      watcher.poll();
    }
    return passed;
  }
}
