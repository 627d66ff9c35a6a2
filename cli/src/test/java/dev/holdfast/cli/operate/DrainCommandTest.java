package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

@ResourceLock(Resources.SYSTEM_OUT)
class DrainCommandTest {
  private final AtomicInteger censuses = new AtomicInteger();

  @Test
  void aNodeIsNotEmptyWhileItKeepsACopyThatARebuildLeftOut() throws Exception {
    try (var port = new FakeAdminPort(this::answer)) {
      var command = new DrainCommand();
      command.name = "n1";
      command.admin = port.admin();
      command.report = new Report();

      assertThat(command.call()).isZero();
    }
    assertThat(censuses).hasValue(2);
  }

  private Optional<?> answer(String path) {
    if (!path.equals("/cluster")) {
      return Optional.of("done");
    }
    int leftOut = censuses.incrementAndGet() == 1 ? 1 : 0;
    return Optional.of(FakeAdminPort.health(true, "draining", 0, leftOut));
  }
}
