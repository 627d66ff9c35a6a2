package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HelperThreadTest {
  @Test
  void onlySoManyThreadsAreLostAndTasksRunAgainOnceTheyEnd() {
    Thread waiter = Thread.currentThread();
    var started = new AtomicInteger();
    var release = new CompletableFuture<Boolean>();
    for (int i = 0; i < 100; i++) {
      var _ =
          HelperThread.run(
              "stuck",
              () -> {
                started.incrementAndGet();
                waiter.interrupt(); // It gives up at once, and not after two seconds.
                release.join();
              });
      var _ = Thread.interrupted();
    }
    assertThat(HelperThread.isBlockedBy("stuck")).isTrue();
    assertThat(HelperThread.isBlockedBy("quick")).isFalse();
    release.complete(true);

    var ran = new AtomicBoolean();
    await()
        .pollInSameThread()
        .until(() -> {
          var _ = HelperThread.run("quick", () -> ran.set(true));
          return ran.get();
        });
    assertThat(started).hasValue(64);
    assertThat(HelperThread.isBlockedBy("stuck")).isFalse();
  }
}
