package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.forum.ForumAudit;
import dev.holdfast.forum.Forums;
import dev.holdfast.forum.Line;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to sockets and waiting replies in cases that a storm seldom or never brings. */
class ForumStoriesTest {
  private static final AppDefinition FORUMS = AppDefinition.of(new Forums(), Map.of());
  private static final byte[] NO_BODY = {};

  private final Scheduler scheduler = new Scheduler();
  private final List<Consumer<CallTransport.Outcome>> attempts = new ArrayList<>();
  private final Cluster cluster =
      new Cluster(
          Layout.ordinary(1).withShape(4, 3, 1),
          scheduler,
          new Dice(1),
          new Story(scheduler, null, false),
          FORUMS,
          (_, done) -> attempts.add(done));

  @BeforeEach
  void start() {
    cluster.machines().forEach(Machine::start);
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
  }

  @Test
  void aClockThatStepsBackBeforeADeadlineBringsNoSecondAnswer() {
    String question = "/forums/f/questions/q?reply=100&call=60000&cancel=60000";
    assertThat(post(question)).isEqualTo("late");

    cluster.machines().forEach(machine -> machine.setClockError(-10_000));
    attempts.getLast().accept(new CallTransport.Answered(200, NO_BODY));
    scheduler.runFor(millis(200));

    assertThat(post(question)).isEqualTo("late");
  }

  @Test
  void anAcceptedLossClosesASocketWhoseWritesItHasTakenBack() {
    ShardMetadata record = cluster.coordinator().record(0);
    List<Machine> voters = record.electors().stream().map(cluster::machine).toList();
    Machine entry =
        cluster.machines().stream().filter(it -> !voters.contains(it)).findAny().orElseThrow();
    ForumMember member = join("m", entry);
    scheduler.runFor(seconds(1));
    List<DataFolder> images = voters.stream().map(it -> it.folder().image()).toList();
    member.say();
    scheduler.runFor(seconds(1));

    voters.forEach(Machine::cutPower);
    voters.forEach(it -> it.restoreDisk(images.get(voters.indexOf(it))));
    scheduler.runFor(seconds(1));
    List<ReplicaId> disks = voters.stream().map(Machine::replica).toList();
    cluster
        .coordinator()
        .overrule(cluster.coordinator().record(0).acceptingLoss(disks, LogPoint.ORIGIN));
    voters.forEach(Machine::start);
    member.say();
    scheduler.runFor(seconds(10));

    assertThat(member.isOpen()).isFalse();
    assertThat(Line.parseAll(send("GET", "/forums/f/log", null)))
        .extracting(Line::kind)
        .containsExactly(Line.Kind.OPENED, Line.Kind.CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIdleObjectHearsWithinTwentySecondsThatItsOnlySocketsNodeHasDied(boolean wasOwner) {
    Machine owner = cluster.candidateOf(0).orElseThrow();
    Machine entry =
        cluster.machines().stream()
            .filter(it -> it.equals(owner) == wasOwner)
            .findFirst()
            .orElseThrow();
    ForumMember member = join("m", entry);
    scheduler.runFor(seconds(60));
    assertThat(member.isOpen()).isTrue();

    entry.cutPower();
    scheduler.runFor(seconds(20));

    assertThat(Line.parseAll(send("GET", "/forums/f/log", null)))
        .extracting(Line::kind)
        .containsExactly(Line.Kind.OPENED, Line.Kind.CLOSED);
  }

  @ParameterizedTest
  @EnumSource
  void aSocketThatItsObjectHasGivenUpHearsNothingMoreWhenItsNodeReturns(FakeNetwork.Cut how) {
    loseTouchWithASocket((entry, voter) -> {
      cluster.network().cut(entry, voter, how);
      cluster.network().cut(voter, entry, how);
    });
  }

  @Test
  void aSocketWhoseNodeCanHearButNotSpeakHearsNothingAfterItsClose() {
    loseTouchWithASocket(
        (entry, voter) -> cluster.network().cut(entry, voter, FakeNetwork.Cut.HOLDS));
  }

  /** The fault lasts long enough for the owner to end the session, but not for its node to. */
  private void loseTouchWithASocket(BiConsumer<NodeId, NodeId> fault) {
    Machine owner = cluster.candidateOf(0).orElseThrow();
    var voters = cluster.coordinator().record(0).electors();
    Machine entry =
        cluster.machines().stream().filter(it -> !voters.contains(it.id())).findAny().orElseThrow();
    ForumMember talker = join("talker", owner);
    ForumMember lost = join("lost", entry);
    scheduler.runFor(seconds(1));

    voters.forEach(voter -> fault.accept(entry.id(), voter));
    for (int i = 0; i < 160; i++) {
      talker.say();
      scheduler.runFor(millis(100));
    }
    cluster.network().healAll();
    for (int i = 0; i < 12_000 && lost.isOpen(); i++) {
      talker.say();
      scheduler.runFor(millis(1) / 4);
    }

    assertThat(lost.isOpen()).isFalse();
    scheduler.runFor(seconds(1));
    var log = new ArrayList<Line>();
    while (log.size() < talker.lastHeard()) {
      log.addAll(Line.parseAll(send("GET", "/forums/f/log?after=" + log.size(), null)));
    }
    assertThat(new ForumAudit(log).faultInSocket("lost", 0, lost.heard, 0)).isEmpty();
  }

  private ForumMember join(String name, Machine entry) {
    var route = FORUMS.router().route("GET", "/forums/f/live/" + name, NO_BODY, null);
    return new ForumMember("f", name, entry.node().orElseThrow(), (Routed.ToSocket) route);
  }

  private String post(String path) {
    return send("POST", path, "key");
  }

  private String send(String method, String path, @Nullable String key) {
    var answers = new ArrayList<Response>();
    var routed = (Routed.ToObject) FORUMS.router().route(method, path, NO_BODY, key);
    cluster.machines().stream()
        .flatMap(it -> it.node().stream())
        .findFirst()
        .orElseThrow()
        .post(node -> node.submit(routed.request(), answers::add));
    assertThat(scheduler.runUntil(() -> !answers.isEmpty(), seconds(60))).isTrue();
    return new String(answers.getFirst().body(), UTF_8);
  }
}
