package dev.holdfast.faults.nemesis;

import static dev.holdfast.faults.nemesis.Harm.EMPTY_DISK;
import static dev.holdfast.faults.nemesis.Harm.KILL;
import static dev.holdfast.faults.nemesis.Harm.PARTITION;
import static dev.holdfast.faults.nemesis.Harm.PAUSE;
import static dev.holdfast.faults.nemesis.Harm.REBOOT;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.load.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** Deploys a copy of the nodes' jar and rolls it back, and strikes a node half way through each. */
record DeployPlot(Cluster cluster, Arsenal arsenal, Ward ward, Dealer dealer) {
  private static final int DEPLOY_MILLIS = 9_000;
  private static final int ROLLBACK_MILLIS = 3_000;
  private static final int TRIES = 3;

  void play() {
    Node first = cluster.nodes().getFirst();
    List<String> before = jarsSeenBy(first);
    Path next = variantOf(first.application());
    arsenal.begin("deploy of " + next.getFileName());
    if (interrupt(next.toString(), DEPLOY_MILLIS, next.getFileName() + " ")) {
      arsenal.begin("rollback of " + next.getFileName());
      var _ = interrupt("--rollback", ROLLBACK_MILLIS, before.getFirst());
    }
  }

  /** A deploy stops if it loses one of its first nodes, and must then end when it is repeated. */
  private boolean interrupt(String order, int withinMillis, String label) {
    Thread command = Thread.ofPlatform().daemon().start(() -> cluster.operate("deploy", order));
    Time.sleep(Duration.ofMillis(dealer.random().nextInt(withinMillis)));
    Node victim = dealer.oneOf(cluster.nodes());
    try (var _ =
        arsenal.inflict(dealer.oneOf(KILL, REBOOT, PAUSE, PARTITION, EMPTY_DISK), victim)) {
      Time.sleep(Duration.ofMillis(dealer.random().nextInt(500, 9_000)));
    }
    if (!ward.awaitRecovery()) {
      return false;
    }
    Time.await(Workload.RECOVERY_LIMIT.multipliedBy(3), () -> !command.isAlive());
    // The first repeat may only join a deploy that has yet to notice its loss.
    boolean isDone = false;
    for (int i = 0; i < TRIES && !isDone; i++) {
      isDone = cluster.operate("deploy", order);
    }
    List<String> jars = jarsSeenBy(victim);
    if (!isDone || jars.isEmpty() || !jars.stream().allMatch(it -> it.startsWith(label))) {
      ward.accuse(victim, "sees " + jars + " after holdfast deploy " + order);
      return false;
    }
    return true;
  }

  private static List<String> jarsSeenBy(Node node) {
    Answer answer = node.askAdmin("/releases");
    return answer.status() != 200
        ? List.of()
        : answer.json().required("nodes").valueStream().map(it -> Json.text(it, "jar")).toList();
  }

  /** One more file makes it another jar, with classes and a build of its own. */
  private Path variantOf(Path jar) {
    String name = "deployed-" + UUID.randomUUID();
    try {
      Path copy = Files.copy(jar, cluster.folder().resolve(name + ".jar"));
      try (var contents = FileSystems.newFileSystem(copy)) {
        Files.writeString(contents.getPath("variant.txt"), name);
      }
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
