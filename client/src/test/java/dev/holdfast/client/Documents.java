package dev.holdfast.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The code blocks of the documents for authors. */
final class Documents {
  static final Path ROOT = Path.of("..");
  private static final Pattern BLOCK =
      Pattern.compile("(?s)(?:<!-- (\\S+) -->\n)?```(\\w+)\n(.*?)```");

  /** {@code source} is the file that a comment just above says it is from, or null. */
  record Block(String source, String language, String text) {}

  private Documents() {}

  static List<Block> blocksOf(String document) {
    return BLOCK
        .matcher(read(document))
        .results()
        .map(it -> new Block(it.group(1), it.group(2), it.group(3)))
        .toList();
  }

  static List<Block> blocksOf(String document, String language) {
    return blocksOf(document).stream().filter(block -> block.language.equals(language)).toList();
  }

  static String read(String file) {
    try {
      return Files.readString(ROOT.resolve(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
