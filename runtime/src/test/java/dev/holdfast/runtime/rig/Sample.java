package dev.holdfast.runtime.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.state.Layout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;

/** A small shard that some build stored, with a line in hex for each row. */
public record Sample(List<String> rows) {
  private static final HexFormat HEX = HexFormat.of();

  public static Sample of(Rig rig) {
    var rows = new ArrayList<String>();
    rig.store.scan(
        0,
        Layout.HEAD.bytes(),
        Layout.END.bytes(),
        (key, value) -> rows.add(HEX.formatHex(key) + ":" + HEX.formatHex(value)));
    return new Sample(rows);
  }

  /** Reads a pinned sample. If there is none, it writes this build's, and fails. */
  public static Sample pinned(String name, Supplier<Sample> ofThisBuild) throws IOException {
    try (InputStream pinned = Layout.class.getResourceAsStream(name)) {
      if (pinned == null) {
        Path written = Files.write(Path.of("target", name), ofThisBuild.get().rows);
        throw new AssertionError("Move " + written + " to the other samples");
      }
      return new Sample(new String(pinned.readAllBytes(), UTF_8).lines().toList());
    }
  }

  public void loadInto(Rig rig) {
    for (String row : rows) {
      String[] parts = row.split(":", -1);
      rig.store.put(HEX.parseHex(parts[0]), HEX.parseHex(parts[1]));
    }
  }
}
