package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.FormerRows;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 could convert a restored row twice, and its object's wake row then counts two. */
class MiscountedRowsTest {
  private final Rig rig = new Rig();

  @AfterEach
  void noWorkIsLeft() {
    rig.passMillis(5_000);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aTimerFiresOnce() {
    convertTwice(FormerRows.timer("x", "expiry", rig.wallMillis() + 1_000, 0));

    rig.passMillis(2_000);

    assertThat(rig.diary("x")).containsExactly("expiry");
  }

  @Test
  void aParkedTimerIsRetriedOnce() {
    convertTwice(FormerRows.timer("x", "expiry", rig.wallMillis() - 1_000, 1_000));
    assertThat(rig.parked()).hasSize(1);

    rig.retry("x");
    rig.turn("x", thing -> thing.timers.set("next", Duration.ofSeconds(1)));
    rig.passMillis(2_000);

    assertThat(rig.diary("x")).containsExactly("expiry", "next");
  }

  @Test
  void aCallIsAnsweredOnceAndThenHoldsBackNoTimer() {
    rig.turn("x", thing -> thing.calls.post("/charges", "charge"));
    countTheOnlyRowTwice();
    rig.service = call -> call.answer(200, "approved");

    rig.takeOver(rig.b);
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.passMillis(2_000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
    assertThat(rig.b.shards.callsInDoubt()).isZero();
  }

  @Test
  void aMessageIsHandledOnce() {
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.notes.send("y", "hello"));
    rig.log.syncThrough(rig.log.length());
    countTheOnlyRowTwice();

    rig.takeOver(rig.b);
    rig.passMillis(2_000);

    assertThat(rig.diary("y")).containsExactly("hello");
  }

  private void convertTwice(byte[] chunk) {
    for (int i = 0; i < 2; i++) {
      rig.log.fence();
      Changes.read(chunk, rig.store);
      rig.takeOver(rig.b);
    }
  }

  private void countTheOnlyRowTwice() {
    rig.log.fence();
    Key wake = Layout.qualify(new ObjectAddress("thing", "x"), Layout.WAKE);
    byte[] row = rig.store.get(0, wake.bytes()).clone();
    var in = new Decoder(row);
    // The ownership, and then the lane's kind, name, id and tables.
    in.number();
    in.tag();
    in.text();
    in.number();
    in.number();
    assertThat(row[row.length - in.remaining()]++).isOne();
    rig.store.put(wake.bytes(), row);
  }
}
