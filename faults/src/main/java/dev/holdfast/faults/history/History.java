package dev.holdfast.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * A record on disk: a file of faults, and a file for each season. A season's shows and accounts
 * deal only with each other, so that a run of any length can be judged one file at a time.
 */
public record History(Path folder) {
  /** The one season of a run of Notebooks, whose listings cover all its objects at once. */
  public static final String NOTEBOOKS = "notebooks";

  /** The one season of a run of Forums. */
  public static final String FORUMS = "forums";

  static final String SUFFIX = ".tsv.gz";

  /** Returns the file of faults. It is plain text, so that faults from outside can be added. */
  public Path faultsFile() {
    return folder.resolve("faults.tsv");
  }

  public List<Event> faults() {
    try (Stream<String> lines = Files.lines(faultsFile())) {
      return lines.map(Lines::read).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<Path> seasons() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isOfNotebooks() {
    return Files.exists(folder.resolve(NOTEBOOKS + SUFFIX));
  }

  public boolean isOfForums() {
    return Files.exists(folder.resolve(FORUMS + SUFFIX));
  }

  public static List<Event> read(Path season) {
    try (var in = new GZIPInputStream(Files.newInputStream(season), 1 << 16);
        var reader = new BufferedReader(new InputStreamReader(in, UTF_8))) {
      return reader.lines().map(Lines::read).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
