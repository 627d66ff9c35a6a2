package dev.holdfast.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.client.Documents.Block;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The documents show only code that the build compiles and runs. */
class DocumentsTest {
  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/quickstart.md", "docs/guide.md"})
  void eachPieceOfCodeIsFromTheFileThatItNames(String document) {
    List<Block> code =
        Documents.blocksOf(document).stream()
            .filter(it -> it.language().matches("java|xml|js|text"))
            .toList();

    assertThat(code).isNotEmpty();
    for (Block block : code) {
      assertThat(block.source()).as("the source of %s", block.text()).isNotNull();
      assertThat(squeeze(Documents.read(block.source()))).contains(squeeze(block.text()));
    }
  }

  @Test
  void theQuickstartShowsEveryFileOfItsProjectWhole() throws IOException {
    List<String> shown =
        Documents.blocksOf("docs/quickstart.md").stream().map(Block::text).toList();

    assertThat(shown).contains(Documents.read("examples/quickstart/pom.xml"));
    try (var files = Files.walk(Documents.ROOT.resolve("examples/quickstart/src"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(shown).contains(Files.readString(file));
      }
    }
  }

  private static String squeeze(String code) {
    return code.replaceAll("\\s+", " ").strip();
  }
}
