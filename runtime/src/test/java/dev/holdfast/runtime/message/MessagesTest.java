package dev.holdfast.runtime.message;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessagesTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");
  private static final ObjectAddress Y = new ObjectAddress("thing", "y");

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

  @Test
  void aMessageLeavesOnlyOnceItsTurnIsDurable() {
    rig.log.syncs = false;
    send("x", "y", "hello");
    rig.passMillis(100);
    assertThat(rig.diary("y")).isEmpty();

    rig.log.syncs = true;
    rig.passMillis(20);
    assertThat(rig.diary("y")).containsExactly("hello");
    assertThat(rig.store.count(Layout.MESSAGES)).isZero();
  }

  @Test
  void theAnswerToAQuestionComesBackAsATurn() {
    rig.turn("x", thing -> thing.lengths.send("y", "four"));
    rig.passMillis(10);

    assertThat(rig.diary("x")).containsExactly("four=4");
  }

  @Test
  void aQuestionAndItsAnswerEachHaveTheWholeLimitOfAMessage() {
    assertThat(rig.turn("x", x -> x.echoes.send("y", "q".repeat(1 << 20))).status).isEqualTo(500);
    rig.turn("x", x -> x.echoes.send("y", "q".repeat(700_000)));
    rig.passMillis(3000);

    assertThat(rig.parked()).isEmpty();
    assertThat(rig.diary("x")).containsExactly("700000=700000");
  }

  @Test
  void aMessageThatWasHandledButNotAcknowledgedIsNotHandledAgain() {
    rig.log.syncs = false;
    send("x", "y", "hello");
    rig.log.syncThrough(1);
    rig.settle();
    rig.log.syncThrough(2);
    rig.log.fence();
    assertThat(rig.store.count(Layout.MESSAGES)).isEqualTo(1);

    rig.takeOver(rig.b);
    rig.passMillis(100);

    assertThat(rig.diary("y")).containsExactly("hello");
    assertThat(rig.store.count(Layout.MESSAGES)).isZero();
  }

  @Test
  void aMessageThatKeepsFailingIsParkedAndHoldsUpOnlyItsOwnPair() {
    rig.poison.add("bad");
    send("x", "y", "first", "bad", "last");
    send("z", "y", "other");
    rig.passMillis(3000);
    rig.takeOver(rig.b);

    assertThat(rig.diary("y")).containsExactlyInAnyOrder("first", "other");
    assertThat(rig.parked())
        .containsExactly(
            new ParkedEvent(
                Y, "message from " + X, 2, "java.lang.IllegalStateException: cannot stand bad"));

    assertThat(rig.a.shards.tenantOf(Y)).isEmpty();
    rig.retry("y");
    assertThat(rig.parked()).hasSize(1);

    rig.poison.clear();
    rig.retry("y");
    send("x", "y", "later");
    rig.passMillis(100);
    assertThat(rig.diary("y")).endsWith("bad", "last", "later");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aReceiverThatIsBlockedDoesNotHoldUpMessagesToOthers() {
    rig.a.submit(rig.get("y", _ -> ""));
    Runnable worker = rig.stallWorker();
    String[] many = IntStream.range(0, 40).mapToObj(i -> "m" + i).toArray(String[]::new);
    send("x", "y", many);
    send("x", "z", "hello");
    rig.passMillis(3000);
    assertThat(rig.diary("z")).containsExactly("hello");

    worker.run();
    rig.passMillis(15_000);
    assertThat(rig.diary("y")).containsExactly(many);
  }

  /** The first messages are refused and set aside, and the receiver recovers before they return. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 1250, 1500, 2000, 3000, 4000})
  void messagesDoNotOvertakeThoseThatWereSetAside(int refusedMillis) {
    String[] many = IntStream.range(0, 100).mapToObj(i -> "m" + i).toArray(String[]::new);
    rig.log.syncs = false;
    send("x", "y", many);
    rig.log.room = false;
    rig.log.syncs = true;
    rig.passMillis(refusedMillis);

    rig.log.room = true;
    rig.passMillis(20_000);
    assertThat(rig.diary("y")).containsExactly(many);
  }

  @Test
  void sendingReadsNothingFromTheStore() {
    send("x", "y", "first");
    rig.log.syncs = false;
    int reads = rig.store.gets;
    rig.turn("x", _ -> {});
    int readsOfAnyRequest = rig.store.gets - reads;

    send("x", "stranger", "hello");
    assertThat(rig.store.gets - reads).isEqualTo(2 * readsOfAnyRequest);
  }

  /** The blocked one leaves the window nearly empty, and yet with no room for the next. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD) // The failure is a spin.
  void aLargeMessageGetsPastASmallOneThatIsBlocked() {
    rig.a.submit(rig.get("y", _ -> ""));
    Runnable worker = rig.stallWorker();
    String large = "m".repeat(4000);
    send("x", "y", "small");
    send("x", "z", large);
    rig.passMillis(3000);
    assertThat(rig.diary("z")).containsExactly(large);

    worker.run();
    rig.passMillis(15_000);
    assertThat(rig.diary("y")).containsExactly("small");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void messagesArriveOnceAndInOrderThroughRefusalsAndTakeovers(long seed) {
    var random = new Random(seed);
    int sent = 0;
    for (int step = 0; step < 500; step++) {
      int first = sent;
      String[] batch =
          IntStream.range(0, random.nextInt(30))
              .mapToObj(i -> "" + (first + i))
              .toArray(String[]::new);
      rig.log.room = true;
      rig.log.folds = random.nextBoolean();
      rig.log.syncs = false;
      send("x", "y", batch);
      sent += batch.length;
      rig.log.syncThrough(rig.log.length());
      rig.log.room = random.nextInt(5) > 0;
      rig.log.syncs = random.nextBoolean();
      rig.passMillis(10);
      if (random.nextInt(30) == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
    }
    rig.log.room = true;
    rig.log.syncs = true;
    rig.passMillis(20_000);

    assertThat(rig.diary("y")).isEqualTo(IntStream.range(0, sent).mapToObj(i -> "" + i).toList());
  }

  /** Loaded again behind the second, the first would be named as the third's predecessor. */
  @Test
  void aMessageThatWasAcceptedJustBeforeARewindDoesNotLetALaterOneOvertake() {
    rig.a.submit(rig.get("y", _ -> ""));
    Runnable worker = rig.stallWorker();
    send("x", "y", "m".repeat(20_000), "behind it");
    rig.passMillis(2000);
    worker.run();
    rig.passMillis(10);

    rig.log.syncs = false;
    rig.log.confirms = false;
    rig.poison.add("second");
    for (String note : List.of("first", "second")) {
      send("x", "z", note);
      rig.log.syncThrough(rig.log.length());
      rig.settle();
    }
    rig.passMillis(3000);
    rig.log.syncs = true;
    send("x", "z", "third");
    rig.poison.clear();
    rig.log.confirms = true;
    rig.passMillis(5000);

    assertThat(rig.diary("z")).containsExactly("first", "second", "third");
  }

  /** Far more senders wait than there are lanes for, and one receiver after another is blocked. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachPairsMessagesArriveOnceAndInOrderPastBlockedReceivers(long seed) {
    var random = new Random(seed);
    var sent = new TreeMap<String, List<String>>();
    Runnable worker = () -> {};
    for (int step = 0; step < 1500; step++) {
      if (step % 150 == 0) {
        worker.run();
        rig.log.syncs = true;
        rig.settle();
        rig.a.submit(rig.get("to" + random.nextInt(4), _ -> ""));
        worker = rig.stallWorker();
      }
      String from = random.nextBoolean() ? "hot" : "from" + random.nextInt(30);
      String to = "to" + random.nextInt(4);
      String note = from + "/" + step;
      rig.log.syncs = random.nextInt(3) == 0;
      rig.log.folds = random.nextInt(3) == 0;
      rig.log.confirms = random.nextInt(3) == 0;
      send(from, to, note);
      sent.computeIfAbsent(to, _ -> new ArrayList<>()).add(note);
      rig.passMillis(10 * random.nextInt(5));
    }
    worker.run();
    rig.log.syncs = true;
    rig.log.folds = true;
    rig.log.confirms = true;
    rig.passMillis(60_000);

    sent.forEach((to, notes) -> assertThat(bySender(rig.diary(to))).isEqualTo(bySender(notes)));
    assertThat(rig.store.count(Layout.MESSAGES)).isZero();
  }

  private static Map<String, List<String>> bySender(List<String> notes) {
    return notes.stream().collect(groupingBy(note -> note.substring(0, note.indexOf('/'))));
  }

  private void send(String from, String to, String... notes) {
    rig.turn(from, thing -> Arrays.stream(notes).forEach(note -> thing.notes.send(to, note)));
  }
}
