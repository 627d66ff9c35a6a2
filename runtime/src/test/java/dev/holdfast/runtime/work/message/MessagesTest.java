package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Question;
import dev.holdfast.api.Sender;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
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
    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void theAnswerToAQuestionComesBackAsATurn() {
    rig.turn("x", thing -> thing.lengths.send("y", "four"));
    rig.passMillis(10);

    assertThat(rig.diary("x")).containsExactly("four=4");
  }

  @Test
  void theLargestQuestionsAndAnswersCanBeParkedAndRetried() {
    var echo = new Question<>("thing", "echo", String.class, String.class);
    var askers = new ArrayList<Sender<String>>();
    var lengths = new ArrayList<Integer>();
    int longest = (1 << 20) - 16;
    rig.declarations =
        self -> {
          self.on(echo, text -> text);
          askers.add(self.asker("echoed", echo, (_, answer) -> lengths.add(answer.length())));
        };
    rig.engine().objects().quarantine().suspend(Y);
    for (int i = 0; i < 5; i++) {
      String question = "q".repeat(longest - i);
      rig.turn("x", _ -> askers.getFirst().send("y", question));
    }
    rig.engine().objects().quarantine().suspend(X);

    rig.retry("y");
    rig.passMillis(5000);
    assertThat(rig.parked()).extracting(ParkedEvent::object).containsExactly(X);
    rig.takeOver(rig.b);
    rig.retry("x");

    assertThat(lengths).map(it -> longest - it).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aQuestionAndAnAnswerThatEachFitAreHandled() {
    var echo = new Question<>("thing", "echo", String.class, String.class);
    var askers = new ArrayList<Sender<String>>();
    var lengths = new ArrayList<Integer>();
    rig.declarations =
        self -> {
          self.on(echo, text -> text);
          askers.add(self.asker("echoed", echo, (_, answer) -> lengths.add(answer.length())));
        };

    rig.turn("x", _ -> askers.getFirst().send("y", "q".repeat(1_000_000)));
    rig.passMillis(100);

    assertThat(lengths).containsExactly(1_000_000);
    assertThat(rig.turn("x", _ -> askers.getFirst().send("y", "q".repeat(1 << 20))).status)
        .isEqualTo(500);
  }

  @Test
  void aMessageThatWasHandledButNotAcknowledgedIsNotHandledAgain() {
    rig.log.syncs = false;
    send("x", "y", "hello");
    rig.log.syncThrough(1);
    rig.settle();
    rig.log.syncThrough(2);
    rig.log.fence();
    assertThat(rig.store.countMessages()).isEqualTo(1);

    rig.takeOver(rig.b);
    rig.passMillis(100);

    assertThat(rig.diary("y")).containsExactly("hello");
    assertThat(rig.store.countMessages()).isZero();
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
                Y,
                "message from " + X + " 1.2",
                2,
                "java.lang.IllegalStateException: cannot stand bad"));

    assertThat(rig.a.shards.engineOf(Y)).isEmpty();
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
      rig.log.applies = random.nextBoolean();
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

  private void send(String from, String to, String... notes) {
    rig.turn(from, thing -> Arrays.stream(notes).forEach(note -> thing.notes.send(to, note)));
  }
}
