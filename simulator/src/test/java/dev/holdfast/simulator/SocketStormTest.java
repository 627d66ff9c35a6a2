package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.FakeNetwork;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import dev.holdfast.simulator.world.Weather;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A busy hall under random faults, each too short to excuse a close. Unlike the seeds' forums, it
 * sends enough to fill its gate and to leave sessions instalments behind.
 */
class SocketStormTest {
  private static final Blueprint HALLS = Blueprint.of(Hall::define, Map.of());
  private static final byte[] NO_BODY = {};

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everySocketOfALivingNodeHearsAllOnceAndInOneOrder(long seed) {
    var storm = new Storm(seed);

    storm.dice.shuffled(List.of(Fault.values())).forEach(storm::endure);
    storm.join().post(0);
    storm.scheduler.runFor(seconds(5));

    storm.judgeOrder();
    storm.judgeSurvivors();
    storm.judgeCloses();
  }

  private enum Fault {
    KILL,
    OWNER_LOSES_POWER,
    PAUSE,
    CUT,
    FULL_LINK,
    BAD_WEATHER
  }

  private record Visit(String name, NodeProcess node, HallGuest guest, List<String> said) {
    void post(int bytes) {
      if (!node.isDead()) {
        said.add(name + said.size());
        guest.say("post " + said.getLast() + " " + bytes);
      }
    }

    List<String> echoes() {
      return guest.heard.stream().filter(it -> it.startsWith(name)).toList();
    }
  }

  private static final class Storm {
    final Scheduler scheduler = new Scheduler();
    final Dice dice;
    private final Cluster cluster;
    private final List<Visit> visits = new ArrayList<>();

    Storm(long seed) {
      dice = new Dice(seed);
      var story = new Story(scheduler, null, false);
      Layout layout = Layout.ordinary(1).withShape(4, 3, 1);
      cluster = new Cluster(layout, scheduler, dice.fork(), story, HALLS, (_, _) -> {});
      heal();
      cluster.machines().forEach(this::joinAt);
    }

    Visit join() {
      joinAt(dice.pick(cluster.machines()));
      return visits.getLast();
    }

    void endure(Fault fault) {
      Machine owner = cluster.candidateOf(0).orElseThrow();
      Machine other =
          dice.pick(cluster.machines().stream().filter(it -> !it.equals(owner)).toList());
      joinAt(other);
      joinAt(owner);
      strike(fault, owner, other);
      for (int i = 0; i < 60; i++) {
        visits.getLast().post(dice.between(300_000, 1_000_000));
        dice.pick(visits).post(10);
        scheduler.runFor(millis(100));
      }
      heal();
    }

    /** All who heard a message heard the same one next, and each speaker's come in its order. */
    void judgeOrder() {
      var successors = new HashMap<String, String>();
      for (Visit visit : visits) {
        List<String> heard = visit.guest.heard;
        assertThat(heard).doesNotHaveDuplicates();
        assertThat(visit.echoes()).isEqualTo(visit.said.subList(0, visit.echoes().size()));
        for (int i = 1; i < heard.size(); i++) {
          successors.putIfAbsent(heard.get(i - 1), heard.get(i));
          assertThat(heard.get(i)).isEqualTo(successors.get(heard.get(i - 1)));
        }
      }
    }

    void judgeSurvivors() {
      for (Visit visit : visits) {
        assertThat(visit.guest.closeCode).as("the close of %s", visit.name).isZero();
        if (!visit.node.isDead()) {
          assertThat(visit.echoes()).isEqualTo(visit.said);
          assertThat(visit.guest.heard).endsWith(visits.getLast().said.getLast());
        }
      }
    }

    void judgeCloses() {
      visits.stream().filter(it -> !it.node.isDead()).forEach(it -> it.guest.leave());
      scheduler.runFor(seconds(5));
      var answers = new ArrayList<Response>();
      var routed = (Routed.ToObject) HALLS.router().route("GET", "/halls/h", NO_BODY, null);
      visits.getLast().node.post(node -> node.submit(routed.request(), answers::add));
      assertThat(scheduler.runUntil(() -> !answers.isEmpty(), seconds(10))).isTrue();
      assertThat(new String(answers.getFirst().body(), UTF_8))
          .isEqualTo(visits.size() + " came, " + visits.size() + " left");
    }

    private void strike(Fault fault, Machine owner, Machine other) {
      FakeNetwork network = cluster.network();
      switch (fault) {
        case KILL -> other.kill();
        case OWNER_LOSES_POWER -> scheduler.after(dice.between(0, seconds(3)), owner::cutPower);
        case PAUSE -> scheduler.after(seconds(6), dice.pick(List.of(owner, other)).pause());
        case CUT ->
            network.cut(owner.id(), other.id(), dice.pick(List.of(FakeNetwork.Cut.values())));
        case FULL_LINK -> {
          network.setFull(owner.id(), other.id(), true);
          scheduler.after(seconds(6), () -> network.setFull(owner.id(), other.id(), false));
        }
        case BAD_WEATHER -> network.setWeather(new Weather(.002, .002, .002, .002, .002));
      }
    }

    private void heal() {
      cluster.network().setWeather(Weather.FAIR);
      cluster.network().healAll();
      cluster.machines().stream().filter(it -> !it.isRunning()).forEach(Machine::start);
      assertThat(scheduler.runUntil(cluster::isAtFullStrength, seconds(60))).isTrue();
      scheduler.runFor(seconds(5));
    }

    private void joinAt(Machine machine) {
      var route = (Routed.ToSocket) HALLS.router().route("GET", "/halls/h/live", NO_BODY, null);
      NodeProcess node = machine.node().orElseThrow();
      var guest = new HallGuest(node, route);
      visits.add(new Visit(visits.size() + "/", node, guest, new ArrayList<>()));
      assertThat(scheduler.runUntil(() -> guest.status == 101, seconds(10))).isTrue();
    }
  }
}
