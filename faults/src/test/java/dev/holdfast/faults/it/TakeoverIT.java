package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.expectProblem;
import static dev.holdfast.faults.it.Site.expectSilence;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static dev.holdfast.faults.it.Site.sendAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The four main promises, each told as a story about three real nodes. */
class TakeoverIT {
  @AutoClose private static final Site SITE = new Site("takeover", "--nodes=3");

  private String show;
  private Placement placement;
  private Node owner;

  @BeforeEach
  void makeAShow() {
    SITE.restore();
    show = SITE.newShow();
    placement = SITE.placement(show);
    owner = placement.owner();
  }

  @Test
  void aHoldAndItsKeySurviveTheKillOfItsOwner() {
    Call call = Call.hold(show, "ann", 14).withKey("first");
    Answer granted = expect(201, insist(owner, call));

    owner.kill();

    for (Node follower : placement.followers()) {
      expectHolder(follower, show, 14, granted.text("hold"));
      assertThat(insist(follower, call).json()).isEqualTo(granted.json());
    }
    assertThat(SITE.placement(show).epoch()).isGreaterThan(placement.epoch());
  }

  @Test
  void aHoldAndItsKeySurviveTheKillOfEveryNode() {
    Call call = Call.hold(show, "ann", 14).withKey("first");
    Answer granted = expect(201, insist(owner, call));

    Member.kill(SITE.cluster.nodes());
    SITE.cluster.nodes().forEach(Node::start);

    for (Node node : SITE.cluster.nodes()) {
      expectHolder(node, show, 14, granted.text("hold"));
      assertThat(insist(node, call).json()).isEqualTo(granted.json());
    }
  }

  @Test
  void afterEveryMachineRebootsAShardReopensOnceAllItsReplicasAreBack() {
    String hold = SITE.buy(owner, show, 14);

    Member.kill(SITE.cluster.members());
    SITE.cluster.members().forEach(Member::loseRunFolder);
    SITE.cluster.coordinators().forEach(Member::start);
    startAndAwait(placement.followers());
    expectSilence(sendAll(placement.followers(), everyKindOfRequest(hold)));
    owner.start();

    expectHolder(owner, show, 14, hold);
  }

  @Test
  void withBothFollowersStoppedNothingIsAnsweredUntilTheyResume() {
    String hold = SITE.buy(owner, show, 14);
    List<Call> calls = everyKindOfRequest(hold);

    placement.followers().forEach(Node::pause);
    // Those that write nothing go first, or they would merely be waiting behind the write.
    var readsAndRefusal = sendAll(List.of(owner), calls.subList(0, calls.size() - 1));
    expectSilence(readsAndRefusal);
    var grant = sendAll(List.of(owner), List.of(calls.getLast()));
    expectSilence(grant);
    assertThat(readsAndRefusal).noneMatch(sent -> sent.isDone() && sent.join().isDefinite());
    assertThat(SITE.calls("/charges", show)).noneMatch(call -> call.request().contains("late"));
    placement.followers().forEach(Node::resume);

    expect(201, insist(owner, calls.getLast().withAttempt(2)));
    expectHolder(owner, show, 14, hold);
  }

  @Test
  void anOwnerThatWakesAfterFifteenSecondsGivesNoStaleOrUnsavedAnswer() {
    SITE.buy(owner, show, 0);
    Node successor = placement.followers().getFirst();
    Call summary = Call.get("/shows/" + show);
    // Connections that are already open are read first when it wakes.
    sendAll(List.of(owner), IntStream.range(0, 40).mapToObj(_ -> summary).toList())
        .forEach(CompletableFuture::join);

    owner.pause();
    long wakeTime = Time.after(Duration.ofSeconds(15));
    List<Call> contested =
        IntStream.rangeClosed(1, 10).mapToObj(seat -> Call.hold(show, "zombie", seat)).toList();
    var queuedHolds = sendAll(List.of(owner), contested);
    List<String> holds =
        IntStream.rangeClosed(1, 10).mapToObj(seat -> SITE.buy(successor, show, seat)).toList();
    int version = read(successor, summary.path()).integer("version");
    var queuedReads =
        sendAll(List.of(owner), IntStream.range(0, 20).mapToObj(_ -> summary).toList());
    await("15 seconds have passed", () -> Time.now() > wakeTime);
    owner.resume();

    for (var sent : queuedHolds) {
      Answer answer = sent.join();
      expectProblem(
          answer.status() == 503 ? 503 : 409,
          answer.status() == 503 ? "unavailable" : "seat_taken",
          answer);
    }
    for (var sent : queuedReads) {
      if (sent.join().status() != 503) {
        assertThat(expect(200, sent.join()).integer("version")).isEqualTo(version);
      }
    }
    SITE.cluster.awaitFullStrength();
    assertThat(SITE.placement(show).epoch()).isGreaterThan(placement.epoch());
    for (Node node : SITE.cluster.nodes()) {
      assertThat(read(node, summary.path()).integer("version")).isEqualTo(version);
      IntStream.rangeClosed(1, 10)
          .forEach(seat -> expectHolder(node, show, seat, holds.get(seat - 1)));
    }
    assertThat(SITE.calls("/charges", show)).noneMatch(call -> call.request().contains("zombie"));
  }

  @Test
  void aFollowerWithAnOldDiskCannotStandInForTheOwner(@TempDir Path copy) {
    Node forgetful = placement.followers().getFirst();
    forgetful.pause();
    Folders.copy(forgetful.data(), copy);
    forgetful.resume();

    theOnlyOtherCopyIsLost(disk -> Folders.copy(copy, disk));
  }

  @Test
  void aFollowerWithAnEmptyDiskCannotStandInForTheOwner() {
    theOnlyOtherCopyIsLost(Folders::empty);
  }

  @Test
  void ownersGoOnServingWithoutTheCoordinator() {
    SITE.cluster.nodes().forEach(node -> read(node, "/shows/" + show));

    Member.kill(SITE.cluster.coordinators());

    for (int seat = 0; seat < 3; seat++) {
      SITE.buy(SITE.node(seat), show, seat);
    }
  }

  private void theOnlyOtherCopyIsLost(Consumer<Path> spoil) {
    Node forgetful = placement.followers().getFirst();
    Node absent = placement.followers().getLast();
    absent.kill();
    String hold = SITE.hold(owner, show, "ann", 14);

    Member.kill(List.of(owner, forgetful));
    spoil.accept(forgetful.data());
    startAndAwait(placement.followers());
    expectSilence(sendAll(placement.followers(), everyKindOfRequest(hold)));
    owner.start();

    SITE.cluster.nodes().forEach(node -> expectHolder(node, show, 14, hold));
    SITE.cluster.awaitFullStrength();
    owner.kill();
    expectHolder(forgetful, show, 14, hold);
  }

  private static void startAndAwait(List<Node> nodes) {
    nodes.forEach(Node::start);
    await(nodes + " are ready", () -> nodes.stream().allMatch(Node::isReady));
  }

  /** Returns reads, a request that would be a 409 and, last, one that would be a 201. */
  private List<Call> everyKindOfRequest(String hold) {
    return List.of(
        Call.get("/shows/" + show),
        Call.get("/shows/" + show + "/seats/14"),
        Call.get("/shows/" + show + "/holds"),
        Call.get("/shows/" + show + "/holds/" + hold),
        Call.get("/shows/" + show + "/holds/unknown"),
        Call.hold(show, "rival", 14),
        Call.hold(show, "late", 15).withKey("late"));
  }
}
