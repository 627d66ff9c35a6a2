package dev.holdfast.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.server.backup.Exports;
import dev.holdfast.server.backup.Puts;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class TypeFilterTest {
  @Test
  void anExportGetsItsTypesStateAndOnlyTheNamesOfOtherTypes() {
    var rows =
        new Changes()
            .put(keyOf("account", "a", Layout.CELLS), new byte[1])
            .put(keyOf("show", "b", Layout.SCHEMAS), new byte[2])
            .put(keyOf("show", "b", Layout.MAPS), new byte[3])
            .put(keyOf("account", "c", Layout.CELLS), new byte[4])
            .put(keyOf("show", "b", Layout.WORK), new byte[5])
            .put(Layout.DIRECTORY.bytes(), new byte[6]);

    Exports.Part part = TypeFilter.keep("show", new Exports.Part(rows.toBytes(), new byte[] {7}));

    var kept = new ArrayList<String>();
    Puts.forEach(part.puts(), (key, row) -> kept.add(Layout.objectOf(key) + " " + row.length));
    assertThat(kept).containsExactly("account/a 0", "show/b 2", "show/b 3");
    assertThat(part.next()).containsExactly(7);
  }

  private static byte[] keyOf(String type, String id, Key key) {
    return Layout.qualify(new ObjectAddress(type, id), key).bytes();
  }
}
