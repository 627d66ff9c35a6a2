package dev.holdfast.runtime.backup.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HexFormat;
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

  private static final Pattern FORM =
      Pattern.compile("layout (\\d{1,9})\ncluster (\\S+)\nshards (\\d{1,9})\nid ([0-9a-f]{16})\n");

  /** Reads a folder's marker, if it has one. */
  public static Optional<Marker> of(Bucket bucket) throws IOException {
    byte[] bytes = bucket.get(NAME, 0, 1024);
    if (bytes == null) {
      return Optional.empty();
    }
    Matcher text = FORM.matcher(new String(bytes, UTF_8));
    if (!text.matches()) {
      throw new DamagedFileException(NAME, "is damaged, or is of a later release");
    }
    var marker =
        new Marker(
            Integer.parseInt(text.group(1)),
            text.group(2),
            Integer.parseInt(text.group(3)),
            HexFormat.fromHexDigitsToLong(text.group(4)));
    if (marker.layout != LAYOUT) {
      throw new DamagedFileException(NAME, "is of a later release");
    }
    return Optional.of(marker);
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
    return marker;
  }

  /** Returns what the names of this backup's runs and bases end with. */
  public String suffix() {
    return "-" + HexFormat.of().toHexDigits(id);
  }
}
