package dev.holdfast.cli.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.node.inspect.Change;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayList;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PendingRowsTest {
  private static final ObjectAddress BOX = new ObjectAddress("box", "a");

  @Test
  void largeValuesGoInSmallStatementsAndInTheirOrderThroughSeveralBatches() throws Exception {
    String page = "あ".repeat(200_000);
    var times = new HashMap<String, Long>();
    var lengths = new ArrayList<Integer>();
    try (var rows = new PendingRows()) {
      for (int change = 1; change <= 250; change++) {
        rows.add(new Change.Put(new StoredValue(BOX, "pages", change % 100L, page)), change);
        if (change == 190) {
          rows.add(new Change.Deletion(BOX), change);
        }
      }
      rows.endBatch();
      rows.replay((action, json) -> {
        lengths.add(json.length);
        if (action == PendingRows.Action.DELETE_OBJECTS) {
          times.clear();
          return;
        }
        for (JsonNode row : JsonMapper.shared().readTree(json)) {
          times.put(row.get(2).asString(), row.get(3).asLong());
        }
      });
    }

    assertThat(lengths).hasSizeGreaterThan(100).allMatch(it -> it <= 1 << 20);
    assertThat(times).hasSize(60).containsEntry("91", 191L).containsEntry("50", 250L);
  }
}
