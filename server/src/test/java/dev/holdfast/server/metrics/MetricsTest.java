package dev.holdfast.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ReplicaEvent;
import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.runtime.port.RuntimeMetrics;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
  private final Metrics metrics = new Metrics();

  @Test
  void aGateWaitOnABoundFallsInThatBucket() {
    metrics.gateWait(3_000_000);
    metrics.gateWait(10_000_000);
    metrics.gateWait(10_000_001);
    metrics.gateWait(60_000_000_000L);

    assertThat(lines())
        .contains(
            "holdfast_gate_wait_seconds_bucket{le=\"0.0025\"} 0",
            "holdfast_gate_wait_seconds_bucket{le=\"0.003\"} 1",
            "holdfast_gate_wait_seconds_bucket{le=\"0.01\"} 2",
            "holdfast_gate_wait_seconds_bucket{le=\"+Inf\"} 4",
            "holdfast_gate_wait_seconds_count 4",
            "holdfast_gate_wait_seconds_sum 60.023");
  }

  @Test
  void eachLegOfAForwardedRequestHasItsOwnHistogram() {
    metrics.forwardWait(RuntimeMetrics.Leg.UNSENT, 1_000_000);
    metrics.forwardWait(RuntimeMetrics.Leg.GATHERED, 7_000_000);

    assertThat(lines())
        .contains(
            "holdfast_forward_unsent_seconds_sum 0.001",
            "holdfast_forward_direct_seconds_count 0",
            "holdfast_forward_gathered_seconds_sum 0.007");
  }

  @Test
  void openFilesAreCounted(@TempDir Path folder) throws IOException {
    var files = new ArrayList<OutputStream>();
    double before = openFiles();
    for (int i = 0; i < 200; i++) {
      files.add(Files.newOutputStream(folder.resolve("file-" + i)));
    }
    double after = openFiles();
    for (OutputStream file : files) {
      file.close();
    }

    // Other threads of this JVM may open and close a few.
    assertThat(after - before).isBetween(150.0, 250.0);
  }

  private double openFiles() {
    String name = "process_open_fds ";
    return lines().stream()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void refusalsAreCountedAndAShardsFirstOwnerIsNoTakeover() {
    var shards = new ShardMonitor(metrics);
    shards.onEvent(new ReplicaEvent(ReplicaEvent.Kind.SERVING, 1, 1));
    shards.onEvent(new ReplicaEvent(ReplicaEvent.Kind.SERVING, 2, 2));
    metrics.count(RuntimeMetrics.Count.OVERLOADED_REQUESTS);

    assertThat(lines())
        .contains("holdfast_takeovers_total 1.0", "holdfast_overloaded_requests_total 1.0");
  }

  @Test
  void onlyAShardsOwnerCountsItsMajorityInOnePlace() {
    List<Member> members =
        List.of(
            member("a", "east", "m1"),
            member("b", "east", "m1"),
            member("c", "east", "m2"),
            member("d", "west", "m3"),
            member("e", "north", "m4"));
    var shards = new ShardMonitor(metrics);

    shards.onStatus(
        List.of(
            status(members.subList(0, 3), true),
            status(members.subList(0, 3), false),
            status(members.subList(1, 4), true),
            status(members.subList(2, 5), true)),
        Roster.of(members));

    assertThat(lines())
        .contains(
            "holdfast_shards_with_majority_in_one_zone 2.0",
            "holdfast_shards_with_majority_on_one_machine 1.0");
  }

  private static Member member(String name, String zone, String machine) {
    return new Member(new ReplicaId(new NodeId(name), 1), zone, machine, 1, Member.State.ACTIVE);
  }

  private static ShardStatus status(List<Member> voters, boolean serving) {
    var record = ShardMetadata.initial(0, voters.stream().map(Member::replica).toList());
    return new ShardStatus(record, Trust.TRUSTED, LogPoint.ORIGIN, 0, serving, List.of(), !serving);
  }

  private List<String> lines() {
    return new String(metrics.scrape(), UTF_8).lines().toList();
  }
}
