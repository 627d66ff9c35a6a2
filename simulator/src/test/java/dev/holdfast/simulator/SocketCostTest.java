package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.forum.Forums;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayList;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what sockets write, and what they leave behind. */
class SocketCostTest {
  private static final AppDefinition FORUMS = AppDefinition.of(new Forums(), Map.of());
  private static final ObjectAddress FORUM = new ObjectAddress(Forums.TYPE, "f");

  private final Scheduler scheduler = new Scheduler();
  private final Cluster cluster =
      new Cluster(
          dev.holdfast.simulator.world.Layout.ordinary(1),
          scheduler,
          new Dice(1),
          new Story(scheduler, null, false),
          FORUMS,
          (_, _) -> {});

  @Test
  void turnsThatWriteNothingAddNothingToTheLog() {
    ForumMember member = join();
    long before = committedPosition();

    for (int i = 0; i < 1000; i++) {
      member.glance();
      scheduler.runFor(millis(2));
    }
    scheduler.runFor(millis(100));

    assertThat(member.heard).hasSize(1 + 1000);
    assertThat(committedPosition()).isEqualTo(before);
  }

  @Test
  void anIdleObjectWithAnOpenSocketWritesNothingForMinutes() {
    ForumMember member = join();
    scheduler.runFor(seconds(30));
    long before = committedPosition();

    scheduler.runFor(seconds(120));

    assertThat(member.isOpen()).isTrue();
    assertThat(committedPosition()).isEqualTo(before);

    member.say();
    scheduler.runFor(seconds(11));
    assertThat(socketRows()).as("the summary, a session and a socket").isEqualTo(3);
  }

  @Test
  void whatHasBeenDeliveredIsDeletedAndTheLastSocketLeavesOneRow() {
    ForumMember member = join();
    IntStream.range(0, 1000).forEach(_ -> member.say());
    scheduler.runFor(seconds(1));
    assertThat(socketRows()).isGreaterThan(1000);

    scheduler.runFor(seconds(10));
    assertThat(socketRows()).as("the summary, a session and a socket").isEqualTo(3);

    member.leave();
    scheduler.runFor(seconds(30));
    long atRest = committedPosition();
    scheduler.runFor(seconds(30));
    assertThat(socketRows()).isEqualTo(1);
    assertThat(committedPosition()).isEqualTo(atRest);
  }

  private ForumMember join() {
    cluster.machines().forEach(Machine::start);
    assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
    var route =
        (Routed.ToSocket) FORUMS.router().route("GET", "/forums/f/live/m", new byte[0], null);
    var member =
        new ForumMember("f", "m", cluster.machines().getFirst().node().orElseThrow(), route);
    scheduler.runFor(seconds(1));
    return member;
  }

  private long committedPosition() {
    return this.<Long>askOwner((host, answer) -> answer.accept(host.ownership().committed()));
  }

  private int socketRows() {
    Key prefix = Layout.qualify(FORUM, Layout.SOCKETS);
    return this.<Integer>askOwner((host, answer) ->
        host.read(store -> store.scan(prefix, prefix.end(), 10_000).list().size(), answer));
  }

  private <T> T askOwner(BiConsumer<ObjectHost, Consumer<T>> question) {
    var answers = new ArrayList<T>();
    NodeProcess owner = cluster.candidateOf(0).flatMap(Machine::node).orElseThrow();
    owner.post(node ->
        question.accept(node.shards().engineOf(FORUM).orElseThrow().objects(), answers::add));
    assertThat(scheduler.runUntil(() -> !answers.isEmpty(), seconds(1))).isTrue();
    return answers.getFirst();
  }
}
