package dev.holdfast.suite;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A built module, named by its folder, and the full names of its test classes. */
record MavenModule(String name, Path folder, List<String> classPath, List<String> testClasses) {
  private static final Pattern CHILD = Pattern.compile("<module>(.+?)</module>");

  /** The names that Surefire and Failsafe take for tests. */
  private static final Pattern TEST =
      Pattern.compile("((Test|IT).*|.*(Test|Tests|TestCase|IT|ITCase))\\.java");

  static List<MavenModule> allOf(Path root) throws IOException {
    return below(root, root);
  }

  private static List<MavenModule> below(Path root, Path parent) throws IOException {
    var modules = new ArrayList<MavenModule>();
    Matcher child = CHILD.matcher(Files.readString(parent.resolve("pom.xml")));
    while (child.find()) {
      Path folder = parent.resolve(child.group(1));
      String name = root.relativize(folder).toString();
      modules.add(new MavenModule(name, folder, classPathOf(folder), testClassesOf(folder)));
      modules.addAll(below(root, folder));
    }
    return modules;
  }

  private static List<String> classPathOf(Path folder) throws IOException {
    Path target = folder.resolve("target");
    // The quickstart has no parent, and so lacks the profile that renames this folder.
    Path unchecked = target.resolve("unchecked-classes");
    Path classes = Files.exists(unchecked) ? unchecked : target.resolve("classes");
    var path = new ArrayList<>(List.of(target + "/test-classes", classes.toString()));
    for (String entry :
        Files.readString(target.resolve("test-classpath.txt")).split(File.pathSeparator)) {
      if (entry.endsWith(".jar")) {
        path.add(entry);
      }
    }
    return path;
  }

  private static List<String> testClassesOf(Path folder) throws IOException {
    Path sources = folder.resolve("src/test/java");
    if (!Files.exists(sources)) {
      return List.of();
    }
    try (var files = Files.walk(sources)) {
      return files
          .filter(file -> TEST.matcher(file.getFileName().toString()).matches())
          .map(file -> sources.relativize(file).toString().replace(".java", "").replace('/', '.'))
          .sorted()
          .toList();
    }
  }
}
