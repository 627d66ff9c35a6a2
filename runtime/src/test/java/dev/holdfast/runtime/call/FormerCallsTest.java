package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import org.junit.jupiter.api.Test;

class FormerCallsTest {
  private final Rig rig = new Rig();

  @Test
  void aCallThatFilledAFormerEntryIsRepeatedAfterAFailure() {
    byte[] body = Json.write("b".repeat(Ownership.ENTRY_BYTES_MAX - 100));
    Key key = new Key(new byte[] {4}).name("service").raw(new ItemNumber(1, 1).toKey().bytes());
    var row = new Encoder();
    new ObjectAddress("thing", "x").write(row);
    row.text("call").number(1).number(1).text("/").bytes(body).bytes(new byte[1]).number(0);
    rig.log.fence();
    rig.store.put(key.bytes(), row.toBytes());
    rig.takeOver(rig.b);
    rig.passMillis(100);

    rig.calls.removeFirst().answer(503, "down");
    rig.passMillis(900);

    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(200);
    assertThat(rig.calls.getFirst().attempt().body()).isEqualTo(body);
  }
}
