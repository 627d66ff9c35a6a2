package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.serving.feed.Newsroom.Reader;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedsTest {
  private final Newsroom room = new Newsroom();

  @Test
  void aWatcherGetsTheWholeViewAndThenMergedChanges() {
    room.write("a");
    Reader reader = room.join();
    room.run(30);
    assertThat(reader.read()).isEqualTo("{'version':1,'view':'a'}");
    assertThat(reader.read()).isNull();

    write("b");
    write("c");

    assertThat(reader.read()).isEqualTo("{'from':1,'version':3,'changes':['b','c']}");
  }

  @Test
  void aBurstOfJoinersToDifferentFeedsCannotOverrunTheRoomForViews() {
    room.write("x".repeat(Newsroom.VIEW_BYTES_MAX / 4 / 3)); // A relay holds a view three times.
    var readers = IntStream.range(0, 20).mapToObj(n -> room.join("page" + n)).toList();

    room.run(500);

    assertThat(readers.subList(0, 4)).allMatch(reader -> reader.watch != null);
    assertThat(readers.subList(4, 20))
        .allMatch(reader -> Problems.OVERLOADED.equals(reader.refusal));
    assertThat(room.viewsSent).isEqualTo(20);
  }

  @Test
  void feedsThatAwaitTheirViewsTakeRoomToo() {
    var readers = IntStream.range(0, 1000).mapToObj(n -> room.join("page" + n)).toList();

    assertThat(readers.getFirst().refusal).isNull();
    assertThat(readers.getLast().refusal).isEqualTo(Problems.OVERLOADED);
  }

  @Test
  void nothingIsPushedUntilTheGateReleasesIt() {
    Reader reader = watching();

    room.write("a");
    room.tick();
    room.deliver();

    assertThat(reader.read()).isNull();
  }

  @Test
  void aCrowdCostsTheOwnerOneProbeAndOnePushAndSharesEachMessage() {
    List<Reader> crowd = Stream.generate(room::join).limit(1_000).toList();
    room.run(30);
    assertThat(room.probesRun).isEqualTo(1);
    assertThat(crowd.stream().map(reader -> reader.watch.next(0).bytes()).distinct()).hasSize(1);

    room.write("a");
    room.write("b");
    room.openGate();
    room.tick();
    assertThat(room.inFlight).hasSize(1);
    room.deliver();
    assertThat(crowd.stream().map(reader -> reader.watch.next(0).bytes()).distinct()).hasSize(1);
  }

  @Test
  void watchersWhoAreTogetherStayTogetherThoughAPushArrivesWhileTheyAreServed() {
    Reader first = watching();
    Reader second = watching();
    write("a");
    var pass = new Pass(0);

    Watch.Message message = first.watch.next(pass);
    write("b");

    assertThat(second.watch.next(pass)).isSameAs(message);
    assertThat(second.read()).isEqualTo("{'from':1,'version':2,'changes':['b']}");
  }

  @Test
  void aJoinerDoesNotRelyOnAProbeThatBeganBeforeIt() {
    room.join();
    room.tick();
    room.runProbes();
    room.write("a");

    Reader late = room.join();
    room.openGate();
    assertThat(late.watch).isNull();

    room.run(30);
    assertThat(late.read()).isEqualTo("{'version':1,'view':'a'}");
  }

  @Test
  void aJoinerIsNotShownTheCopyOfARelayThatHasMissedAChange() {
    watching();
    room.write("a");
    room.takeOver();

    Reader late = room.join();
    room.run(50);

    assertThat(late.read()).isEqualTo("{'version':1,'view':'a'}");
  }

  @Test
  void aJoinerWaitsRatherThanTakeAWholeViewThatWasEncodedTooEarly() {
    room.write("a".repeat(900_000));
    watching();
    write("b");

    Reader late = room.join();
    room.run(30);
    assertThat(late.read()).isNull();

    room.run(250);
    assertThat(late.read()).startsWith("{'version':2,");
  }

  @Test
  void joinersOfABusyFeedDoNotFetchTheViewAgain() {
    watching();
    for (int i = 0; i < 20; i++) {
      room.join();
      room.write("a");
      room.run(10);
    }

    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aChangeThatWasSavedButNeverPushedStillArrives() {
    Reader reader = watching();
    room.write("a");
    room.takeOver();

    room.run(1_200);

    assertThat(reader.read()).isEqualTo("{'version':1,'view':'a'}");
  }

  @Test
  void aTakeoverThatSkipsNothingCostsNoWholeView() {
    Reader reader = watching();
    room.takeOver();
    room.map.learn(ShardMetadata.initial(0, List.of()));
    room.run(150);

    write("a");

    assertThat(reader.read()).isEqualTo("{'from':0,'version':1,'changes':['a']}");
    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aTakeoverCostsTheWatchersOfALargeViewOnlyTheChangesThatTheyMissed() {
    room.write("a".repeat(RecentChanges.VIEW_BYTES_MIN));
    Reader reader = watching();
    write("b");
    room.write("c");
    room.takeOver();
    room.write("d");

    room.run(1_200);

    assertThat(reader.read()).isEqualTo("{'from':1,'version':4,'changes':['b','c','d']}");
    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aLongTurnStoresOnlySomeChangesAndATakeoverStillBringsItsWatcherAll() {
    String large = "a".repeat(RecentChanges.VIEW_BYTES_MIN);
    room.write(large);
    Reader reader = watching();
    room.writeInOneTurn("b", 5_000);
    room.takeOver();
    room.write("c");

    room.run(1_200);

    assertThat(room.runsStored())
        .isLessThanOrEqualTo(
            RecentChanges.SLOTS + ObjectFeed.RECORDED_PER_TURN_MAX / RecentChanges.SLOTS);
    assertThat(reader.read())
        .isEqualTo("{'version':5002,'view':'" + large + "b".repeat(5_000) + "c'}");
  }

  @Test
  void aViewWhoseJsonIsLargeIsSentByANodeThatHasRoomForIt() {
    // JSON takes six bytes for each of these.
    assertThat(firstMessageOf("\1".repeat(6 << 20), 128 << 20)).isNotNull();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aViewWithinItsLimitIsSentHoweverLargeItsJson() {
    assertThat(firstMessageOf("x".repeat(6 << 20), 64 << 20)).isNotNull();

    assertThat(firstMessageOf("\1".repeat(6 << 20), 64 << 20)).as("the known bug").isNull();
    Assumptions.abort("known bug: journal/bugs/a-view-too-large-as-json.md");
  }

  private static Watch.Message firstMessageOf(String view, int viewBytesMax) {
    var room = new Newsroom();
    room.write(view, "");
    Feeds relay = room.node("roomy", room, viewBytesMax);
    Reader reader = room.new Reader();
    relay.watch(Newsroom.OBJECT, () -> Newsroom.WORDS, reader);
    relay.tick();
    room.runProbes();
    room.openGate();
    relay.tick();
    return reader.watch.next(0);
  }

  @Test
  void aLostPushIsMadeUpForAtOnce() {
    Reader reader = watching();
    push("a");

    write("b");
    assertThat(reader.read()).isNull();
    room.run(30);

    assertThat(reader.read()).isEqualTo("{'version':2,'view':'ab'}");
  }

  @Test
  void aRepeatedPushChangesNothing() {
    Reader reader = watching();
    byte[] first = push("a");
    room.relay.onFrame(first);
    write("b");
    room.relay.onFrame(first);

    assertThat(reader.read()).isEqualTo("{'from':0,'version':2,'changes':['a','b']}");
  }

  @Test
  void aPushThatOvertakesTheViewIsKeptForIt() {
    Reader reader = room.join();
    room.tick();
    room.runProbes();
    room.gate.remove().release();
    var reply = room.gate.remove();
    room.relay.onFrame(push("a"));

    reply.release();

    assertThat(reader.read()).isEqualTo("{'version':1,'view':'a'}");
    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aReaderFarBehindGetsAFreshViewInPlaceOfABacklog() {
    Reader quick = watching();
    Reader slow = watching();
    for (int i = 0; i < 8; i++) {
      write("a".repeat(100_000));
      assertThat(quick.read()).startsWith("{'from':" + i);
    }

    assertThat(slow.read()).startsWith("{'version':8,");
    assertThat(room.viewsSent).isEqualTo(1);
  }

  @Test
  void aRelayWhoseWatchersAllStopReadingQueuesNoMoreThanItsBound() {
    Reader reader = watching();
    for (int i = 0; i < 6; i++) {
      write("a".repeat(600_000));
    }
    room.run(30);

    assertThat(room.viewsSent).isEqualTo(2);
    assertThat(reader.read()).startsWith("{'version':6,");
  }

  @Test
  void whatDoesNotExistCannotBeWatchedUntilItDoes() {
    room.exists = false;
    Reader early = room.join();
    room.run(30);
    assertThat(early.refusal.status()).isEqualTo(404);

    room.exists = true;
    watching();
  }

  @Test
  void anOutageRefusesJoinersAndKeepsWatchers() {
    Reader reader = watching();
    Reader late = room.join();
    room.tick();
    room.probes.remove().reply().accept(Problems.UNAVAILABLE);
    assertThat(late.refusal).isEqualTo(Problems.UNAVAILABLE);

    write("a");

    assertThat(reader.read()).endsWith("['a']}");
  }

  @Test
  void probesAndPushesStopAfterTheLastWatcherLeaves() {
    Reader reader = watching();
    room.run(10_000);
    assertThat(push("a")).isNotNull();

    reader.watch.close();
    room.run(10_000);
    int probes = room.probesRun;
    room.run(3_000);

    assertThat(push("b")).isNull();
    assertThat(room.probesRun).isEqualTo(probes);
  }

  @Test
  void watchersAreSentAwayRatherThanShownAnOlderVersion() {
    Reader reader = watching();
    write("a");
    room.loseEverything();

    room.run(1_200);

    assertThat(reader.watch.hasEnded()).isTrue();
    assertThat(watching().watch.hasEnded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"boom", "overflow"})
  void aCopyThatThrowsEndsItsWatchersButNotTheFeed(String word) {
    Reader reader = watching();
    write(word);
    assertThat(reader.read()).isNull();
    assertThat(reader.watch.hasEnded()).isTrue();

    Reader next = room.join();
    room.run(200);

    assertThat(next.read()).isEqualTo("{'version':1,'view':'" + word + "'}");
  }

  @Test
  void aGarbledFrameIsRejected() {
    assertThatThrownBy(() -> room.relay.onFrame(new byte[] {Feeds.PROTOCOL, 9}))
        .isInstanceOf(MalformedException.class);
  }

  private Reader watching() {
    Reader reader = room.join();
    room.run(30);
    assertThat(reader.read()).contains("'view'");
    return reader;
  }

  private void write(String word) {
    room.write(word);
    room.run(10);
  }

  /** Writes, and takes the push off the network. */
  private byte[] push(String word) {
    room.write(word);
    room.openGate();
    room.tick();
    return room.inFlight.isEmpty() ? null : room.inFlight.removeFirst();
  }
}
