package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.larkfield.Larkfield;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.feed.Watch;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** It has a cluster of its own, since the users in other stories would report the loss. */
class LostViewStoryTest {
  private final AppDefinition larkfield =
      AppDefinition.of(new Larkfield(), Map.of("payments", "off"));
  private final Scheduler scheduler = new Scheduler();
  private final Cluster cluster =
      new Cluster(
          new Layout(
              6,
              6,
              3,
              3,
              1,
              micros(200),
              micros(300),
              millis(1),
              Settings.DEFAULTS,
              Limits.DEFAULTS,
              Layout.LONG_SESSION_NANOS),
          scheduler,
          new Dice(1),
          new Story(scheduler, null, false),
          larkfield,
          (_, _) -> {});

  @Test
  void aRelayThatSleptThroughALossDoesNotTakeTheNewMapForTheOneThatItHas() {
    List<Machine> nodes = cluster.machines();
    Machine survivor = nodes.get(2);
    Machine relay = nodes.get(3);
    nodes.forEach(Machine::start);
    scheduler.runFor(seconds(2));
    submit(survivor, "PUT", "/shows/s", "{\"seats\":100}");
    Watch stayer = watch(relay);
    survivor.kill();
    send(relay, "POST", "/shows/s/holds", "{\"buyer\":\"ann\",\"seats\":[3]}");
    // After two seconds without the survivor, the relay could rightly wake up as cut off.
    scheduler.runFor(seconds(1));
    Watch.Message lost = stayer.next(0);

    relay.pause();
    for (Machine gone : nodes.subList(0, 2)) {
      gone.destroy();
      cluster.coordinator().setState(gone.id(), Member.State.BARRED);
    }
    survivor.start();
    var voters = List.of(survivor.replica(), nodes.get(4).replica(), nodes.get(5).replica());
    cluster
        .coordinator()
        .overrule(cluster.coordinator().record(0).acceptingLoss(voters, LogPoint.ORIGIN));
    assertThat(scheduler.runUntil(() -> cluster.service(0).isPresent(), seconds(20))).isTrue();
    submit(survivor, "POST", "/shows/s/holds", "{\"buyer\":\"bob\",\"seats\":[5]}");
    Watch.Message truth = watch(survivor).next(0);
    assertThat(truth.version()).isEqualTo(lost.version());
    relay.resume();

    assertThat(watch(relay).next(0).bytes()).isEqualTo(truth.bytes()).isNotEqualTo(lost.bytes());
    assertThat(stayer.next(0).bytes()).isEqualTo(truth.bytes());
  }

  private void submit(Machine door, String method, String path, String body) {
    send(door, method, path, body);
    scheduler.runFor(seconds(2));
  }

  private void send(Machine door, String method, String path, String body) {
    var routed =
        (Routed.ToObject) larkfield.router().route(method, path, body.getBytes(UTF_8), null);
    door.node().orElseThrow().post(node -> node.submit(routed.request(), _ -> {}));
  }

  private Watch watch(Machine relay) {
    var watches = new ArrayList<Watch>();
    var joiner =
        new Joiner() {
          @Override
          public void admitted(Watch watch) {
            watches.add(watch);
          }

          @Override
          public void refused(Response response) {
            throw new AssertionError("a watcher got " + response.status());
          }
        };
    var feed = (Routed.ToFeed) larkfield.router().route("GET", "/shows/s/watch", new byte[0], null);
    relay.node().orElseThrow().post(node -> node.watch(feed, joiner));
    scheduler.runUntil(() -> !watches.isEmpty(), seconds(20));
    return watches.getFirst();
  }
}
