package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One sender, some of whose receivers are blocked, behind or failing. */
class ReceiversApartTest {
  private final Rig rig =
      new Rig(Rig.limits(1 << 20, Limits.DEFAULTS.nodeCacheBytes()), Rig.SERVICE);

  /** The new owner finds the first ones ready, behind many others, and the rest set aside. */
  @Test
  void messagesThatWereSetAsideDoNotPassThoseThatTheLastOwnerHadInFlight() {
    rig.engine().messages().hold();
    sendToEach("other", 300);
    List<String> notes = sendMany("y", 400);

    rig.takeOver(rig.b);
    rig.passMillis(1000);

    assertThat(rig.diary("y")).isEqualTo(notes);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void thousandsOfBlockedReceiversDoNotDelayTheirSendersOtherMessages() {
    IntStream.range(0, 3000).forEach(i -> block("blocked" + i));
    sendToEach("blocked", 3000);
    rig.passMillis(10_000);

    for (int i = 1; i <= 20; i++) {
      sendMany("y", 1);
      assertThat(rig.diary("y")).hasSize(i);
      rig.passMillis(330);
    }
    assertThat(rig.store.countMessages()).isEqualTo(3000);
  }

  @Test
  void aLongBacklogForOneReceiverIsNotReadWhileThatIsBlocked() {
    block("blocked");
    sendMany("blocked", 20_000);
    rig.passMillis(2000);
    rig.heapShortages++;
    rig.passMillis(100);
    int rowsBefore = rig.store.rowsScanned;

    sendToEach("other", 100);
    rig.passMillis(30_000);

    assertThat(rig.store.countMessages()).isEqualTo(20_000);
    assertThat(rig.store.rowsScanned - rowsBefore).isLessThan(200);
  }

  @Test
  void aReceiverThatHasCaughtUpLeavesNoRowBehind() {
    Runnable worker = block("y");
    List<String> notes = sendMany("y", 2000);
    rig.passMillis(12_000);

    worker.run();
    rig.passMillis(5000);

    assertThat(rig.diary("y")).isEqualTo(notes);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aRetryIsNotPutOffByAClockThatIsSetBack() {
    rig.poison.add("0");
    List<String> notes = sendMany("y", 3);

    rig.poison.clear();
    rig.wallOffsetMillis -= Duration.ofDays(1).toMillis();
    rig.passMillis(1000);

    assertThat(rig.diary("y")).isEqualTo(notes);
  }

  private Runnable block(String id) {
    rig.a.submit(rig.get(id, _ -> ""));
    return rig.stallWorker();
  }

  private void sendToEach(String prefix, int receivers) {
    rig.turn("x", x -> IntStream.range(0, receivers).forEach(i -> x.notes.send(prefix + i, "")));
  }

  private List<String> sendMany(String receiver, int count) {
    List<String> notes = IntStream.range(0, count).mapToObj(Integer::toString).toList();
    rig.turn("x", x -> notes.forEach(note -> x.notes.send(receiver, note)));
    return notes;
  }
}
