package dev.holdfast.runtime.object.containment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.port.StoppedObject.Cause;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A handler "kills" its owner by having the shard taken over while its turn still runs. Unless a
 * test says otherwise, the next owner hears at once that the heap ran out.
 */
class QuarantineTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withBacklog(20));
  private final List<Peer> lost = new ArrayList<>();
  private Fate fate = Fate.OUT_OF_MEMORY;
  private int deaths;
  private int deathsMax = 20;
  private long millisToKill = 50;

  @BeforeEach
  void armHandlers() {
    rig.service = call -> call.answer(200, "ok");
    rig.onLine =
        line -> {
          if (line.startsWith("lethal")) {
            kill();
          }
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"timer", "message", "answer"})
  void anEventThatKillsTwoOwnersIsQuarantinedAndRunsOnceWhenRetried(String kind) {
    rig.turn("y", y -> y.timers.set("innocent", Duration.ofSeconds(1)));
    switch (kind) {
      case "timer" -> rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
      case "message" -> rig.turn("y", y -> y.notes.send("x", "lethal"));
      default -> rig.turn("x", x -> x.calls.post("/", "lethal"));
    }
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(2);
    assertThat(stopped())
        .singleElement()
        .matches(it -> it.cause() == Cause.QUARANTINED && it.event().startsWith(kind));
    assertThat(rig.diary("y")).containsExactly("innocent");
    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(503);

    deathsMax = 0;
    rig.retry("x");
    assertThat(rig.diary("x")).hasSize(1);
    assertThat(rig.store.count(Layout.RESTRICTIONS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0,UNKNOWN", "50,UNKNOWN", "0,NOT_OUT_OF_MEMORY", "50,NOT_OUT_OF_MEMORY"})
  void ownersThatAreLostForOtherReasonsQuarantineNothing(int millis, Fate heard) {
    fate = heard;
    millisToKill = millis;
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(deathsMax);
    assertThat(stopped()).isEmpty();
    assertThat(rig.diary("x")).containsExactly("lethal");
  }

  @ParameterizedTest
  @CsvSource({"OUT_OF_MEMORY,true", "NOT_OUT_OF_MEMORY,false", "UNKNOWN,false"})
  void afterOneDeathTheTrialWaitsToHearHowTheSecondOwnerEnded(Fate second, boolean quarantined) {
    fate = Fate.UNKNOWN;
    deathsMax = 2;
    rig.onLine =
        _ -> {
          if (deaths == 1) {
            rig.fates.put(lost.getFirst(), Fate.OUT_OF_MEMORY);
          }
          kill();
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(20_000);
    assertThat(rig.store.countTimers()).as("it has not run").isOne();

    rig.fates.put(lost.getLast(), second);
    rig.passMillis(second == Fate.UNKNOWN ? 41_000 : 100);

    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(quarantined ? 503 : 200);
  }

  @Test
  void requestsBehindAnAccusationThatWaitsForAMajorityAreNotTakenForOverload() {
    for (int i = 0; i < 3; i++) {
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      rig.passMillis(100);
    }
    rig.log.syncs = false;

    var answers = new ArrayList<Answer>();
    for (int i = 0; i < 3; i++) {
      answers.add(rig.outsider.send(rig.get("x", _ -> "read")));
      rig.passMillis(1500);
    }
    assertThat(answers).allMatch(answer -> answer.status == 0);

    rig.log.syncs = true;
    rig.passMillis(100);
    assertThat(answers).allMatch(answer -> answer.status == 200);
  }

  @Test
  void aRequestThatIsRepeatedKillsTwoOwners() {
    Answer answer = rig.outsider.send(rig.post("x", _ -> kill()));
    rig.passMillis(1000);

    assertThat(deaths).isEqualTo(2);
    assertThat(answer.status).isEqualTo(503);
    assertThat(answer.body).contains("quarantined");
  }

  @Test
  void anEventThatKillsAtOnceIsQuarantinedAfterFourDeaths() {
    millisToKill = 0;
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(4);
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.QUARANTINED);
  }

  @Test
  void soItIsInAShardThatWasRestoredFromALaterEpoch() {
    byte[] ofFormerCluster = new Encoder().number(40).toBytes();
    rig.log.append(new Changes().put(Layout.LASTING_EPOCH.bytes(), ofFormerCluster).toBytes());
    rig.settle();
    millisToKill = 0;
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(4);
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.QUARANTINED);
  }

  @Test
  void anEventUnderWhichTwoOwnersDiedByChanceRunsByItselfAMinuteLater() {
    deathsMax = 2;
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(61_000);

    assertThat(rig.diary("x")).containsExactly("lethal");
    assertThat(stopped()).isEmpty();
  }

  @Test
  void aThirdDeathIsTheLastAndDroppingTheEventKeepsTheObjectsOthers() {
    rig.turn("x", x -> x.timers.set("innocent", Duration.ofSeconds(90)));
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(200_000);
    rig.leap(Duration.ofDays(1));
    assertThat(deaths).isEqualTo(3);

    rig.engine().drop(X, "timer alarm/lethal", () -> {});
    rig.passMillis(100);

    assertThat(deaths).isEqualTo(3);
    assertThat(rig.diary("x")).containsExactly("innocent");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aNeighbourThatIsSlowWheneverTheOwnerDiesIsNotQuarantined() {
    boolean[] heapIsFull = {false};
    rig.onLine =
        _ -> {
          Rig.Site owner = rig.owner();
          heapIsFull[0] = true;
          owner.send(
              rig.get(
                  "y",
                  _ -> {
                    boolean stalls = heapIsFull[0];
                    heapIsFull[0] = false;
                    return stalls ? kill() : "quick";
                  }));
          heapIsFull[0] = false;
          if (rig.owner() == owner) {
            kill();
          }
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(1000);

    assertThat(stopped()).extracting(StoppedObject::object).containsExactly(X);
  }

  /** The bystander's turn lasts until the culprit has killed the owner, or for 40 seconds. */
  @Test
  void aTrialThatRunsBesideAnotherProvesNothing() {
    var blamed = new HashSet<ObjectAddress>();
    rig.onLine =
        line -> {
          if (line.equals("lethal")) {
            kill();
            return;
          }
          int before = deaths;
          for (int i = 0; i < 4000 && deaths == before; i++) {
            rig.passMillis(10);
          }
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ofMillis(200)));
    rig.turn("bystander", it -> it.timers.set("slow", Duration.ofMillis(100)));
    for (int i = 0; i < 20; i++) {
      rig.passMillis(1000);
      stopped().forEach(it -> blamed.add(it.object()));
    }

    assertThat(blamed).containsExactly(X);
    assertThat(rig.diary("bystander")).containsExactly("slow");
    assertThat(deaths).isLessThanOrEqualTo(5);
  }

  @Test
  void aResumeOutlastsATakeover() {
    rig.turn(
        "x", x -> List.of("a", "b", "c").forEach(it -> x.timers.set(it, Duration.ofSeconds(1))));
    rig.engine().objects().quarantine().suspend(X);
    rig.passMillis(2000);
    fate = Fate.NOT_OUT_OF_MEMORY;
    deathsMax = 1;
    rig.onLine = _ -> kill();

    rig.retry("x");
    rig.passMillis(1000);

    assertThat(rig.diary("x")).containsExactly("a", "b", "c");
    assertThat(rig.parked()).isEmpty();
    assertThat(rig.store.count(Layout.REPLAYS)).isZero();
  }

  @Test
  void aSlowTurnThatEndsLeavesNoSuspicion() {
    rig.turn("x", _ -> rig.passMillis(100));

    assertThat(rig.log.length()).as("an accusation and its withdrawal").isEqualTo(2);
    assertThat(rig.store.count(Layout.RESTRICTIONS)).isZero();
  }

  @Test
  void aSuspendedObjectParksItsEventsOnEveryOwnerUntilItIsResumed() {
    rig.turn("x", x -> x.timers.set("timer", Duration.ofSeconds(1)));
    rig.engine().objects().quarantine().suspend(X);
    rig.turn("y", y -> y.notes.send("x", "first"));
    rig.takeOver(rig.b);
    rig.turn("y", y -> y.notes.send("x", "second"));
    rig.passMillis(120_000);

    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(503);
    assertThat(rig.parked())
        .extracting(ParkedEvent::event, ParkedEvent::waiting)
        .containsExactly(tuple("message from thing/y 1.1", 2L), tuple("timer alarm/timer", 1L));

    rig.retry("x");
    assertThat(rig.diary("x")).containsExactly("first", "second", "timer");
  }

  @Test
  void aStuckTurnIsListedAndOnceSuspendedChangesNothingEvenIfItEnds() {
    Answer stuck =
        rig.turn(
            "x",
            x -> {
              x.count.add(100);
              rig.passMillis(1100);
              assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.STUCK);
              rig.engine().objects().quarantine().suspend(X);
              rig.passMillis(20);
              rig.retry("x");
              rig.turn("x", again -> again.count.next());
            });

    assertThat(stuck.status).isEqualTo(503);
    assertThat(rig.a.send(rig.get("x", x -> x.count.get())).body).isEqualTo("1");
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }

  @Test
  void aStuckObjectWhoseCallsFillTheBacklogKeepsNoNeighbourRefused() {
    int[] neighbour = {0};
    rig.onLine =
        _ -> {
          rig.onLine = _ -> {};
          rig.passMillis(12_000);
          neighbour[0] = rig.turn("y", y -> y.count.next()).status;
        };

    rig.turn("x", x -> IntStream.range(0, 30).forEach(_ -> x.calls.post("/", "call")));
    rig.passMillis(10);

    assertThat(neighbour[0]).isEqualTo(200);
    assertThat(rig.diary("x")).hasSize(30);
  }

  @Test
  void aSuspensionByTheOwnerEndsByItself() {
    rig.onLine =
        _ -> {
          rig.onLine = _ -> {};
          rig.engine().objects().quarantine().suspendBriefly(X);
          rig.passMillis(2000);
        };
    rig.turn("x", x -> IntStream.range(0, 30).forEach(_ -> x.calls.post("/", "call")));
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.BRIEFLY_SUSPENDED);

    rig.passMillis(10_000);

    assertThat(stopped()).isEmpty();
    assertThat(rig.diary("x")).hasSize(30);
  }

  @Test
  void aSlowObjectIsNotSuspendedWhileItsServiceIsDownAndItsNeighboursCallOnceThatRecovers() {
    var causes = new ArrayList<Cause>();
    rig.service = call -> call.answer(503, "down");
    rig.onLine =
        _ -> {
          rig.onLine = _ -> {};
          rig.passMillis(30_000);
          stopped().forEach(it -> causes.add(it.cause()));
          rig.service = call -> call.answer(200, "ok");
          rig.turn("y", y -> y.calls.post("/", "neighbour"));
          rig.passMillis(9000);
          stopped().forEach(it -> causes.add(it.cause()));
        };
    fillBacklogAndSetTimer();

    assertThat(causes).containsExactly(Cause.STUCK, Cause.STUCK);
    assertThat(rig.diary("y")).containsExactly("neighbour=ok");
  }

  @Test
  void anOwnersBriefSuspensionDoesNotPassForAnOperatorsOrder() {
    Quarantine quarantine = rig.engine().objects().quarantine();
    quarantine.suspendBriefly(X);
    rig.settle();
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.BRIEFLY_SUSPENDED);

    quarantine.suspend(X);
    rig.passMillis(20_000);

    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.SUSPENDED);
  }

  @Test
  void aPauseOfTheNodeDoesNotMakeATurnStuck() {
    var found = new ArrayList<StoppedObject>();
    rig.service = rig.calls::add;
    rig.onLine =
        _ -> {
          rig.passMillis(20);
          rig.leap(Duration.ofSeconds(30));
          rig.passMillis(20);
          found.addAll(stopped());
        };
    fillBacklogAndSetTimer();

    assertThat(found).isEmpty();
    assertThat(rig.diary("x")).containsExactly("slow");
  }

  @Test
  void theEpochsThatARebuildSkipsMakeNoTurnWaitForAnAccusation() {
    rig.turn("x", x -> x.timers.set("timer", Duration.ofSeconds(1)));
    // Or the next owner would also log the age of that request's key.
    rig.store.deleteRange(Layout.REQUEST_KEYS.bytes(), Layout.REQUEST_KEYS_END.bytes());
    rig.rebuildCoordinator(rig.b);
    rig.passMillis(1100);

    assertThat(rig.diary("x")).containsExactly("timer");
    assertThat(rig.log.length()).as("the timer's turn alone").isOne();
  }

  @Test
  void aTurnThatHasEndedIsNotGivenUpThoughItsWorkerStallsAndItsObjectIsSuspended() {
    int[] outcomes = {0};
    rig.log.confirms = false;
    rig.aroundPost =
        post -> {
          rig.aroundPost = Runnable::run;
          post.run();
          rig.passMillis(1500);
          rig.engine().objects().quarantine().suspend(X);
          rig.passMillis(20);
        };
    rig.engine().objects().deliver(X, new Reading(() -> outcomes[0]++));
    rig.settle();
    rig.log.confirms = true;
    rig.passMillis(20);

    assertThat(outcomes[0]).isOne();
  }

  @Test
  void aTrialThatSeemsSlowBeforeItHasBegunKeepsItsDeaths() {
    // Each worker stalls before it posts, so the loop sees the mailbox entry before it is asked to
    // hold it.
    rig.aroundPost =
        post -> {
          rig.passMillis(30);
          post.run();
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(2);
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.QUARANTINED);
  }

  @Test
  void twoDeathsAreEnoughThoughTheSecondOwnerSpeaksFirst() {
    fate = Fate.UNKNOWN;
    rig.onLine =
        _ -> {
          if (deaths == 1) {
            fate = Fate.OUT_OF_MEMORY;
          }
          kill();
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);
    rig.fates.put(lost.getFirst(), Fate.OUT_OF_MEMORY);
    rig.passMillis(100);

    assertThat(deaths).isEqualTo(2);
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.QUARANTINED);
  }

  @Test
  void aGreedyEventThatKillsAtOnceCostsOnlyTwoOwners() {
    millisToKill = 0;
    rig.onLine =
        _ -> {
          awaitLeaveToAllocate();
          kill();
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(2);
    assertThat(stopped()).extracting(StoppedObject::cause).containsExactly(Cause.QUARANTINED);
  }

  @Test
  void aSlowTrialIsNotBlamedForHeapsThatAGreedyNeighbourExhausts() {
    deathsMax = 4;
    rig.onLine =
        _ -> {
          rig.passMillis(50);
          Rig.Site owner = rig.owner();
          int before = deaths;
          owner.send(
              rig.get(
                  "hog" + deaths,
                  _ -> {
                    awaitLeaveToAllocate();
                    return deaths == before ? kill() : "repeated";
                  }));
        };
    rig.turn("x", x -> x.timers.set("innocent", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(4);
    assertThat(stopped()).isEmpty();
    assertThat(rig.diary("x")).containsExactly("innocent");
  }

  @Test
  void aGreedyNeighbourDoesNotExcuseAGreedyTrial() {
    rig.onLine =
        _ -> {
          greedyTurnOf("before");
          awaitLeaveToAllocate();
          greedyTurnOf("after");
          kill();
        };
    rig.turn("x", x -> x.timers.set("lethal", Duration.ZERO));
    rig.passMillis(5000);

    assertThat(deaths).isEqualTo(2);
    assertThat(stopped()).extracting(StoppedObject::object).containsExactly(X);
  }

  @Test
  void aGreedyTurnWaitsForAMajorityButNotForEverAndLeavesNoSuspicion() {
    long[] waitedNanos = {0};
    rig.log.syncs = false;
    Answer answer = rig.turn("x", _ -> waitedNanos[0] = awaitLeaveToAllocate());
    rig.log.syncs = true;
    rig.passMillis(20);
    assertThat(waitedNanos[0]).isEqualTo(TurnTask.GREEDY_WAIT_NANOS_MAX);
    assertThat(answer.status).isEqualTo(200);

    for (int i = 0; i < 100; i++) {
      assertThat(rig.turn("x", _ -> waitedNanos[0] = awaitLeaveToAllocate()).status).isEqualTo(200);
      assertThat(waitedNanos[0]).isLessThanOrEqualTo(Duration.ofMillis(10).toNanos());
    }
    assertThat(rig.store.count(Layout.RESTRICTIONS)).isZero();
  }

  private void greedyTurnOf(String id) {
    rig.owner().send(rig.get(id, _ -> awaitLeaveToAllocate()));
  }

  /** Within a turn: reports it as greedy, and returns for how many nanoseconds it was paused. */
  private long awaitLeaveToAllocate() {
    long began = rig.nanos();
    boolean[] proceeds = {false};
    rig.allocateMuch(() -> proceeds[0] = true);
    while (!proceeds[0]) {
      rig.passMillis(10);
    }
    return rig.nanos() - began;
  }

  @Test
  void aSuspensionIsListedOnlyOnceTheNextOwnerWouldFindIt() {
    rig.log.syncs = false;
    rig.engine().objects().quarantine().suspend(X);
    rig.passMillis(1000);
    assertThat(stopped()).isEmpty();

    rig.log.syncThrough(rig.log.length());
    assertThat(stopped()).extracting(StoppedObject::object).containsExactly(X);
    rig.takeOver(rig.b);
    assertThat(stopped()).extracting(StoppedObject::object).containsExactly(X);
  }

  @Test
  void aSuspensionStaysListedUntilItsEndIsSaved() {
    rig.engine().objects().quarantine().suspend(X);
    rig.settle();
    rig.log.syncs = false;
    rig.engine().objects().quarantine().resume(X);
    rig.passMillis(1000);
    assertThat(stopped()).extracting(StoppedObject::object).containsExactly(X);

    rig.log.syncThrough(rig.log.length());
    assertThat(stopped()).isEmpty();
  }

  private void fillBacklogAndSetTimer() {
    rig.turn(
        "x",
        x -> {
          IntStream.range(0, 30).forEach(_ -> x.calls.post("/", "call"));
          x.timers.set("slow", Duration.ZERO);
        });
    rig.passMillis(20);
  }

  private String kill() {
    if (deaths < deathsMax) {
      deaths++;
      rig.passMillis(millisToKill);
      lost.add(rig.log.owner());
      rig.fates.put(lost.getLast(), fate);
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
    }
    return "survived";
  }

  private List<StoppedObject> stopped() {
    return rig.owner().shards.stopped();
  }

  private record Reading(Output outcome) implements Event {
    @Override
    public void run(Turn turn) {
      turn.emit(outcome);
    }

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }
}
