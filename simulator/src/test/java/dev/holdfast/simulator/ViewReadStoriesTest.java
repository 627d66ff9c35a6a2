package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.json.Json;
import dev.holdfast.replication.Settings;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.ViewReads;
import dev.holdfast.simulator.Tills.Reading;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that are answered from a view, among three nodes with room for 1 MiB of views each. */
class ViewReadStoriesTest {
  private static final String TILL = "/tills/t";
  private static final Limits USUAL = Limits.DEFAULTS;

  private final AppDefinition tills = jar("first");
  private final Scheduler scheduler = new Scheduler();
  private final Cluster cluster =
      new Cluster(
          new Layout(
              3,
              3,
              0,
              3,
              1,
              micros(200),
              micros(300),
              millis(1),
              Settings.DEFAULTS,
              USUAL.withMemory(8 << 20, USUAL.nodeCacheBytes(), USUAL.nodeWindowBytes(), 1 << 20),
              Layout.LONG_SESSION_NANOS),
          scheduler,
          new Dice(1),
          new Story(scheduler, null, false),
          tills,
          (_, _) -> {});

  private Machine owner;
  private Machine door;

  @BeforeEach
  void openATill() {
    cluster.machines().forEach(Machine::start);
    awaitFullStrength();
    owner = cluster.candidateOf(0).orElseThrow();
    door = cluster.machines().stream().filter(it -> !it.equals(owner)).findFirst().orElseThrow();
    command("set?n=10");
  }

  @Test
  void oneClientThatReadsAgainAndAgainIsAnsweredByTurns() {
    assertThat(IntStream.range(0, 200).mapToObj(_ -> read(door).by())).containsOnly("turn");
  }

  @Test
  void aThousandReadsCostTheOwnerAFewTurns() {
    var turns = owner.node().orElseThrow().shards().activations().watchLatest(Integer.MAX_VALUE);

    List<Response> answers = await(send(door, "GET", TILL, 1_000));

    assertThat(answers).extracting(it -> reading(it).left()).containsOnly(10L);
    assertThat(turns.get().get(new ObjectAddress("till", "t")).longValue())
        .isLessThanOrEqualTo(ViewReads.CROWD_READS);
  }

  @Test
  void aViewIsGivenUpSoonAfterItsCrowdHasGone() {
    assertThat(readInCrowd(door).by()).isEqualTo("view");
    assertThat(read(door).by()).isEqualTo("view");

    scheduler.runFor(millis(1_200));

    assertThat(read(door).by()).isEqualTo("turn");
  }

  @Test
  void aViewShowsEachWriteThatHasBeenAnsweredPublishedOrNot() {
    readInCrowd(door);
    command("add?n=5");
    assertThat(read(door)).isEqualTo(new Reading(15, 0, 1, "view", "first"));

    command("set?n=70");
    assertThat(read(door)).isEqualTo(new Reading(70, 0, 1, "view", "first"));

    assertThat(await(send(owner, "POST", TILL + "/fail", 1)).getFirst().status()).isEqualTo(500);
    command("add?n=1");
    assertThat(read(door)).isEqualTo(new Reading(71, 0, 2, "view", "first"));
  }

  @Test
  void aViewIsNeverReadInTheMiddleOfATurn() {
    var answers = new ArrayList<List<Response>>();
    for (int i = 0; i < 100; i++) {
      send(owner, "POST", TILL + "/shuffle?n=" + (i % 25 == 0 ? 20_000 : 3), 1);
      answers.add(send(door, "GET", TILL, 10));
      scheduler.runFor(micros(300));
    }
    scheduler.runFor(seconds(1));

    List<Reading> readings = answers.stream().flatMap(List::stream).map(this::reading).toList();
    assertThat(readings).hasSize(1_000).extracting(it -> it.left() + it.right()).containsOnly(10L);
    assertThat(readings).filteredOn(it -> it.by().equals("view")).hasSizeGreaterThan(900);
  }

