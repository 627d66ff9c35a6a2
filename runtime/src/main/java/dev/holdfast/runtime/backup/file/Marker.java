package dev.holdfast.runtime.backup.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file that makes a folder one cluster's continuous backup.
 *
 * @param layout of all the other files
 * @param id is drawn when the marker is made, so nodes notice a folder that was emptied or swapped
 */
public record Marker(int layout, String cluster, int shards, long id) {
  /** The file's name. */
  public static final String NAME = "continuous-backup";

  /** The only one so far. */
  public static final int LAYOUT = 1;

  /** Reads a folder's marker, if it has one. An operator may have typed it. */
  public static Optional<Marker> of(Bucket bucket) throws IOException {
    byte[] bytes = bucket.get(NAME, 0, 1024);
    if (bytes == null) {
      return Optional.empty();
    }
    String text = new String(bytes, UTF_8).replace("\uFEFF", "");
    if (text.contains("\0")) {
      throw new DamagedFileException(NAME, "is damaged, or its lines are not saved as UTF-8");
    }
    List<String> lines = text.lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
    int layout = Integer.parseInt(valueOf(lines, "layout", "\\d{1,9}", "a number"));
    if (layout != LAYOUT) {
      throw new DamagedFileException(NAME, "is of a later release");
    }
    return Optional.of(
        new Marker(
            layout,
            valueOf(lines, "cluster", "\\S+", "the folder's name"),
            Integer.parseInt(valueOf(lines, "shards", "[1-9]\\d{0,8}", "their number")),
            HexFormat.fromHexDigitsToLong(valueOf(lines, "id", "\\p{XDigit}{16}", "16 digits"))));
  }

  private static String valueOf(List<String> lines, String name, String form, String meaning)
      throws DamagedFileException {
    Pattern pattern = Pattern.compile(name + "\\h+(" + form + ")");
    List<Matcher> found = lines.stream().map(pattern::matcher).filter(Matcher::matches).toList();
    if (found.size() != 1) {
      throw new DamagedFileException(
          NAME, "is damaged: it needs one line that has \"" + name + "\", and then " + meaning);
    }
    return found.getFirst().group(1);
  }

  /** Returns the folder's marker, which becomes this one if it has none. */
  public Marker settleIn(Bucket bucket) throws IOException {
    Optional<Marker> found = of(bucket);
    if (found.isEmpty()) {
      bucket.putIfAbsent(
          NAME,
          String.format(
                  Locale.ROOT,
                  "layout %d\ncluster %s\nshards %d\nid %016x\n",
                  layout,
                  cluster,
                  shards,
                  id)
              .getBytes(UTF_8));
      found = of(bucket);
    }
    Marker marker = found.orElseThrow(() -> new DamagedFileException(NAME, "is missing"));
    if (!marker.cluster.equals(cluster) || marker.shards != shards) {
      throw new IOException("the folder holds the backup of another cluster, " + marker.cluster);
    }
    bucket.adopt();
    return marker;
  }

  /** Returns what the names of this backup's runs and bases end with. */
  public String suffix() {
    return "-" + HexFormat.of().toHexDigits(id);
  }
}
