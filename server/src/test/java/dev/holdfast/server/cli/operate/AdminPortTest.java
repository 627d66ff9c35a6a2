package dev.holdfast.server.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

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