  @Test
  void aDeletedObjectIsNotFoundAndItsSuccessorIsNotTakenForIt() {
    readInCrowd(door);
    command("delete");
    command("set?n=3");
    assertThat(read(door)).extracting(Reading::left, Reading::by).containsExactly(3L, "view");

    command("delete");
    assertThat(await(send(door, "GET", TILL, 50))).extracting(Response::status).containsOnly(404);
  }

  @Test
  void aViewThatATurnWithdrewWhilePublishingIsNotFoldedOn() {
    readInCrowd(door);
    command("close");
    command("reopen?n=500");
    assertThat(read(door)).isEqualTo(new Reading(501, 0, 2, "view", "first"));

    command("close");
    assertThat(await(send(door, "GET", TILL, 50))).extracting(Response::status).containsOnly(404);
  }

  @Test
  void readsWaitThroughATakeoverAndShowWhatTheOldOwnerSaved() {
    readInCrowd(door);
    command("add?n=5");
    owner.cutPower();

    List<Response> answers = await(send(door, "GET", TILL, 50));

    assertThat(answers)
        .extracting(this::reading)
        .containsOnly(new Reading(15, 0, 1, "view", "first"));
  }

  @Test
  void aReadThatHasWaitedForAViewAndThenRunsAsATurnKeepsItsDeadline() {
    readInCrowd(door);
    isolate(door);
    command("close");
    Answers answers = send(door, "GET", TILL, 50);
    scheduler.runFor(seconds(6));
    cluster.network().healAll();
    var forwarder = door.node().orElseThrow().shards().forwarder();
    assertThat(scheduler.runUntil(() -> forwarder.pendingCount() >= 50, seconds(2))).isTrue();
    isolate(door);

    scheduler.runFor(millis(4_500));

    assertThat(answers).hasSize(50).allMatch(it -> it.status() == 503);
    scheduler.runFor(seconds(10));
    assertThat(answers).hasSize(50);
  }

  @Test
  void aDeposedOwnerDoesNotAnswerFromItsOwnView() {
    assertThat(readInCrowd(owner).by()).isEqualTo("view");
    isolate(owner);
    List<Response> added = send(door, "POST", TILL + "/add?n=5", 1);
    var answers = new ArrayList<List<Response>>();
    while (added.isEmpty()) {
      answers.add(send(owner, "GET", TILL, 20));
      scheduler.runFor(millis(100));
    }
    assertThat(added.getFirst().status()).isEqualTo(204);
    answers.add(send(owner, "GET", TILL, 20));

    scheduler.runFor(USUAL.deadlineNanos() + millis(100));

    assertThat(answers).allSatisfy(it -> assertThat(it).hasSize(20).allMatch(Response::retryable));
    cluster.network().healAll();
    awaitFullStrength();
    assertThat(readInCrowd(owner)).isEqualTo(new Reading(15, 0, 1, "view", "first"));
  }

  @Test
  void aReadWaitsForATimerThatWasLateWhenItCame() {
    command("remind?n=60000");
    readInCrowd(door);

    cluster.machines().forEach(it -> it.setClockError(120_000));

    assertThat(read(door)).isEqualTo(new Reading(11, 0, 1, "view", "first"));
  }

  @Test
  void betweenTwoJarsTheOwnersAnswers() {
    cluster.install(jar("second"));
    restart(door);
    assertThat(cluster.candidateOf(0)).contains(owner);
    assertThat(readInCrowd(door)).isEqualTo(new Reading(10, 0, 0, "turn", "first"));

    cluster.machines().stream().filter(it -> !it.equals(door)).forEach(this::restart);
    scheduler.runFor(seconds(2));
    assertThat(readInCrowd(door)).isEqualTo(new Reading(10, 0, 0, "view", "second"));
  }

