package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Message;
import dev.holdfast.api.Sender;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A busy sender's messages wait a moment, and leave together. */
class GatheringTest {
  private final Rig rig = new Rig();

  @Test
  void aSenderWaitsOnlyWhileItIsBusy() {
    makeBusy();
    rig.turn("x", x -> x.notes.send("y", "gathered"));
    rig.turn("quiet", it -> it.notes.send("y", "a neighbour's"));

    assertThat(rig.diary("y")).containsExactly("a neighbour's");
    assertThat(rig.engine().messages().isGathering()).isTrue();

    rig.passMillis(20);
    rig.turn("x", x -> x.notes.send("y", "prompt"));

    assertThat(rig.diary("y")).containsExactly("a neighbour's", "gathered", "prompt");
  }

  @Test
  void aQuestionLeavesAtOnceAndTakesEarlierMessagesAlong() {
    makeBusy();
    rig.turn("x", x -> x.notes.send("y", "earlier"));
    rig.turn("x", x -> x.lengths.send("y", "four"));

    assertThat(rig.diary("y")).containsExactly("earlier");
    assertThat(rig.diary("x")).containsExactly("four=4");
  }

  @Test
  void aChainOfMessagesNeverWaits() {
    var step = new Message<>("thing", "step", Integer.class);
    var senders = new ArrayList<Sender<Integer>>();
    var steps = new ArrayList<Integer>();
    rig.declarations =
        self -> {
          senders.add(self.sender(step));
          self.on(
              step,
              number -> {
                steps.add(number);
                if (number < 100) {
                  senders.getFirst().send("x", number + 1);
                }
              });
        };

    rig.turn("x", _ -> senders.getFirst().send("x", 1));

    assertThat(steps).hasSize(100);
  }

  @Test
  void aStreamToOneReceiverLeavesOnlyItsLastFewWaiting() {
    for (int i = 0; i < 1000; i++) {
      rig.turn("x", x -> x.notes.send("y", ""));
    }

    assertThat(rig.diary("y")).hasSizeGreaterThan(980);
  }

  @Test
  void aBackupsHoldKeepsTheMessagesThatWereGathered() {
    makeBusy();
    rig.turn("x", x -> x.notes.send("y", "gathered"));
    rig.engine().messages().hold();
    rig.passMillis(100);
    assertThat(rig.diary("y")).isEmpty();

    rig.engine().messages().resume();
    rig.passMillis(10);
    assertThat(rig.diary("y")).containsExactly("gathered");
  }

  @Test
  void gatheredMessagesAndTheirReceiptsTakeTwoEntriesAndHurryNoSync() {
    makeBusy();
    for (int i = 0; i < 100; i++) {
      String receiver = "account" + i;
      rig.turn("x", x -> x.notes.send(receiver, ""));
    }
    long entriesBefore = rig.log.length();
    rig.log.lingeringEntries = 0;

    rig.passMillis(30);

    assertThat(rig.store.countMessages()).isZero();
    assertThat(rig.log.length() - entriesBefore).isEqualTo(2);
    assertThat(rig.log.lingeringEntries).isEqualTo(2);
  }

  @Test
  void manyQuietSendersHurryNoSyncForTheirMessagesWhileTheirNodeIsBusy() {
    int alone = hurriedEntriesOfOneMessage("first");
    for (int i = 0; i < 100; i++) {
      hurriedEntriesOfOneMessage("sender" + i);
    }

    assertThat(hurriedEntriesOfOneMessage("amongMany")).isEqualTo(alone - 1);
    assertThat(rig.diary("of-amongMany")).containsExactly("note");

    rig.passMillis(1_000);
    assertThat(hurriedEntriesOfOneMessage("last")).isEqualTo(alone);
  }

  private int hurriedEntriesOfOneMessage(String sender) {
    int before = rig.log.length() - rig.log.lingeringEntries;
    rig.turn(sender, it -> it.notes.send("of-" + sender, "note"));
    return rig.log.length() - rig.log.lingeringEntries - before;
  }

  private void makeBusy() {
    rig.turn("x", x -> IntStream.range(0, 20).forEach(i -> x.notes.send("other" + i, "")));
  }
}
