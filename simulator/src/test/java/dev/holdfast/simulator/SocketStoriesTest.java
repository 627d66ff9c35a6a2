package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.socket.SocketSessions;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sockets at full links, through deletions, and in outages (S2 to S4). */
class SocketStoriesTest {
  private static final AppDefinition HALLS = AppDefinition.of(Hall::define, Map.of());
  private static final ObjectAddress HALL = new ObjectAddress("hall", "h");
  private static final byte[] NO_BODY = {};

  private final Scheduler scheduler = new Scheduler();
  private final Cluster cluster =
      new Cluster(
          dev.holdfast.simulator.world.Layout.ordinary(1).withShape(4, 3, 1),
          scheduler,
          new Dice(1),
          new Story(scheduler, null, false),
          HALLS,
          (_, _) -> {});

  private Machine owner;

  /** It holds no copy of the shard, so its faults are no faults of the object's. */
  private Machine entry;

  @BeforeEach
  void start() {
    cluster.machines().forEach(Machine::start);
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
    var voters = cluster.coordinator().record(0).electors();
    owner = cluster.candidateOf(0).orElseThrow();
    entry =
        cluster.machines().stream().filter(it -> !voters.contains(it.id())).findAny().orElseThrow();
  }

  @Test
  void aTurnMaySendMoreThanOneFrameHolds() {
    HallGuest guest = join(entry);

    guest.say("fetch 200 100000");
    scheduler.runFor(seconds(2));

    assertThat(guest.heard).isEqualTo(numbersBelow(200));
  }

  @Test
  void aTurnThatSendsTooMuchIsUndoneAndClosesOnlyItsOwnSocket() {
    HallGuest greedy = join(entry);
    HallGuest other = join(entry);

    greedy.say("fetch 34 1000000");
    other.say("fetch 1 10");
    scheduler.runFor(seconds(2));

    assertThat(greedy.heard).isEmpty();
    assertThat(greedy.closeCode).isEqualTo(1011);
    assertThat(other.heard).containsExactly("0");
  }

  @Test
  void whatAFullLinkHasNoRoomForComesLaterAndInOrder() {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);

    setLinkFull(true);
    numbersBelow(20).forEach(it -> talker.say((it.endsWith("3") ? "post " : "show ") + it + " 10"));
    scheduler.runFor(seconds(3));
    setLinkFull(false);
    scheduler.runFor(seconds(3));

