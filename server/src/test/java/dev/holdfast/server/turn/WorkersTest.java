package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkersTest {
  private final Workers workers = new Workers(2, getClass().getClassLoader());
  private final CompletableFuture<Void> testIsOver = new CompletableFuture<>();

  @AfterEach
  void end() {
    testIsOver.complete(null);
    workers.close();
  }

  @Test
  void noTaskIsLeftBehindByAWorkerThatIsJustFallingAsleep() {
    var done = new Semaphore(0);
    for (int round = 0; round < 30_000; round++) {
      int burst = 1 + round % 4;
      for (int i = 0; i < burst; i++) {
        workers.execute(done::release);
      }
      done.acquireUninterruptibly(burst);
    }

    assertThat(workers.threads()).isLessThanOrEqualTo(2);
  }

  @Test
  void aCrowdOfBlockedTasksIsOutgrownInAFewInspections() throws Exception {
    var blocked = new AtomicInteger();
    for (int i = 0; i < 200; i++) {
      workers.execute(() -> {
        blocked.incrementAndGet();
        testIsOver.join();
      });
    }
    var innocent = new CountDownLatch(1);
    workers.execute(innocent::countDown);

    for (int allowed = 2; allowed < 200; allowed = 2 + 2 * allowed) {
      int expected = allowed;
      await().until(() -> blocked.get() >= expected);
      assertThat(innocent.getCount()).isOne();
      workers.inspect();
      workers.inspect();
    }

    innocent.await();
  }

  @Test
  void endlessLoopsHoldUpNoOtherTaskAndTheirThreadsAreNotUsedAgain() throws Exception {
    var looping = new CountDownLatch(2);
    for (int i = 0; i < 2; i++) {
      workers.execute(() -> {
        looping.countDown();
        while (!testIsOver.isDone()) {
          Thread.onSpinWait();
        }
      });
    }
    looping.await();
    for (int i = 0; i < 200; i++) {
      workers.inspect();
    }

    CompletableFuture.runAsync(() -> {}, workers).get();

    assertThat(workers.stuck()).isEqualTo(2);
    testIsOver.complete(null);
    await().until(() -> workers.threads() == 1);
  }

  @Test
  void oneTasksInterruptDoesNotReachTheNext() throws Exception {
    for (int i = 0; i < 100; i++) {
      workers.execute(() -> Thread.currentThread().interrupt());
      assertThat(CompletableFuture.supplyAsync(Thread::interrupted, workers).get()).isFalse();
    }
  }
}
