package dev.holdfast.cli.operate;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.holdfast.host.release.Rollout;
import dev.holdfast.runtime.backup.upload.Mark;
import dev.holdfast.server.admin.BackupHealth;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Parked;
import dev.holdfast.server.admin.SteadyHealth;
import dev.holdfast.server.admin.TroubledCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the nodes, and which shards are shut or short of a replica, why, and what to do.",
      "It exits with 4 if any shard is shut, 3 if some are short, a node is starting or stopping or"
          + " the coordinator is out of reach, 5 if short disks have writes refused, an object is"
          + " quarantined, suspended, stuck, backlogged or waiting, an event is parked, the"
          + " continuous backup is in trouble, or a node has lately run out of heap or has not"
          + " switched to the deployed jar, and otherwise"
          + " with 0.",
      "It also reports outside calls that keep failing, and any zone or machine that holds a"
          + " shard's majority. Neither changes how it exits."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final int SHORT = 3;
  private static final int SHUT = 4;
  private static final int HELD_UP = 5;

  /** A call that has failed fewer times is likely to succeed with no help. */
  private static final int FAILED_ATTEMPTS_MIN = 10;

  private static final Duration HANDOVER_TIME_MAX = Duration.ofSeconds(3);
  private static final Duration CENSUS_PAUSE = Duration.ofMillis(250);

  record Status(
      @JsonUnwrapped ClusterHealth health,
      Parked application,
      Rollout releases,
      List<TroubledCalls.Call> failingCalls,
      BackupHealth backup) {}

  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterHealth health = steadyHealth();
    Parked parked = admin.get("/parked", Parked.class);
    Rollout rollout = admin.get("/releases", Rollout.class);
    String heldUp = ParkedText.summary(parked);
    List<TroubledCalls.Call> failing =
        admin.get("/calls", TroubledCalls.class).calls().stream()
            .filter(it -> it.attempts() >= FAILED_ATTEMPTS_MIN)
            .toList();
    BackupHealth backup =
        rollout.sharedFormat() >= Mark.FIRST_FORMAT
            ? admin.get("/continuous-backup", BackupHealth.class)
            : BackupHealth.NONE;
    report.result(
        new Status(health, parked, rollout, failing, backup),
        StatusText.of(health, rollout) + heldUp + textOf(failing) + BackupText.of(backup));
    if (health.unservedShards() > 0) {
      return SHUT;
    }
    // Rolling restarts go on at 0 or 5, and no node can start without the coordinator.
    if (health.underReplicatedShards() > 0
        || !health.coordinatorUp()
        || !StatusText.outOfTouch(health, rollout).isEmpty()
        || !health.startingOrStopping().isEmpty()) {
      return SHORT;
    }
    boolean isWell =
        heldUp.isEmpty()
            && rollout.astray().isEmpty()
            && health.troubles().isEmpty()
            && BackupText.troublesOf(backup).isEmpty();
    return isWell ? 0 : HELD_UP;
  }

  private static String textOf(List<TroubledCalls.Call> failing) {
    return failing.stream()
        .max(Comparator.comparingLong(TroubledCalls.Call::attempts))
        .map(it ->
            "\nCalls keep failing. One from %s to %s has had %d attempts: %s. See holdfast calls.\n"
                .formatted(it.object(), it.destination(), it.attempts(), it.lastFailure()))
        .orElse("");
  }

  private ClusterHealth steadyHealth() throws IOException, InterruptedException {
    var steady = new SteadyHealth(admin.health());
    long deadlineNanos = System.nanoTime() + HANDOVER_TIME_MAX.toNanos();
    while (steady.isInDoubt() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(CENSUS_PAUSE);
      steady.add(admin.health());
    }
    return steady.health();
  }
}