  @Test
  void aReaderThatPassesOrThrowsLeavesOnlyItsOwnRequestToATurn() {
    readInCrowd(door);
    List<Response> passed = send(door, "GET", TILL + "?reader=passes", 1);
    List<Response> thrown = send(door, "GET", TILL + "?reader=throws", 1);

    assertThat(read(door).by()).isEqualTo("view");

    scheduler.runFor(millis(100));
    assertThat(List.of(passed.getFirst(), thrown.getFirst()))
        .extracting(this::reading)
        .containsOnly(new Reading(10, 0, 0, "turn", "first"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void whatAReaderDoesToItsViewIsSeenByNoOtherRead(int ballastBytes) {
    command("burden?n=" + ballastBytes);
    readInCrowd(door);
    read(door);

    assertThat(await(send(door, "GET", TILL + "?reader=scribbles", 5)))
        .extracting(this::reading)
        .containsOnly(new Reading(10, 0, 0, "view", "first"));
    command("add?n=1");
    assertThat(readInCrowd(door)).isEqualTo(new Reading(11, 0, 1, "view", "first"));
  }

  @Test
  void aChangeThatCannotBeFoldedLeavesTheReadsToTurnsForAWhile() {
    readInCrowd(door);
    command("add?n=666");
    assertThat(readInCrowd(door)).isEqualTo(new Reading(676, 0, 1, "turn", "first"));

    scheduler.runFor(seconds(11));
    assertThat(readInCrowd(door)).isEqualTo(new Reading(676, 0, 1, "view", "first"));
  }

  @Test
  void viewsTakeNoMoreThanTheirRoomAndGiveItBack() {
    command("burden?n=600000");
    await(send(owner, "POST", "/tills/u/set?n=1", 1));
    await(send(owner, "POST", "/tills/u/burden?n=600000", 1));
    assertThat(readInCrowd(door).by()).isEqualTo("view");

    assertThat(await(send(door, "GET", "/tills/u", 50)))
        .extracting(it -> reading(it).by())
        .containsOnly("turn");

    scheduler.runFor(seconds(2));
    assertThat(await(send(door, "GET", "/tills/u", 50)))
        .extracting(it -> reading(it).by())
        .contains("view");
  }

  @Test
  void readsThatFindNoRoomToWaitAreRefused() {
    readInCrowd(door);

    assertThat(await(send(door, "GET", TILL, 20_000)))
        .extracting(Response::status)
        .containsOnly(200, 429);
    assertThat(await(send(door, "GET", TILL, 1_000)))
        .extracting(Response::status)
        .containsOnly(200);
  }

  private static AppDefinition jar(String name) {
    return AppDefinition.of(new Tills(name), Map.of(), name);
  }

  private void isolate(Machine machine) {
    for (Machine other : cluster.machines()) {
      cluster.network().cut(machine.id(), other.id(), Cut.DROPS);
      cluster.network().cut(other.id(), machine.id(), Cut.DROPS);
    }
  }

  private void restart(Machine machine) {
    machine.cutPower();
    machine.start();
    scheduler.runUntil(() -> machine.node().isPresent(), seconds(20));
    awaitFullStrength();
  }

  private void awaitFullStrength() {
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(30))).isTrue();
  }

  private void command(String what) {
    assertThat(await(send(owner, "POST", TILL + "/" + what, 1)).getFirst().status()).isEqualTo(204);
  }

  private Reading read(Machine through) {
    return reading(await(send(through, "GET", TILL, 1)).getFirst());
  }

  private Reading readInCrowd(Machine through) {
    Answers crowd = send(through, "GET", TILL, ViewReads.CROWD_READS);
    List<Reading> readings = await(crowd).stream().map(this::reading).toList();
    return readings.stream()
        .filter(it -> it.by().equals("view"))
        .findAny()
        .orElse(readings.getLast());
  }

  private Reading reading(Response response) {
    assertThat(response.status()).isEqualTo(200);
    return Json.read(response.body(), Reading.class);
  }

  private static final class Answers extends ArrayList<Response> {
    final int expected;

    Answers(int expected) {
      this.expected = expected;
    }
  }

  private Answers send(Machine through, String method, String path, int times) {
    var routed = (Routed.ToObject) tills.router().route(method, path, new byte[0], null);
    var answers = new Answers(times);
    through
        .node()
        .orElseThrow()
        .post(node -> {
          for (int i = 0; i < times; i++) {
            node.submit(routed.request(), answers::add);
          }
        });
    return answers;
  }

  private List<Response> await(Answers answers) {
    assertThat(scheduler.runUntil(() -> answers.size() == answers.expected, seconds(20))).isTrue();
    return answers;
  }
}
