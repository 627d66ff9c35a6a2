package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.release.Rollout;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Parked;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    ClusterHealth health = FakeAdminPort.health(coordinatorUp, "active", 1, 0);
    List<String> outOfMemory = heldUp ? List.of("n1") : List.of();
    var parked = new Parked(List.of(), 0, List.of(), 0, outOfMemory, List.of());
    var answers =
        Map.of(
            "/parked",
            parked,
            "/cluster",
            health,
            "/releases",
            new Rollout(6, List.of(), List.of()));
    try (var port = new FakeAdminPort(path -> Optional.of(answers.get(path)))) {
      var command = new StatusCommand();
      command.admin = port.admin();
      command.report = new Report();

      assertThat(command.call()).isEqualTo(exit);
    }
  }
}
