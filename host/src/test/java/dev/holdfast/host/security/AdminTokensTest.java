package dev.holdfast.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
  private long nanos;

  @BeforeEach
  void start() throws IOException {
    write(OLD);
    tokens = new AdminTokens(new Credentials(folder), () -> nanos);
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
    write(contents);
    if (contents.equals("missing")) {
      Files.delete(folder.resolve(Credentials.TOKEN));
    }
    pass(29);
    assertThat(accepted()).containsExactly(OLD);
    pass(1);

    assertThat(accepted()).isEmpty();
    write("");
    assertThat(accepted()).as("as it is being mended").isEmpty();
    write(NEW);
    assertThat(accepted()).containsExactly(NEW);
  }

  @Test
  void aRemovedTokenStaysOutThoughNobodyAskedBeforeItsFolderChanged() throws IOException {
    Files.delete(folder.resolve(Credentials.TOKEN));
    pass(30);
    Files.createFile(folder.resolve("another"));

    assertThat(accepted()).isEmpty();
  }

  @Test
  void aFileThatIsEmptiedAgainAndAgainKeepsNoTokenInForce() throws IOException {
    for (int i = 0; i < 3; i++) {
      write("");
      assertThat(accepted()).containsExactly(OLD);
      pass(10);
    }
    write("");

    assertThat(accepted()).isEmpty();
  }

  @Test
  void aRewriteFallsBackOnTheLastTokensThoughNobodyHasSentThem() throws IOException {
    write(NEW);
    pass(600);
    write("");

    assertThat(accepted()).containsExactly(NEW);
  }

  /** The file is read meanwhile, as by a node. */
  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nanos += Duration.ofSeconds(1).toNanos();
      tokens.read();
    }
  }

  private List<String> accepted() {
    return Stream.of(OLD, NEW, "", "short").filter(tokens::accepts).toList();
  }

  private void write(String contents) throws IOException {
    Files.writeString(folder.resolve(Credentials.TOKEN), contents);
  }
}
