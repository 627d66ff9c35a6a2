import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs google-java-format, which takes files and not folders, over whole source trees.
 *
 * <p>Usage: {@code java Format.java FORMATTER_JAR check|fix FOLDER...}
 */
final class Format {
  public static void main(String[] args) throws Exception {
    boolean check = args[1].equals("check");
    var sources = new ArrayList<String>();
    for (String folder : List.of(args).subList(2, args.length)) {
      if (Files.isDirectory(Path.of(folder))) {
        try (var paths = Files.walk(Path.of(folder))) {
          paths.map(Path::toString).filter(path -> path.endsWith(".java")).forEach(sources::add);
        }
      }
    }
    if (sources.isEmpty()) {
      return;
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ArrayList<>(List.of(java, "-XX:TieredStopAtLevel=1", "-jar", args[0]));
    command.addAll(check ? List.of("--dry-run", "--set-exit-if-changed") : List.of("--replace"));
    command.addAll(sources);
    int status = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (check && status != 0) {
      System.err.println("The files above are not formatted. Run ./holdfast format.");
    }
    System.exit(status);
  }
}
