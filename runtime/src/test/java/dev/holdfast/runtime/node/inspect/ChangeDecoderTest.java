package dev.holdfast.runtime.node.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Layout;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeDecoderTest {
  private static final int OBJECTS = 100_000;
  private static final int FIRST_SCHEMA = 32;
  private static final Codec<Note> NOTES = Codec.of(Note.class);
  private static final Schema OTHER = Codec.of(Other.class).schema();

  record Note(long number) {}

  record Other(String text) {}

  @Test
  void objectsThatEachHaveTheirSchemasInAnotherOrderTakeLittleMemory() {
    ChangeDecoder decoder = ChangeDecoder.of("user", 1).getFirst();
    long before = liveBytes();
    for (int user = 0; user < OBJECTS; user++) {
      byte[] schemas =
          new Encoder()
              .list(
                  cellsOf(user),
                  (it, out) -> (it == 0 ? NOTES.schema() : OTHER).write(out.text("cell" + it)))
              .toBytes();
      decoder.skip(
          new Changes()
              .put(Layout.qualify(addressOf(user), Layout.SCHEMAS).bytes(), schemas)
              .toBytes());
    }
    assertThat(liveBytes() - before).isLessThan((16 << 20) + 150L * OBJECTS);

    for (int user = 0; user < OBJECTS; user += 7) {
      int number = FIRST_SCHEMA + cellsOf(user).indexOf(0);
      byte[] row = new Encoder().number(number).flag(true).number(2L * user).toBytes();
      var changes = new ArrayList<Change>();
      decoder.decodeRow(
          Layout.qualify(addressOf(user), Layout.CELLS.name("cell0")), row, changes::add);
      assertThat(changes)
          .containsExactly(
              new Change.Put(
                  new StoredValue(addressOf(user), "cell0", null, Map.of("number", (long) user))));
    }
  }

  private static List<Integer> cellsOf(int user) {
    var cells = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
    Collections.shuffle(cells, new Random(user));
    return cells;
  }

  private static ObjectAddress addressOf(int user) {
    return new ObjectAddress("user", "u" + user);
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
