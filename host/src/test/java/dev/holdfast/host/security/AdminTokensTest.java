package dev.holdfast.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminTokensTest {
  private static final String OLD = "o".repeat(32);
  private static final String NEW = "n".repeat(32);

  private @TempDir Path folder;
  private AdminTokens tokens;

  @BeforeEach
  void start() throws IOException {
    write(OLD);
    tokens = new AdminTokens(new Credentials(folder));
  }

  @Test
  void aTokenIsAcceptedExactlyWhileItIsInTheFileAndCommandsSendTheFirst() throws IOException {
    assertThat(accepted()).containsExactly(OLD);

    write(NEW + "\n" + OLD + "\n\n");
    assertThat(accepted()).containsExactly(OLD, NEW);
    assertThat(new Credentials(folder).token()).isEqualTo(NEW);

    write(NEW);
    assertThat(accepted()).containsExactly(NEW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "short"})
  void aFileThatIsHalfWrittenChangesNothing(String contents) throws IOException {
    write(contents);

    assertThat(accepted()).containsExactly(OLD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "short", "missing"})
  void oneThatStaysSoAdmitsNobodyUntilItIsMended(String contents) throws IOException {
    var aMinuteAgo = FileTime.from(Instant.now().minusSeconds(60));
    write(contents);
    Path file = Files.setLastModifiedTime(folder.resolve(Credentials.TOKEN), aMinuteAgo);
    if (contents.equals("missing")) {
      Files.delete(file);
      assertThat(accepted()).containsExactly(OLD);
      Files.setLastModifiedTime(folder, aMinuteAgo);
    }

    assertThat(accepted()).isEmpty();
    write("");
    assertThat(accepted()).as("as it is being mended").isEmpty();
    write(NEW);
    assertThat(accepted()).containsExactly(NEW);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRemovedTokenStaysOutThoughNobodyAskedBeforeItsFolderChanged() throws IOException {
    Files.delete(folder.resolve(Credentials.TOKEN));
    Files.setLastModifiedTime(folder, FileTime.from(Instant.now().minusSeconds(60)));
    Files.createFile(folder.resolve("another"));

    assertThat(accepted()).as("the known bug is gone").containsExactly(OLD);
    Assumptions.abort("known bug: journal/bugs/an-emptied-secret-revokes-nothing.md");
  }

  private List<String> accepted() {
    return Stream.of(OLD, NEW, "", "short").filter(tokens::accepts).toList();
  }

  private void write(String contents) throws IOException {
    Files.writeString(folder.resolve(Credentials.TOKEN), contents);
  }
}