    assertThat(listener.heard).isEqualTo(numbersBelow(20));
  }

  @Test
  void aLinkThatTakesNothingStopsNoOtherNodesSockets() {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);

    setLinkFull(true);
    numbersBelow(150).forEach(it -> talker.say("show " + it + " 1000000"));
    talker.say("post 150 10");
    scheduler.runFor(millis(500));
    assertThat(talker.heard).as("the sender is held back at first").hasSizeBetween(1, 100);
    scheduler.runFor(seconds(4));
    assertThat(talker.heard).isEqualTo(numbersBelow(151));

    setLinkFull(false);
    scheduler.runFor(seconds(3));
    assertThat(listener.heard).endsWith("150");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSessionGetsAllThatItMissedHoweverMuchThatIs(boolean ownerDies) {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);

    isolate(entry);
    numbersBelow(100).forEach(it -> talker.say("post " + it + " 1000000"));
    scheduler.runFor(seconds(7));
    assertThat(talker.heard).hasSize(100);
    if (ownerDies) {
      owner.cutPower();
    }
    cluster.network().healAll();
    listener.say("post 100 10");
    scheduler.runFor(seconds(10));
    listener.say("show 101 10");
    scheduler.runFor(seconds(1));

    assertThat(listener.heard).isEqualTo(numbersBelow(102));
  }

  @ParameterizedTest
  @CsvSource({"4000000, 100000", "1000000, 25000", "1000000, 500000"})
  void aBacklogBehindASlowLinkDrainsUnderLoadAndIsSentOnce(int bytesPerSecond, int messageBytes) {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);
    var wire = new Bottleneck(scheduler, cluster.network(), entry.id(), bytesPerSecond);
    int burst = 5 * bytesPerSecond / messageBytes;

    for (int i = 0; i < 4 * burst; i++) {
      talker.say("post " + i + " " + messageBytes);
      scheduler.runFor(i < burst ? 0 : millis(1500L * messageBytes / bytesPerSecond));
    }
    scheduler.runFor(seconds(1));

    assertThat(listener.heard.size()).isEqualTo(4 * burst);
    assertThat(listener.heard).isEqualTo(talker.heard);
    assertThat(wire.carriedBytes).isLessThan(4L * burst * messageBytes * 21 / 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"show", "post"})
  void aLinkThatNeedsOverASecondForEachMessageIsNotTakenForBroken(String verb) {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);
    var wire = new Bottleneck(scheduler, cluster.network(), entry.id(), 600_000);

    numbersBelow(100).forEach(it -> talker.say(verb + " " + it + " 1000000"));
    scheduler.runFor(seconds(175));

    assertThat(listener.heard).isEqualTo(numbersBelow(100));
    assertThat(wire.carriedBytes).isLessThan(102_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {150_000, 300_000, 400_000, 450_000, 600_000})
  void unsavedMessagesThatADetourOvertakesAreNotDropped(int bytesPerSecond) {
    HallGuest talker = join(owner);
    HallGuest listener = join(entry);
    cluster.network().throttle(owner.id(), entry.id(), bytesPerSecond);

    numbersBelow(8).forEach(it -> talker.say("show " + it + " 1000000"));
    scheduler.runFor(seconds(70));

    assertThat(listener.heard).isEqualTo(numbersBelow(8));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void burstsOfLargeMessagesKeepToOneWayAndOneOwnerWhereAllLinksAreSlow(boolean isAtAVoter) {
    HallGuest guest = join(isAtAVoter ? followers().getFirst() : entry);
    AtomicLong carriedBytes = slowLinksOf(cluster.machines());

    for (int round = 0; round < 6; round++) {
      fetchFromOneOwner(guest, "show", 6);
    }

    assertThat(carriedBytes).hasValueLessThan(37_000_000);
  }

  /** The log has each message too, so a voter's link carries it twice. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savedOnesKeepToOneWayToASlowNode(boolean isAVoter) {
    Machine slow = isAVoter ? followers().getFirst() : entry;
    HallGuest guest = join(slow);
    AtomicLong carriedBytes = slowLinksOf(List.of(slow));

    fetchFromOneOwner(guest, "post", 24);

    assertThat(carriedBytes).hasValueLessThan(isAVoter ? 51_000_000 : 25_000_000);
  }

  @Test
  @KnownBug("large-messages-changed-ways-without-end")
  void andToOneOwnerWhereTheLogItselfIsLongBehind() {
    HallGuest guest = join(entry);
    var _ = slowLinksOf(cluster.machines());

    fetchFromOneOwner(guest, "post", 24);
  }

  @Test
  void aStreamOnADetourGoesNoFasterThanItsSecondHop() {
    HallGuest guest = join(entry);
    var wire = new Bottleneck(scheduler, cluster.network(), entry.id(), 4_000_000);
    wire.lose(owner.id());
    assertThat(visits()).isEqualTo("1 came, 0 left");

    guest.say("fetch 200 100000");
    scheduler.runFor(seconds(8));

    assertThat(guest.heard).isEqualTo(numbersBelow(200));
  }

  @Test
  void aBacklogBehindASlowLinkKeepsOutNoRequestAndNoOtherObjectsStream() {
    HallGuest greedy = join(entry);
    HallGuest neighbour = knock(entry, "other");
    assertThat(scheduler.runUntil(() -> neighbour.status == 101, seconds(1))).isTrue();
    var _ = new Bottleneck(scheduler, cluster.network(), entry.id(), 1_000_000);

    greedy.say("fetch 300 100000");
    scheduler.runFor(millis(100));
    assertThat(visits()).isEqualTo("1 came, 0 left");
    neighbour.say("fetch 1 10");
    scheduler.runFor(seconds(3));

    assertThat(neighbour.heard).containsExactly("0");
    scheduler.runFor(seconds(30));
    assertThat(greedy.heard).isEqualTo(numbersBelow(300));
  }

  @Test
  void aSessionWhoseStreamsAreAllLostAsksSeldomAndThenSendsItsSocketsAway() {
    HallGuest guest = join(entry);
    var lost = new ArrayList<FakeNetwork.Frame>();

    cluster.network().intercept(it -> it.bytes()[0] == SocketSessions.PROTOCOL && lost.add(it));
    guest.say("post unheard 10");
    scheduler.runFor(seconds(21));

    assertThat(lost.size()).isLessThan(100);
    assertThat(guest.closeCode).isEqualTo(1013);
  }

  @Test
  void aSessionOutlastsTheLossOfAllItsStreamsForTenSeconds() {
    HallGuest guest = join(entry);

    loseStreams(true);
    guest.say("post late 10");
    scheduler.runFor(seconds(10));
    loseStreams(false);
    scheduler.runFor(seconds(30));

    assertThat(guest.heard).containsExactly("late");
    assertThat(guest.closeCode).isZero();
  }

  @Test
  void whatWasSentBeforeADeletionOutlivesTheOwner() {
    HallGuest winner = join(entry);
    HallGuest other = join(entry);

    loseStreams(true);
    winner.say("post won 10");
    winner.say("finish");
    scheduler.runFor(millis(100));
    owner.cutPower();
    loseStreams(false);
    scheduler.runFor(seconds(10));

    assertThat(List.of(winner.heard, other.heard)).containsOnly(List.of("won", "over"));
    assertThat(List.of(winner.closeCode, other.closeCode)).containsExactly(4000, 1001);
  }

  @Test
  void aDeletedObjectIsNotListedWhileItsSessionsAreSweptAway() {
    HallGuest guest = join(entry);
    numbersBelow(600).forEach(it -> guest.say("post " + it + " 10"));

    guest.say("finish");
    for (int i = 0; i < 30; i++) {
      scheduler.runFor(seconds(1));
      assertThat(rowsUnder(Layout.DIRECTORY)).isZero();
    }

    assertThat(rowsUnder(Layout.qualify(HALL, Layout.SOCKETS))).as("the summary").isOne();
  }

  @Test
  void aNewOwnerSweepsAwayTheSessionsOfADeletedObject() {
    join(entry).say("finish");
    scheduler.runFor(seconds(1));

    owner.cutPower();
    scheduler.runFor(seconds(60));

    assertThat(rowsUnder(Layout.qualify(HALL, Layout.SOCKETS))).as("the summary").isOne();
    assertThat(rowsUnder(Layout.ATTENTION)).isZero();
  }

  @Test
  void aSilenceThatWasBrokenIsNotInherited() {
    HallGuest guest = join(entry);
    isolate(entry);
    scheduler.runFor(seconds(9));
    cluster.network().healAll();
    scheduler.runFor(seconds(3));

    isolate(entry);
    owner.cutPower();
    scheduler.runFor(seconds(9));
    cluster.network().healAll();
    guest.say("post back 10");
    scheduler.runFor(seconds(5));

    assertThat(guest.heard).containsExactly("back");
  }

  @Test
  void aTakeoverDoesNotPutOffTheCloseOfADeadNodesSocket() {
    var _ = join(entry);
    entry.cutPower();
    scheduler.runFor(seconds(1));
    entry.start();
    scheduler.runFor(seconds(8));

    owner.cutPower();
    scheduler.runFor(seconds(11));

    assertThat(visits()).isEqualTo("1 came, 1 left");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageDoesNotPutOffTheCloseOfASocketWhoseNodeHasRestarted(boolean ownerDies) {
    var _ = join(entry);
    List<Machine> others = followers();
    List<Machine> down = List.of(entry, others.getFirst(), ownerDies ? owner : others.getLast());
    HallGuest unhurt = join(ownerDies ? others.getLast() : owner);

    down.forEach(Machine::kill);
    scheduler.runFor(seconds(12));
    down.forEach(Machine::start);
    scheduler.runFor(seconds(8));

    assertThat(visits()).isEqualTo("2 came, 1 left");
    assertThat(unhurt.closeCode).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 12, 15})
  void aShortOutageDoesNotPutOffTheCloseOfASocketWhoseNodeStaysAway(int outageSeconds) {
    var _ = join(entry);
    HallGuest unhurt = join(owner);

    entry.cutPower();
    followers().forEach(Machine::kill);
    scheduler.runFor(seconds(outageSeconds));
    followers().forEach(Machine::start);
    scheduler.runFor(seconds(20 - outageSeconds));

    assertThat(visitsAt(owner)).isEqualTo("2 came, 1 left");
    assertThat(unhurt.closeCode).isZero();
  }

  @Test
  @KnownBug("an-outage-put-off-a-dead-sockets-close")
  void norDoesOneThatEndsWithAnotherOwner() {
    var _ = join(entry);
    List<Machine> down = List.of(owner, followers().getFirst());

    entry.cutPower();
    down.forEach(Machine::kill);
    scheduler.runFor(seconds(12));
    down.forEach(Machine::start);
    scheduler.runFor(seconds(8));

    assertThat(visitsAt(owner)).isEqualTo("1 came, 1 left");
  }

  @Test
  void aNodeMayBeCutOffForNineSecondsAsAnOutageOfEightEnds() {
    HallGuest guest = join(entry);
    followers().getFirst().cutPower();

    isolate(owner);
    scheduler.runFor(seconds(8));
    cluster.network().healAll();
    isolate(entry);
    scheduler.runFor(seconds(9));
    cluster.network().healAll();
    guest.say("post back 10");
    scheduler.runFor(seconds(10));

    assertThat(guest.heard).containsExactly("back");
    assertThat(guest.closeCode).isZero();
  }

  @Test
  void aNodeThatHasRestartedMayStillBeCutOffForNineSeconds() {
    var _ = join(entry);
    entry.kill();
    entry.start();
    scheduler.runFor(seconds(3));
    HallGuest guest = join(entry);

    isolate(entry);
    owner.kill();
    scheduler.runFor(seconds(9));
    cluster.network().healAll();
    guest.say("post back 10");
    scheduler.runFor(seconds(5));

    assertThat(guest.heard).containsExactly("back");
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 13, 15, 17})
  void aHandshakeWhoseAnswerWasLostRunsOnceThoughItsSessionEndsAndTheOwnerChanges(int cutSeconds) {
    assertThat(visits()).isEqualTo("0 came, 0 left");
    cluster.network().cut(owner.id(), entry.id(), FakeNetwork.Cut.DROPS);
    var _ = join(entry);
    isolate(entry);
    scheduler.runFor(seconds(cutSeconds));
    owner.cutPower();
    scheduler.runFor(seconds(1));
    cluster.network().healAll();
    scheduler.runFor(seconds(30));

    assertThat(visits()).isEqualTo("1 came, 1 left");
  }

  @Test
  void aCrowdThatStandsTakesNoMoreAndThoseWhoGaveUpAreNotLetIn() {
    var _ = join(entry);
    setLinkFull(true);
    List<HallGuest> crowd = Stream.generate(() -> knock(entry)).limit(100).toList();
    scheduler.runFor(seconds(2));

    assertThat(join(entry).status).isEqualTo(429);
    crowd.forEach(HallGuest::leave);
    scheduler.runFor(seconds(1));
    setLinkFull(false);
    scheduler.runFor(seconds(3));

    assertThat(visits()).isEqualTo("1 came, 0 left");
    assertThat(join(entry).status).isEqualTo(101);
  }

  @Test
  void whatClientsLeftBehindAsTheyHungUpHoldsUpNoOtherObject() {
    HallGuest crowd = join(entry);
    var _ = new Bottleneck(scheduler, cluster.network(), owner.id(), 1_000_000);

    crowd.hangUpAfter(2000, "fetch 0 10" + " ".repeat(100_000));
    HallGuest neighbour = knock(entry, "other");
    scheduler.runFor(seconds(3));
    neighbour.say("fetch 1 10");
    scheduler.runFor(seconds(3));

    assertThat(neighbour.status).isEqualTo(101);
    assertThat(neighbour.heard).containsExactly("0");
  }

  @Test
  void anOwnerThatWasCutOffDoesNotBlameItsSessionsForTheSilence() {
    HallGuest guest = join(entry);
    cluster.machines().stream()
        .filter(it -> !it.equals(owner) && !it.equals(entry))
        .findFirst()
        .orElseThrow()
        .cutPower();

    isolate(owner);
    scheduler.runFor(seconds(16));
    cluster.network().healAll();
    guest.say("post back 10");
    scheduler.runFor(seconds(5));

    assertThat(guest.heard).containsExactly("back");
  }

  @Test
  void aShardThatIsInTouchKeepsItsSocketsHoweverLongItHasNoOwner() {
    HallGuest guest = join(entry);

    cluster.machines().forEach(it -> cluster.coordinator().cutOff(it.id()));
    owner.kill();
    guest.say("post back 10");
    scheduler.runFor(seconds(60));
    cluster.machines().forEach(it -> cluster.coordinator().reconnect(it.id()));
    scheduler.runFor(seconds(20));

    assertThat(guest.closeCode).isZero();
    assertThat(guest.heard).containsExactly("back");
  }

  @Test
  void aNodeThatIsCutOffSendsItsSocketsAway() {
    HallGuest guest = join(entry);

    isolate(entry);
    scheduler.runFor(seconds(21));

    assertThat(guest.closeCode).isEqualTo(1013);
  }

  @Test
  void aNodeMayBeCutOffForNineSecondsJustBeforeAHeartbeat() {
    HallGuest guest = join(entry);
    scheduler.runFor(millis(1800));

    isolate(entry);
    scheduler.runFor(seconds(9));
    cluster.network().healAll();
    guest.say("post back 10");
    scheduler.runFor(seconds(5));

    assertThat(guest.heard).containsExactly("back");
  }

  private HallGuest knock(Machine machine) {
    return knock(machine, HALL.id());
  }

  private HallGuest knock(Machine machine, String hall) {
    var route =
        (Routed.ToSocket) HALLS.router().route("GET", "/halls/" + hall + "/live", NO_BODY, null);
    return new HallGuest(machine.node().orElseThrow(), route);
  }

  private HallGuest join(Machine machine) {
    HallGuest guest = knock(machine);
    scheduler.runFor(millis(100));
    return guest;
  }

  /** Returns a count of the bytes that are sent to those nodes from now on. */
  private AtomicLong slowLinksOf(List<Machine> slow) {
    for (Machine one : slow) {
      for (Machine other : cluster.machines()) {
        cluster.network().throttle(one.id(), other.id(), 570_000);
        cluster.network().throttle(other.id(), one.id(), 570_000);
      }
    }
    var carriedBytes = new AtomicLong();
    cluster
        .network()
        .intercept(frame -> {
          if (slow.stream().anyMatch(it -> it.id().equals(frame.to()))) {
            carriedBytes.addAndGet(frame.bytes().length);
          }
          return false;
        });
    return carriedBytes;
  }

  private void fetchFromOneOwner(HallGuest guest, String verb, int megabytes) {
    long epoch = cluster.coordinator().record(0).epoch();
    guest.heard.clear();
    numbersBelow(megabytes).forEach(it -> guest.say(verb + " " + it + " 1000000"));
    scheduler.runUntil(() -> guest.heard.size() == megabytes, seconds(5L * megabytes));

    assertThat(guest.heard).isEqualTo(numbersBelow(megabytes));
    assertThat(cluster.coordinator().record(0).epoch()).isEqualTo(epoch);
  }

  private void setLinkFull(boolean isFull) {
    cluster.network().setFull(owner.id(), entry.id(), isFull);
  }

  private void loseStreams(boolean loses) {
    cluster.network().intercept(frame -> loses && frame.bytes()[0] == SocketSessions.PROTOCOL);
  }

  private void isolate(Machine machine) {
    for (Machine other : cluster.machines()) {
      cluster.network().cut(machine.id(), other.id(), FakeNetwork.Cut.DROPS);
      cluster.network().cut(other.id(), machine.id(), FakeNetwork.Cut.DROPS);
    }
  }

  private List<Machine> followers() {
    return cluster.machines().stream()
        .filter(it -> !it.equals(owner) && !it.equals(entry))
        .toList();
  }

  private String visits() {
    return visitsAt(entry);
  }

  private String visitsAt(Machine machine) {
    var answers = new ArrayList<Response>();
    var routed = (Routed.ToObject) HALLS.router().route("GET", "/halls/h", NO_BODY, null);
    machine.node().orElseThrow().post(node -> node.submit(routed.request(), answers::add));
    assertThat(scheduler.runUntil(() -> !answers.isEmpty(), seconds(60))).isTrue();
    return new String(answers.getFirst().body(), UTF_8);
  }

  private int rowsUnder(Key prefix) {
    var counts = new ArrayList<Integer>();
    cluster
        .candidateOf(0)
        .flatMap(Machine::node)
        .orElseThrow()
        .post(node ->
            node.shards()
                .engineOf(HALL)
                .orElseThrow()
                .objects()
                .read(store -> store.scan(prefix, prefix.end(), 1000).list().size(), counts::add));
    assertThat(scheduler.runUntil(() -> !counts.isEmpty(), seconds(1))).isTrue();
    return counts.getFirst();
  }

  private static List<String> numbersBelow(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }
}
