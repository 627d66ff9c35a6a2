package dev.holdfast.faults.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A bug from the {@code plants} folder, whose README gives the format. It is compiled into a copy
 * of the server, so the shipped program holds neither the bug nor a switch for it.
 */
public record Plant(Path checkout, String name) {
  private static final String SERVER_JAR = "cli/target/holdfast-cli.jar";
  private static final String LIBRARIES = "cli/target/lib";
  private static final String APPLICATION_JAR = "examples/larkfield/target/holdfast-larkfield.jar";

  /** Makes a folder whose {@code ./holdfast} runs the server with this bug in it. */
  public void grow(Path folder) throws IOException {
    Map<String, String> sources = patchedSources();
    for (String part : List.of(SERVER_JAR, LIBRARIES, APPLICATION_JAR)) {
      Files.createDirectories(folder.resolve(part).resolve("..").normalize());
      Folders.copy(checkout.resolve(part), folder.resolve(part));
    }
    Path classes = compile(sources, folder);
    // The server's own jar comes before its libraries, so what is put there hides the originals.
    try (FileSystem jar = FileSystems.newFileSystem(folder.resolve(SERVER_JAR))) {
      for (Path file : Folders.tree(classes)) {
        Path entry = jar.getPath("/" + classes.relativize(file));
        if (Files.isDirectory(file)) {
          Files.createDirectories(entry);
        } else {
          Files.copy(file, entry, REPLACE_EXISTING);
        }
      }
    }
    Path launcher = folder.resolve("holdfast");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        root=$(cd "$(dirname "$0")" && pwd)
        exec '%s/bin/java' "-Dholdfast.root=$root" -jar "$root/%s" "$@"
        """
            .formatted(System.getProperty("java.home"), SERVER_JAR));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  private Path compile(Map<String, String> sources, Path folder) throws IOException {
    Path classes = folder.resolve("classes");
    var arguments = new ArrayList<>(List.of("-proc:none", "-parameters", "-d", classes.toString()));
    arguments.addAll(List.of("-cp", folder.resolve(SERVER_JAR).toString()));
    for (var source : sources.entrySet()) {
      Path copy = folder.resolve(source.getKey());
      Files.createDirectories(copy.resolve("..").normalize());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    var compiler = ToolProvider.getSystemJavaCompiler();
    if (compiler.run(null, errors, errors, arguments.toArray(String[]::new)) != 0) {
      throw new IOException(
          "the plant "
              + name
              + " no longer compiles:\n"
              + errors.toString(Charset.defaultCharset()));
    }
    return classes;
  }

  private Map<String, String> patchedSources() throws IOException {
    var sources = new HashMap<String, String>();
    String[] sections =
        Files.readString(checkout.resolve("plants/" + name + ".plant")).split("(?m)^@@ ");
    for (String section : List.of(sections).subList(1, sections.length)) {
      String file = section.lines().findFirst().orElseThrow().strip();
      String source = sources.getOrDefault(file, Files.readString(checkout.resolve(file)));
      sources.put(file, replace(source, linesOf(section, "-"), linesOf(section, "+")));
    }
    return sources;
  }

  private String replace(String source, String old, String replacement) throws IOException {
    String anySpacing =
        old.replaceAll("\\s", "")
            .chars()
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(joining("\\s*"));
    List<MatchResult> found = Pattern.compile(anySpacing).matcher(source).results().toList();
    if (found.size() != 1) {
      throw new IOException(
          "the plant " + name + " is out of date: this is not there exactly once:\n" + old);
    }
    return source.substring(0, found.getFirst().start())
        + replacement
        + source.substring(found.getFirst().end());
  }

  private static String linesOf(String section, String sign) {
    return section
        .lines()
        .filter(line -> line.startsWith(sign))
        .map(line -> line.substring(1))
        .collect(joining("\n"));
  }
}
