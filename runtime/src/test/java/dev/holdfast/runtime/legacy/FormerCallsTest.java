package dev.holdfast.runtime.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.json.Json;
import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FormerCallsTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig();

  @Test
  void aCallThatFilledAFormerEntryIsRepeatedAfterAFailure() {
    byte[] body = Json.write("b".repeat(Ownership.ENTRY_BYTES_MAX - 100));
    Key key = new Key(new byte[] {4}).name("service").raw(new ItemNumber(1, 1).toKey().bytes());
    rig.log.fence();
    rig.store.put(key.bytes(), formerCall(1, body));
    rig.takeOver(rig.b);
    rig.passMillis(100);

    rig.calls.removeFirst().answer(503, "down");
    rig.passMillis(900);

    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(200);
    assertThat(rig.calls.getFirst().attempt().body()).isEqualTo(body);
  }

  @Test
  void aParkedAnswerThatWasConvertedTwiceIsOneCall() {
    for (int i = 0; i < 2; i++) {
      rig.log.fence();
      IntStream.range(0, 20).forEach(this::storeParkedAnswer);
      rig.takeOver(rig.b);
    }
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.passMillis(2000);
    assertThat(rig.diary("x")).isEmpty();
    assertThat(rig.parked().stream().mapToLong(it -> it.waiting()).sum()).isEqualTo(20);

    IntStream.range(0, 20).forEach(it -> rig.engine().drop(X, "answer call/1-" + it, () -> {}));
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("expiry");
    assertThat(rig.store.countWork()).isZero();
  }

  private void storeParkedAnswer(int count) {
    Key key = new Key(new byte[] {1}).address(X).tag('a').number(count);
    byte[] call = formerCall(count, Json.write("charge"));
    rig.store.put(key.bytes(), new Encoder().bytes(call).bytes(Json.write("approved")).toBytes());
  }

  private static byte[] formerCall(int count, byte[] body) {
    var row = new Encoder();
    X.write(row);
    row.text("call").number(1).number(count).text("/").bytes(body).bytes(new byte[1]).number(0);
    return row.toBytes();
  }
}
