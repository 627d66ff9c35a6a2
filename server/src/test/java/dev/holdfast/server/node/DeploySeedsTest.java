package dev.holdfast.server.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Settled;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.server.node.DeployModel.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Deploys, rollbacks, restarts on any jar, empty disks and cuts from the coordinator, in any order.
 * An operator notes what each node was last given, by the table in docs/upgrading.md. At rest each
 * must run that, and the survey that {@code status} shows must say so.
 */
class DeploySeedsTest {
  private static final int SEEDS = Integer.getInteger("holdfast.seeds", 5_000);
  private static final int EVENTS = 300;
  private static final List<Jar> JARS =
      Stream.of("a", "b", "c", "d").map(it -> new Jar(it, it.repeat(64))).toList();

  private final Set<String> met = new HashSet<>();

  @Test
  void atRestEachNodeRunsTheJarThatItWasLastGiven() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed);
      try {
        story.play();
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + story.diary, failure);
      }
    }

    assertThat(met).contains("deploy", "rollback", "going back", "restarts of all", "wait");
  }

  private final class Story {
    final List<String> diary = new ArrayList<>();
    private final Random dice;
    private final DeployModel cluster;
    private final Map<Node, Jar> given = new HashMap<>();

    /** The {@code --app} that a node has seen since the last deploy, and still knows of. */
    private final Map<Node, Jar> seen = new HashMap<>();

    /** The nodes that have been restarted on another jar since the last deploy. */
    private final Set<Node> restarted = new HashSet<>();

    private Set<Jar> beforeTheTrial = Set.of();
    private Set<Jar> beforeTheDeploy = Set.of();
    private @Nullable Jar clusters;

    Story(long seed) {
      dice = new Random(seed);
      cluster = new DeployModel(dice.nextInt(1, 5), JARS.getFirst(), dice.nextInt(4) > 0);
      cluster.onChange = this::review;
    }

    void play() {
      rest();
      for (int i = 0; i < EVENTS; i++) {
        act(cluster.nodes.get(dice.nextInt(cluster.nodes.size())), JARS.get(dice.nextInt(4)));
      }
      rest();
    }

    private void act(Node node, Jar jar) {
      int roll = dice.nextInt(100);
      boolean takesOrders = node.isConnected && node.report != null;
      if (roll < 5 && takesOrders) {
        order(node, "deploy " + jar.name(), () -> node.deploy(jar));
      } else if (roll < 8 && takesOrders) {
        order(node, "rollback", node::rollBack);
      } else if (roll >= 8 && roll < 13) {
        diary.add(node.name + " stops");
        node.stop();
      } else if (roll >= 13 && roll < 19) {
        for (Node it : dice.nextBoolean() ? cluster.nodes : List.of(node)) {
          diary.add(it.name + " gets the file " + jar.name());
          it.app = jar;
        }
      } else if (roll >= 19 && roll < 24 && !node.isUp()) {
        diary.add(node.name + " is emptied");
        node.disk = Optional.empty();
        seen.remove(node);
      } else if (roll >= 24 && roll < 28) {
        node.isConnected = !node.isConnected || dice.nextBoolean();
        diary.add(node.name + (node.isConnected ? " is connected" : " is cut off"));
      } else if (roll == 28) {
        rest();
      } else {
        proceed(node, dice.nextInt(25) == 0);
      }
    }

    private void order(Node node, String what, Runnable order) {
      diary.add(node.name + " is told: " + what);
      try {
        order.run();
      } catch (IllegalArgumentException refusal) {
        diary.add("refused");
      }
    }

    private void proceed(Node node, boolean fails) {
      if (node.isUp()) {
        boolean hears = node.isConnected && node.known().settledId() != cluster.record.settledId();
        if (hears) {
          seen.put(node, node.app);
        }
        node.step(fails);
      } else if (node.isConnected) {
        node.choose().ifPresentOrElse(jar -> start(node, jar), () -> met.add("wait"));
      }
    }

    private void start(Node node, Jar chosen) {
      diary.add(node.name + " starts on " + chosen.name());
      assertThat(chosen).isIn(dueAtStartOf(node));
      Trial trial = cluster.record.trial();
      if (trial != null && !trial.isRollback() && trial.stage() != Stage.ALL) {
        assertThat(chosen).as("before the first nodes have survived it").isNotEqualTo(trial.jar());
      }
      given.put(node, chosen);
      seen.put(node, node.app);
      restarted.remove(node);
      if (clusters != null && !chosen.equals(clusters)) {
        restarted.add(node);
      }
      node.start();
    }

    private List<Jar> dueAtStartOf(Node node) {
      Jar app = node.app;
      Trial trial = cluster.record.trial();
      boolean isOnTrial = trial != null && !trial.isRollback() && trial.jar().equals(app);
      boolean hasChanged = !isOnTrial && seen.containsKey(node) && !app.equals(seen.get(node));
      boolean staysRestarted = restarted.contains(node) && app.equals(seen.get(node));
      boolean isOthers = restarted.stream().anyMatch(it -> app.equals(given.get(it)));
      if (clusters == null || hasChanged || staysRestarted || (isOthers && cluster.keepsRestarts)) {
        return List.of(app);
      }
      // An earlier format knows of a restart only while that node reports it.
      return !cluster.keepsRestarts
              && cluster.reports().stream().anyMatch(it -> it.prefersOwn() && it.runs().equals(app))
          ? List.of(app, clusters)
          : List.of(clusters);
    }

    private void review(Deployment before) {
      Deployment now = cluster.record;
      Settled settled = now.settled();
      if (before.trial() == null && now.trial() != null) {
        beforeTheTrial = new HashSet<>(given.values());
        Optional.ofNullable(clusters).ifPresent(beforeTheTrial::add);
      }
      if (settled == null || settled.equals(before.settled())) {
        return;
      }
      diary.add("settled on " + settled.jar().name());
      Trial ended = before.trial();
      if (settled.id() == before.settledId()) {
        met.add("restarts of all");
        assertThat(given.values()).containsOnly(settled.jar());
        beforeTheDeploy = Set.of();
      } else {
        seen.clear();
        if (ended != null && now.stop() != null) {
          met.add("going back");
          assertThat(settled.jar()).isIn(beforeTheTrial).isNotEqualTo(ended.jar());
        } else if (ended != null && ended.isRollback()) {
          met.add("rollback");
          assertThat(settled.jar()).as("one jar back").isIn(beforeTheDeploy);
          beforeTheDeploy = Set.of();
        } else if (ended != null) {
          met.add("deploy");
          assertThat(settled.jar()).isEqualTo(ended.jar());
          var earlier = new HashSet<>(beforeTheTrial);
          // To deploy the same jar again does not make it the one before.
          earlier.addAll(settled.jar().equals(clusters) ? beforeTheDeploy : Set.of());
          beforeTheDeploy = earlier;
        }
      }
      clusters = settled.jar();
      cluster.nodes.forEach(it -> given.put(it, settled.jar()));
      restarted.clear();
    }

    private void rest() {
      diary.add("rest");
      cluster.nodes.forEach(it -> it.isConnected = true);
      for (int round = 0; round < 20; round++) {
        cluster.nodes.forEach(it -> proceed(it, false));
      }
      assertThat(cluster.record.trial()).isNull();
      assertThat(cluster.survey().astray()).isEmpty();
      for (Node node : cluster.nodes) {
        assertThat(node.runs).as(node.name).isEqualTo(given.get(node));
        assertThat(requireNonNull(node.report).runs()).isEqualTo(node.runs);
      }
    }
  }
}
