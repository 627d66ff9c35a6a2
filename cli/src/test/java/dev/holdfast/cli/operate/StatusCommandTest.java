package dev.holdfast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.release.Rollout;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Concentration;
import dev.holdfast.server.admin.Parked;
import dev.holdfast.server.admin.TroubledCalls;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ResourceLock(Resources.SYSTEM_OUT)
class StatusCommandTest {
  @ParameterizedTest
  @CsvSource({"true,false,0", "true,true,5", "false,false,3", "false,true,3"})
  void noRollingRestartIsToldToGoOnWithoutTheCoordinator(
      boolean coordinatorUp, boolean heldUp, int exit) throws Exception {
    assertThat(status(coordinatorUp, heldUp)).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "273,true"})
  void aCallIsReportedOnceItKeepsFailing(int attempts, boolean isReported) throws Exception {
    var call =
        new TroubledCalls.Call("order/7", "c", "bank", "/", "k", 1, attempts, "status 400", "");
    var printed = new ByteArrayOutputStream();
    PrintStream stdout = System.out;
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      assertThat(status(true, false, call)).isZero();
    } finally {
      System.setOut(stdout);
    }

    assertThat(
            printed
                .toString(UTF_8)
                .contains("from order/7 to bank has had " + attempts + " attempts: status 400"))
        .isEqualTo(isReported);
  }

  @Test
  void aMachineWithAMajorityIsNamedAndDoesNotChangeTheExit() throws Exception {
    var laptop = new Concentration("machine", "laptop", List.of(0, 1));
    var health = new ClusterHealth(List.of(), true, 2, 0, 0, List.of(), List.of(), List.of(laptop));

    assertThat(status(health, false)).isZero();
    assertThat(StatusText.of(health, new Rollout(6, List.of(), List.of(), List.of())))
        .contains("its loss would shut them", "machine laptop: 2 shards: 0 1");
  }

  @Test
  void theAnswerOfAReleaseThatKnowsNoMachinesIsRead() throws Exception {
    String answer =
        """
        {"nodes": [{"name": "n1", "up": true, "takesClients": true, "zone": "z", "state": "active",
                    "replicas": 1, "owned": 1, "leftOut": 0}],
         "coordinatorUp": true, "shards": 1, "underReplicatedShards": 0, "unservedShards": 0,
         "troubles": [], "shardsWithAcceptedLoss": []}
        """;

    assertThat(status(Json.read(answer.getBytes(UTF_8), ClusterHealth.class), false)).isZero();
  }

  private static int status(boolean coordinatorUp, boolean heldUp, TroubledCalls.Call... calls)
      throws Exception {
    return status(FakeAdminPort.health(coordinatorUp, "active", 1, 0), heldUp, calls);
  }

  private static int status(ClusterHealth health, boolean heldUp, TroubledCalls.Call... calls)
      throws Exception {
    List<String> outOfMemory = heldUp ? List.of("n1") : List.of();
    var parked = new Parked(List.of(), 0, List.of(), 0, outOfMemory, List.of());
    var answers =
        Map.of(
            "/parked",
            parked,
            "/cluster",
            health,
            "/calls",
            new TroubledCalls(List.of(calls), 0, List.of()),
            "/releases",
            new Rollout(6, List.of(), List.of(), List.of()));
    try (var port = new FakeAdminPort(path -> Optional.of(answers.get(path)))) {
      var command = new StatusCommand();
      command.admin = port.admin();
      command.report = new Report();

      return command.call();
    }
  }
}
