package dev.holdfast.simulator;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** A patch from the {@code plants} folder, whose README gives the format. */
record Plant(String name, String text) {
  private static final Path ROOT = Path.of("..");
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  static Plant named(String name) throws IOException {
    return new Plant(name, Files.readString(ROOT.resolve("plants").resolve(name + ".plant")));
  }

  /** Compiles the patched files into {@code folder}, and loads the whole program anew over them. */
  URLClassLoader grow(Path folder) throws IOException {
    var arguments =
        new ArrayList<>(List.of("-proc:none", "-parameters", "-cp", CLASS_PATH, "-d", "" + folder));
    for (var source : patchedSources().entrySet()) {
      Path copy = folder.resolve(source.getKey());
      Files.createDirectories(copy.getParent());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("The plant " + name + " no longer compiles:\n" + errors);
    }
    var urls = new ArrayList<>(List.of(folder.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  Map<String, String> patchedSources() throws IOException {
    var sources = new LinkedHashMap<String, String>();
    String[] sections = text.split("(?m)^@@ ");
    for (int i = 1; i < sections.length; i++) {
      String file = sections[i].lines().findFirst().orElseThrow().strip();
      String source =
          sources.containsKey(file) ? sources.get(file) : Files.readString(ROOT.resolve(file));
      sources.put(file, patch(source, linesOf(sections[i], "-"), linesOf(sections[i], "+")));
    }
    return sources;
  }

  private String patch(String source, String old, String replacement) {
    String pattern =
        old.chars()
            .filter(c -> !Character.isWhitespace(c))
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(joining("\\s*"));
    List<MatchResult> matches = Pattern.compile(pattern).matcher(source).results().toList();
    if (matches.size() != 1) {
      throw new IllegalStateException(
          "The plant %s is out of date: this occurs %d times, not once:%n%s"
              .formatted(name, matches.size(), old));
    }
    MatchResult match = matches.getFirst();
    return source.substring(0, match.start()) + replacement + source.substring(match.end());
  }

  private static String linesOf(String section, String sign) {
    return section
        .lines()
        .filter(line -> line.startsWith(sign))
        .map(line -> line.substring(1))
        .collect(joining("\n"));
  }
}
