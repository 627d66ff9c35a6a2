package dev.holdfast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.cli.operate.Shell;
import dev.holdfast.host.folder.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "new",
    description =
        "Make a Maven project with one type of object, and a test that takes it through a crash.")
final class NewCommand implements Callable<Integer> {
  /** The build puts examples/quickstart into the server's jar. */
  private static final List<String> FILES =
      List.of(
          "pom.xml",
          "src/main/java/com/example/Auction.java",
          "src/main/java/com/example/Auctions.java",
          "src/main/resources/META-INF/services/dev.holdfast.api.Application",
          "src/test/java/com/example/AuctionTest.java");

  @Parameters(
      paramLabel = "NAME",
      description = "A folder, new or empty. The jar is named after it.")
  Path folder;

  @Override
  public Integer call() throws IOException {
    String name = Objects.toString(folder.toAbsolutePath().normalize().getFileName(), "");
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' cannot name a project: use letters, digits, dots, dashes and underscores");
    }
    if (Files.exists(folder) && !(Files.isDirectory(folder) && Folders.list(folder).isEmpty())) {
      throw new IllegalArgumentException(
          folder + " is in use: give the project a folder of its own");
    }
    for (String file : FILES) {
      Path target = folder.toAbsolutePath().resolve(file);
      Files.createDirectories(Objects.requireNonNull(target.getParent()));
      Files.writeString(target, template(file).replace(">auctions<", ">" + name + "<"));
    }
    System.out.printf(
        """
        Made %1$s. Next:
          %3$s install    # once, so that Maven finds Holdfast
          mvn -f %1$s package
          %3$s dev %1$s/target/%2$s.jar
        """,
        Shell.word(folder),
        name,
        Shell.word(Path.of(System.getProperty("holdfast.root", ""), "holdfast")));
    return 0;
  }

  private static String template(String file) throws IOException {
    try (InputStream in =
        Objects.requireNonNull(NewCommand.class.getResourceAsStream("/template/" + file))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
