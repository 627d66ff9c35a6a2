package dev.holdfast.server.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AdminPortTest {
  private volatile Roll roll;

  @Test
  void theOtherNodesStandInForTheOneThatWasNamed() throws Exception {
    var failing = new AtomicBoolean();
    try (var named = new FakeAdminPort(path -> failing.get() ? Optional.empty() : answer(path));
        var other = new FakeAdminPort(this::answer)) {
      var node = new Roll.Entry("n1", other.address().getHostString(), other.address().getPort());
      roll = new Roll("ours", 1, List.of(node));
      AdminPort admin = named.admin();
      admin.nodesUp();

      failing.set(true);

      assertThat(admin.nodesUp()).isEqualTo(roll);
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void alsoIfItIsCutOffFromThemAndTakesThemForDown() throws Exception {
    var down = new ClusterHealth.Node("n1", false, false, "default", "active", 1, 0, 0);
    Optional<?> cutOff =
        Optional.of(new ClusterHealth(List.of(down), false, 1, 1, 1, List.of(), List.of()));
    try (var named = new FakeAdminPort(path -> path.equals("/nodes") ? answer(path) : cutOff);
        var other = new FakeAdminPort(this::answer)) {
      var node = new Roll.Entry("n1", other.address().getHostString(), other.address().getPort());
      roll = new Roll("ours", 1, List.of(node));

      assertThat(named.admin().nodesUp().nodes()).as("the bug still shows").isEmpty();
    }
    abort("known bug: journal/bugs/backup-and-restore-died-with-their-admin-node.md");
  }

  @Test
  void anAnswerOfAnotherBuildIsNotBlamedOnAFlag() throws Exception {
    try (var port = new FakeAdminPort(_ -> Optional.of(Map.of("shards", 1)))) {
      assertThatIOException().isThrownBy(port.admin()::health).withMessageContaining("build");
    }
  }

  private Optional<?> answer(String path) {
    return Optional.of(path.equals("/nodes") ? roll : FakeAdminPort.health(true, "active", 1, 0));
  }
}
