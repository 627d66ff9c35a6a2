package dev.holdfast.runtime.queue.parking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Timers;
import dev.holdfast.runtime.object.containment.Quarantine;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an object does while its parked events are being retried. */
class ParkedReplayTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  /** More than two batches. */
  private static final int MANY = 600;

  private final Rig rig = new Rig();
  private int count;

  @BeforeEach
  void answerCalls() {
    rig.service = call -> call.answer(200, "ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a takeover", "another suspension"})
  void aTimerThatComesDueMeanwhileWaitsForTheParkedAnswers(String interruption) {
    parkAnswersAheadOfATimer();
    rig.log.syncs = false;
    quarantine().resume(X);
    syncAndPass(3, 500);

    if (interruption.equals("a takeover")) {
      rig.takeOver(rig.b);
      rig.log.syncs = false;
      syncAndPass(3, 10);
    } else if (interruption.equals("another suspension")) {
      quarantine().suspend(X);
      syncAndPass(1, 10);
      quarantine().resume(X);
    }
    rig.log.syncs = true;
    rig.passMillis(1000);

    assertThat(rig.diary("x")).hasSize(MANY + 1).endsWith("expiry");
  }

  @Test
  void aTimerThatIsInTheMailboxAtTheResumeWaitsToo() {
    parkAnswersAheadOfATimer();
    Runnable worker = stallWorkerOfX();
    rig.passMillis(1100);

    quarantine().resume(X);
    worker.run();
    rig.passMillis(100);

    assertThat(rig.diary("x")).hasSize(MANY + 1).endsWith("expiry");
  }

  @Test
  void noRequestSeesTheObjectBeforeItsParkedTimersHaveFired() {
    rig.turn(
        "x",
        x -> IntStream.range(0, MANY).forEach(i -> x.timers.set("t" + i, Duration.ofSeconds(1))));
    quarantine().suspend(X);
    rig.passMillis(3000);

    quarantine().resume(X);

    assertThat(rig.diary("x")).hasSize(MANY);
  }

  @Test
  void norDoesOneThatIsInTheMailboxAtTheResume() {
    rig.turn("x", x -> x.timers.set("expiry", Duration.ofSeconds(1)));
    quarantine().suspend(X);
    rig.passMillis(3000);
    var seen = new ArrayList<List<String>>();
    rig.owner().submit(rig.get("x", x -> seen.add(x.diary())));
    Runnable worker = rig.stallWorker();

    quarantine().resume(X);
    worker.run();
    rig.passMillis(100);

    assertThat(seen).doesNotContain(List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a takeover", "another suspension"})
  void parkedTimersFireInTheOrderInWhichTheyWereDue(String interruption) {
    List<String> names = IntStream.range(0, 2500).mapToObj(i -> "t" + i * 7919 % 2500).toList();
    rig.turn("x", x -> names.forEach(it -> x.timers.set(it, Duration.ofMillis(100 + count++))));
    quarantine().suspend(X);
    rig.passMillis(4000);
    rig.log.syncs = false;
    quarantine().resume(X);

    for (int syncs = 2; syncs < 8; syncs++) {
      syncAndPass(syncs, 10);
      if (interruption.equals("a takeover")) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
        rig.log.syncs = false;
      } else if (interruption.equals("another suspension")) {
        quarantine().suspend(X);
        syncAndPass(2, 10);
        quarantine().resume(X);
      }
    }
    rig.log.syncs = true;
    rig.passMillis(1000);

    assertThat(rig.diary("x")).isEqualTo(names);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aParkedTimerThatAnEarlierOneCancelsNeverFires() {
    var timers = new ArrayList<Timers>();
    rig.declarations =
        self -> timers.add(self.timers("renewal", _ -> timers.getFirst().cancel("eviction")));
    rig.turn(
        "x",
        x -> {
          timers.addFirst(x.timers);
          timers.getLast().set("renewal", Duration.ofSeconds(1));
          x.timers.set("eviction", Duration.ofSeconds(2));
        });
    quarantine().suspend(X);
    rig.passMillis(3000);

    rig.retry("x");

    assertThat(rig.diary("x")).isEmpty();
    assertThat(rig.parked()).isEmpty();
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void onceManyTimersHaveUsedUpTheirTriesTheOthersGetOneEach() {
    rig.turn(
        "x",
        x -> IntStream.range(0, 500).forEach(i -> x.timers.set("t" + i, Duration.ofSeconds(1))));
    quarantine().suspend(X);
    rig.passMillis(3000);
    var tried = new ArrayList<String>();
    rig.onLine =
        line -> {
          tried.add(line);
          throw new IllegalStateException("still broken");
        };

    rig.retry("x");
    rig.passMillis(5000);

    assertThat(tried).hasSize(16 * 8 + 484);
    assertThat(tried.stream().distinct()).hasSize(500);
  }

  @Test
  void alsoIfSomeAmongThemWork() {
    for (int i = 0; i < 500; i++) {
      String name = (i % 10 == 0 ? "sound" : "broken") + i;
      Duration delay = Duration.ofMillis(1000 + i);
      rig.turn("x", x -> x.timers.set(name, delay));
    }
    quarantine().suspend(X);
    rig.passMillis(3000);
    var tried = new ArrayList<String>();
    rig.onLine =
        line -> {
          tried.add(line);
          if (line.startsWith("broken")) {
            throw new IllegalStateException("still broken");
          }
        };

    rig.retry("x");
    rig.passMillis(5000);

    assertThat(tried.size()).isEqualTo(16 * 8 + 484);
    assertThat(tried.stream().distinct()).hasSize(500);
  }

  /** Expected to fail. */
  @Test
  void oneBehindThemThatThrowsOnlyOnceNeedsNoFurtherRetry() {
    for (int i = 0; i <= 16; i++) {
      String name = i < 16 ? "broken" + i : "shaky";
      Duration delay = Duration.ofMillis(1000 + i);
      rig.turn("x", x -> x.timers.set(name, delay));
    }
    quarantine().suspend(X);
    rig.passMillis(3000);
    rig.onLine =
        line -> {
          if (line.startsWith("broken") || count++ == 0) {
            throw new IllegalStateException("it fails");
          }
        };

    rig.retry("x");
    rig.passMillis(5000);

    assertThat(count).as("its tries, while the known bug shows").isOne();
    assertThat(rig.diary("x")).isEmpty();
    Assumptions.abort("known bug: journal/bugs/sound-timers-undid-the-shortcut.md");
  }

  @Test
  void aTimerThatKeepsThrowingIsTriedEightTimesAndThenHoldsUpNoLaterOne() {
    rig.turn("x", x -> x.timers.set("second", Duration.ofSeconds(2)));
    rig.turn("x", x -> x.timers.set("throws", Duration.ofSeconds(1)));
    quarantine().suspend(X);
    rig.passMillis(3000);
    rig.poison.add("throws");
    var tried = new ArrayList<String>();
    rig.onLine = tried::add;

    rig.retry("x");
    rig.passMillis(2000);

    assertThat(tried).hasSize(9).containsOnlyOnce("second").endsWith("throws", "second");
    assertThat(rig.parked()).hasSize(1);
    assertThat(rig.store.countTimers()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a takeover", "another suspension"})
  void noTimerPassesAParkedAnswerWhoseHandlerFailsForAMoment(String interruption) {
    rig.service = rig.calls::add;
    rig.turn(
        "x",
        x -> {
          x.calls.post("/", "charge");
          x.timers.set("expiry", Duration.ofSeconds(1));
        });
    quarantine().suspend(X);
    rig.calls.removeFirst().answer(200, "ok");
    rig.passMillis(2000);
    rig.poison.add("charge=ok");

    rig.retry("x");
    if (interruption.equals("a takeover")) {
      rig.takeOver(rig.b);
    } else if (interruption.equals("another suspension")) {
      quarantine().suspend(X);
      rig.passMillis(1000);
      quarantine().resume(X);
    }
    rig.passMillis(300);
    rig.poison.clear();
    rig.passMillis(1000);

    assertThat(rig.diary("x")).containsExactly("charge=ok", "expiry");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void eachParkedMessageHasFourTriesOfItsOwn() {
    quarantine().suspend(X);
    sendMany();
    var tries = new HashMap<String, Integer>();
    rig.onLine =
        line -> {
          if (tries.merge(line, 1, Integer::sum) < 4) {
            throw new IllegalStateException("a passing failure");
          }
        };

    rig.retry("x");
    rig.passMillis(2000);

    assertThat(rig.diary("x")).isEqualTo(IntStream.range(0, MANY).mapToObj(i -> "" + i).toList());
  }

  @Test
  void manyAnswersThatKeepThrowingHoldUpOnlyTheTimerThatGuardsThem() {
    parkAnswersAheadOfATimer();
    rig.poison.add("charge=ok");
    rig.onLine = _ -> count++;

    rig.retry("x");
    rig.turn("x", thing -> thing.timers.set("tick", Duration.ZERO, List.of()));
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("tick");
    assertThat(count).isEqualTo(4 * MANY + 1);
    assertThat(rig.parked().stream().mapToLong(ParkedEvent::waiting).sum()).isEqualTo(MANY);
  }

  @Test
  void requestsDoNotWaitForParkedMessages() {
    quarantine().suspend(X);
    sendMany();

    quarantine().resume(X);

    assertThat(rig.diary("x")).hasSizeLessThan(MANY);
  }

  @Test
  void aQueueDrainsThoughItsSenderKeepsSending() {
    quarantine().suspend(X);
    sendMany();
    rig.log.syncs = false;
    quarantine().resume(X);

    for (int i = 0; i < 30; i++) {
      sendMany();
      syncAndPass(1, 10);
    }
    assertThat(rig.parked().stream().mapToLong(ParkedEvent::waiting).sum()).isZero();

    rig.log.syncs = true;
    rig.passMillis(5000);
    assertThat(rig.diary("x")).isEqualTo(IntStream.range(0, count).mapToObj(i -> "" + i).toList());
  }

  @Test
  void aMessageThatThrowsAgainStopsOnlyItsOwnQueue() {
    rig.turn("x", x -> x.timers.set("timer", Duration.ofMillis(100)));
    quarantine().suspend(X);
    sendMany();
    rig.turn("z", z -> z.notes.send("x", "other"));
    rig.passMillis(200);
    rig.poison.add("300");

    rig.retry("x");
    rig.passMillis(1000);

    assertThat(rig.diary("x")).hasSize(302).endsWith("299", "other", "timer");
    assertThat(rig.parked()).extracting(ParkedEvent::waiting).containsExactly(MANY - 300L);
  }

  /** Each busy turn runs the next within itself, so that they all have a worker at once. */
  @Test
  void aRetryThatTheBulkheadTurnsAwayIsMadeLater() {
    rig.turn("x", x -> x.timers.set("parked", Duration.ofMillis(100)));
    quarantine().suspend(X);
    for (int i = 0; i < 32; i++) {
      rig.turn("busy" + i, it -> it.timers.set("busy", Duration.ofSeconds(1)));
    }
    rig.workersSpin = true;
    rig.onLine =
        _ -> {
          if (++count == 32) {
            rig.retry("x");
            rig.passMillis(500);
          }
          rig.settle();
        };

    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("parked");
  }

  /** The worker runs at one of the resume's two entries, or else after it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 0})
  void aMessageThatIsParkedDuringTheResumeIsTriedToo(int workerRunsAt) {
    rig.turn("x", it -> it.count.next());
    quarantine().suspend(X);
    var worker = new ArrayDeque<>(List.of(stallWorkerOfX()));
    rig.turn("y", y -> y.notes.send("x", "first"));

    rig.log.onAppend =
        () -> {
          if (++count == workerRunsAt) {
            worker.remove().run();
          }
        };
    quarantine().resume(X);
    rig.log.onAppend = () -> {};
    worker.forEach(Runnable::run);
    rig.turn("y", y -> y.notes.send("x", "second"));
    rig.passMillis(120_000);

    assertThat(rig.diary("x")).containsExactly("first", "second");
  }

  private void parkAnswersAheadOfATimer() {
    rig.log.syncs = false;
    rig.turn(
        "x",
        x -> {
          IntStream.range(0, MANY).forEach(_ -> x.calls.post("/", "charge"));
          x.timers.set("expiry", Duration.ofSeconds(2));
        });
    quarantine().suspend(X);
    rig.log.syncs = true;
    rig.passMillis(1000);
    assertThat(rig.parked().stream().mapToLong(ParkedEvent::waiting).sum()).isEqualTo(MANY);
  }

  private void sendMany() {
    rig.turn("y", y -> IntStream.range(0, MANY).forEach(_ -> y.notes.send("x", "" + count++)));
  }

  private void syncAndPass(int times, long millis) {
    for (int i = 0; i < times; i++) {
      rig.log.syncThrough(rig.log.length());
      rig.passMillis(millis);
    }
  }

  private Runnable stallWorkerOfX() {
    rig.owner().submit(rig.get("x", it -> it.count.get()));
    return rig.stallWorker();
  }

  private Quarantine quarantine() {
    return rig.engine().objects().quarantine();
  }
}
