package dev.holdfast.cli.operate;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.node.inspect.StoredValue;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** What {@code export} prints for a cell or a map entry. */
public final class ExportLine {
  private record OfCell(String id, String cell, @Nullable Object value) {}

  private record OfEntry(String id, String map, Object key, @Nullable Object value) {}

  private ExportLine() {}

  public static void write(StoredValue it, ByteArrayOutputStream out) {
    out.writeBytes(
        Json.write(
            it.key() == null
                ? new OfCell(it.object().id(), it.name(), it.value())
                : new OfEntry(it.object().id(), it.name(), it.key(), it.value())));
    out.write('\n');
  }
}
