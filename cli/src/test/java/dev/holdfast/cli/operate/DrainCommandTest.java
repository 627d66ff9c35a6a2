package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.admin.ClusterHealth;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

@ResourceLock(Resources.SYSTEM_OUT)
class DrainCommandTest {
  private static final ClusterHealth EMPTY = FakeAdminPort.health(true, "draining", 0, 0);

  private final AtomicInteger censuses = new AtomicInteger();

  @Test
  void aNodeIsNotEmptyWhileItKeepsACopyThatARebuildLeftOut() throws Exception {
    assertThatItWaitsOut(FakeAdminPort.health(true, "draining", 0, 1));
  }

  @Test
  void norCanItBeSwitchedOffWhileAShardIsShort() throws Exception {
    assertThatItWaitsOut(
        new ClusterHealth(EMPTY.nodes(), true, 1, 1, 0, List.of(), List.of(), List.of()));
  }

  private void assertThatItWaitsOut(ClusterHealth first) throws Exception {
    try (var port = new FakeAdminPort(path -> answer(path, first))) {
      var command = new DrainCommand();
      command.name = "n1";
      command.admin = port.admin();
      command.report = new Report();

      assertThat(command.call()).isZero();
    }
    assertThat(censuses).hasValue(2);
  }

  private Optional<?> answer(String path, ClusterHealth first) {
    if (!path.equals("/cluster")) {
      return Optional.of("done");
    }
    return Optional.of(censuses.incrementAndGet() == 1 ? first : EMPTY);
  }
}
