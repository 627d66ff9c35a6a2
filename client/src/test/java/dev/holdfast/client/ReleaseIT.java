package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, used with nothing else of the checkout. */
@Timeout(900)
class ReleaseIT {
  private static final Pattern LINK = Pattern.compile("(?:\\]\\(|src=\")(?!https?:|#)([^)\"#]+)");

  @TempDir static Path folder;
  private static Path release;
  private static Path repository;

  @BeforeAll
  static void unpack() throws Exception {
    release = Files.createDirectory(folder.resolve("release"));
    shell(Documents.ROOT.toAbsolutePath().resolve("holdfast") + " release ..", Map.of());
    shell("tar -xzf ../holdfast-*.tar.gz --strip-components=1", Map.of());
    repository = repositoryWithoutHoldfast();
  }

  @Test
  void theQuickstartsCommandsMakeAProjectWhoseTestPasses() throws Exception {
    List<String> commands =
        Files.readAllLines(release.resolve("docs/quickstart.md")).stream()
            .filter(line -> line.matches(" {4}(\\./holdfast (install|new)|mvn ).*"))
            .toList();

    String output =
        shell(
            String.join(" && ", commands),
            Map.of("MAVEN_OPTS", "-Dmaven.repo.local=" + repository));

    assertThat(output).contains("Tests run: 1, Failures: 0, Errors: 0, Skipped: 0");
    assertThat(folder.resolve("auctions/target/auctions.jar")).isRegularFile();
    for (String module : List.of("api", "testkit", "client")) {
      assertThat(repository.resolve("dev/holdfast/holdfast-" + module))
          .isDirectoryRecursivelyContaining("glob:**-sources.jar")
          .isDirectoryRecursivelyContaining("glob:**-javadoc.jar");
    }
  }

  /** Each of these sets its own versions of Jackson, whatever the client's pom asks for. */
  @Test
  void aSpringBootProjectForJava17CallsACluster() throws Exception {
    Path jar = Documents.ROOT.toAbsolutePath().resolve("examples/quickstart/target/auctions.jar");
    var maven = Map.of("MAVEN_OPTS", "-Dmaven.repo.local=" + repository);
    shell("./holdfast install", maven);
    try (var cluster = new LocalCluster(folder.resolve("cluster"), jar)) {
      for (String boot : List.of("3.5.16", "4.0.10", "4.2.0")) {
        Path project = folder.resolve("backend-" + boot);
        Path sources = Files.createDirectories(project.resolve("src/main/java/shop"));
        Files.writeString(sources.resolve("Backend.java"), resource("backend/Backend.txt"));
        Files.writeString(
            project.resolve("pom.xml"), resource("backend/pom.txt").replace("BOOT", boot));

        String output =
            shell(
                "cd %s && mvn -B -q package && %s -jar target/backend.jar %s lot-%s"
                    .formatted(project, oldestJava(), cluster.nodes.getFirst().http(), boot),
                maven);

        assertThat(output).contains("best 30", "refused too_low", "saw 30", "watch ended");
      }
    }
  }

  /** Where the machine has no Java 17, only the compiler checks that the client keeps to it. */
  static Path oldestJava() throws IOException {
    Path jvms = Path.of("/usr/lib/jvm");
    try (Stream<Path> homes = Files.isDirectory(jvms) ? Files.list(jvms) : Stream.empty()) {
      return homes
          .filter(it -> it.getFileName().toString().matches(".*\\b17\\b.*"))
          .map(it -> it.resolve("bin/java"))
          .filter(Files::isExecutable)
          .findFirst()
          .orElse(Path.of(System.getProperty("java.home"), "bin", "java"));
    }
  }

  private static String resource(String name) throws IOException {
    return Files.readString(Documents.ROOT.resolve("client/src/test/resources").resolve(name));
  }

  @Test
  void theNpmPackageInstallsAndLoads() throws Exception {
    String script =
        """
        mkdir ../page && cd ../page && npm install --offline --prefix . ../release/npm/*.tgz &&
        node --input-type=module -e 'console.log(Object.keys(await import("holdfast-client")))'
        """;

    assertThat(shell(script, Map.of())).contains("'Holdfast'");
  }

  @Test
  void noLinkOfTheManualIsDead() throws IOException {
    var targets = new ArrayList<Path>();
    try (Stream<Path> top = Files.list(release);
        Stream<Path> docs = Files.list(release.resolve("docs"))) {
      for (Path page :
          Stream.concat(top, docs).filter(it -> it.toString().endsWith(".md")).toList()) {
        LINK.matcher(Files.readString(page))
            .results()
            .forEach(it -> targets.add(page.resolveSibling(it.group(1))));
      }
    }

    assertThat(targets).hasSizeGreaterThan(50).filteredOn(Files::notExists).isEmpty();
  }

  /**
   * It shares the usual local repository's plugins and libraries, so that they are not fetched
   * again.
   */
  private static Path repositoryWithoutHoldfast() throws IOException {
    Path repository = Files.createDirectory(folder.resolve("repository"));
    Path usual = Path.of(System.getProperty("user.home"), ".m2", "repository");
    if (Files.isDirectory(usual)) {
      try (var groups = Files.newDirectoryStream(usual, it -> !it.endsWith("dev"))) {
        for (Path group : groups) {
          Files.createSymbolicLink(repository.resolve(group.getFileName()), group);
        }
      }
    }
    return repository;
  }

  private static String shell(String script, Map<String, String> environment) throws Exception {
    var builder =
        new ProcessBuilder("bash", "-c", script)
            .directory(release.toFile())
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
