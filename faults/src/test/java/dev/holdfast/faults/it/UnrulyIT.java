package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.expectProblem;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.unruly.Unruly;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Handlers that throw or never return, and queues that fill, in an application of the test's own.
 */
class UnrulyIT {
  private static final int FLOOD_REQUESTS_MAX = 3000;
  private static final String FLOOD_PADDING = "x".repeat(200_000);

  @AutoClose private static Site site;

  @TempDir Path latches;

  private String pad;
  private Placement placement;
  private Node owner;

  @BeforeAll
  static void start() throws IOException {
    site = new Site("unruly", "--nodes=3", Site.NO_BALANCER, "--app=" + Jars.of(Unruly.class));
  }

  @BeforeEach
  void chooseAPad() {
    site.restore();
    pad = site.newName();
    placement = site.cluster.placement("pad", pad);
    owner = placement.owner();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exception", "error", "overflow"})
  void aHandlerThatThrowsGetsItsCallerA500AndLeavesNoTrace(String kind) {
    Node other = placement.followers().getFirst();
    expect(201, insist(owner, note(pad, "before", "").withKey("before")));

    Answer answer = expect(500, insist(other, post(pad, "throw/" + kind)));

    assertThat(answer.contentType()).startsWith("application/problem+json");
    assertThat(answer.body()).doesNotContain("secret");
    // These follow the same paths as the doomed message and call, so they would come after them.
    expect(204, insist(other, post(pad, "send/" + pad + "-friend/after").withKey("send")));
    expect(204, insist(other, post(pad, "call/after").withKey("call")));
    awaitNotes(pad + "-friend", "after");
    awaitNotes(pad, "before", "after");
    assertThat(site.calls("/charges", pad)).noneMatch(call -> call.request().contains("doomed"));
    assertThat(read(owner, "/pads/" + pad).integer("scribbles")).isZero();
  }

  @Test
  void blockedAndLoopingHandlersHoldUpNeitherOtherObjectsNorHeartbeats() {
    int crowd = 2 * Runtime.getRuntime().availableProcessors() + 4;
    List<String> neighbours = padsOwnedBy(owner, crowd + 10);
    List<CompletableFuture<Answer>> stuck =
        IntStream.range(0, crowd)
            .mapToObj(i -> stick(neighbours.get(i), i < 2 ? "loop" : "block"))
            .toList();
    long epoch = site.cluster.placement("pad", neighbours.getFirst()).epoch();
    var queued = owner.http().send(note(neighbours.getFirst(), "queued", ""), Site.LIMIT);

    for (String neighbour : neighbours.subList(crowd, neighbours.size())) {
      expect(201, insist(owner, note(neighbour, "free", "").withKey("free")));
    }
    Time.sleep(Site.SILENCE);
    assertThat(queued.isDone() && queued.join().isDefinite())
        .as("it passed the input gate")
        .isFalse();
    assertThat(site.cluster.placement("pad", neighbours.getFirst()).epoch()).isEqualTo(epoch);
    Folders.empty(latches);

    stuck.forEach(answer -> assertThat(answer.join().status()).isIn(201, 503));
    await("the stuck turn has ended", () -> !notes(neighbours.getFirst()).isEmpty());
    assertThat(notes(neighbours.getFirst())).startsWith("unstuck");
    if (queued.join().status() != 503) {
      assertThat(notes(neighbours.getFirst())).hasSize(queued.join().status() == 429 ? 1 : 2);
    }
  }

  @Test
  void aPoisonedMessageIsParkedBlocksOnlyItsSenderAndSurvivesATakeover() {
    String sender = site.newName();
    insist(owner, post(sender, "send/" + pad + "/poison").withKey("1"));
    insist(owner, post(sender, "send/" + pad + "/behind").withKey("2"));
    await("it is parked", () -> isParked(owner));
    insist(owner, post(site.newName(), "send/" + pad + "/stranger").withKey("3"));
    awaitNotes(pad, "stranger");

    owner.kill();
    Node successor = site.cluster.placement("pad", pad).owner();
    await("the next owner shows it", () -> isParked(successor));
    expect(201, insist(successor, note(pad, "antidote", "").withKey("4")));
    Answer retry = successor.admin().ask(Call.of("POST", "/parked/pad/" + pad + "/retry", ""));

    assertThat(retry.status()).as("%s", retry).isBetween(200, 299);
    awaitNotes(pad, "stranger", "antidote", "poison", "behind");
    await("it is no longer parked", () -> !isParked(successor));
  }

  @Test
  void aFullMailboxRefusesRequestsBeforeTheyRun() {
    stick(pad, "block");

    expectRefusedRequestsNotToRun(owner, () -> Folders.empty(latches));
  }

  @Test
  void aFullGateRefusesRequestsBeforeTheyRun() {
    placement.followers().forEach(Node::pause);

    expectRefusedRequestsNotToRun(owner, () -> placement.followers().forEach(Node::resume));
  }

  @Test
  void aFullLinkRefusesRequestsBeforeTheyRun() {
    Node forwarder = placement.followers().getFirst();
    site.allBut(forwarder).forEach(Node::pause);

    expectRefusedRequestsNotToRun(forwarder, () -> site.allBut(forwarder).forEach(Node::resume));
  }

  private void expectRefusedRequestsNotToRun(Node node, Runnable unblock) {
    var sent = new ArrayList<CompletableFuture<Answer>>();
    while (sent.size() < FLOOD_REQUESTS_MAX
        && sent.stream().noneMatch(it -> it.isDone() && it.join().status() == 429)) {
      sent.add(node.http().send(note(pad, "n" + sent.size(), FLOOD_PADDING), Site.LIMIT));
      Time.sleep(Duration.ofMillis(1));
    }
    unblock.run();

    List<Answer> answers = sent.stream().map(CompletableFuture::join).toList();
    expect(201, insist(node, note(pad, "last", "").withKey("last")));
    List<String> notes = notes(pad);
    assertThat(answers).map(Answer::status).contains(429).isSubsetOf(201, 429, 503);
    assertThat(notes).doesNotHaveDuplicates();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).status() == 429) {
        expectProblem(429, "overloaded", answers.get(i));
        assertThat(notes).doesNotContain("n" + i);
      } else if (answers.get(i).status() == 201) {
        assertThat(notes).contains("n" + i);
      }
    }
  }

  /** Returns once the pad's handler is stuck. */
  private CompletableFuture<Answer> stick(String id, String how) {
    Path latch = latches.resolve(id);
    Call call = Call.of("POST", "/pads/" + id + "/stick/" + how, "{\"text\":\"" + latch + "\"}");
    var answer = owner.http().send(call, Site.LIMIT);
    await(id + " has had its turn", () -> Files.exists(latch));
    return answer;
  }

  private List<String> padsOwnedBy(Node node, int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> pad + "-" + i)
        .filter(id -> site.cluster.placement("pad", id).owner() == node)
        .limit(count)
        .toList();
  }

  private boolean isParked(Node node) {
    return expect(200, node.askAdmin("/parked")).body().matches("(?s).*\\b" + pad + "\\b.*");
  }

  private static void awaitNotes(String id, String... expected) {
    await(id + " has its notes", () -> notes(id).size() >= expected.length);
    assertThat(notes(id)).containsExactly(expected);
  }

  private static List<String> notes(String id) {
    Node node = site.cluster.nodes().stream().filter(Node::isRunning).findFirst().orElseThrow();
    return read(node, "/pads/" + id)
        .json()
        .get("notes")
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }

  private static Call note(String id, String note, String padding) {
    return Call.of("POST", "/pads/" + id + "/notes/" + note, "{\"text\":\"" + padding + "\"}");
  }

  private static Call post(String id, String action) {
    return Call.of("POST", "/pads/" + id + "/" + action, "{}");
  }
}
