package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.log.Halt;
import dev.holdfast.sandbox.HelperThread.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HelperThreadTest {
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicBoolean halted = new AtomicBoolean();

  @Test
  void onlySoManyThreadsAreLostAndThenTheNodeStops() throws InterruptedException {
    var release = new CompletableFuture<Boolean>();

    onAThrowAwayNode(() -> {
      for (int i = 0; i < 100; i++) {
        giveUp(release);
      }
    });
    release.complete(true);

    await().untilAtomic(started, count -> assertThat(count).isEqualTo(64));
    assertThat(halted).isTrue();
  }

  @Test
  void lateTasksThatHaveEndedDoNotCount() throws InterruptedException {
    onAThrowAwayNode(() -> {
      for (int i = 0; i < 100; i++) {
        var release = new CompletableFuture<Boolean>();
        Thread helper = giveUp(release).join();
        release.complete(true);
        await()
            .pollInSameThread()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> !helper.isAlive());
      }
    });

    assertThat(started).hasValue(100);
    assertThat(halted).isFalse();
  }

  @Test
  void theWaitForACollectionIsNotHeldAgainstATask() {
    Outcome outcome =
        HelperThread.run(() -> awaitCollectionOf(HelperThread.PATIENCE.multipliedBy(2)));

    assertThat(outcome).isEqualTo(Outcome.ENDED);
  }

  @Test
  void butATaskThatCausesOneAfterAnotherIsGivenUp() {
    Outcome outcome =
        HelperThread.run(() -> {
          for (int i = 0; i < 60 && !HelperThread.isStopped(); i++) {
            awaitCollectionOf(Duration.ofMillis(500));
          }
        });

    assertThat(outcome).isEqualTo(Outcome.LATE);
  }

  private static void awaitCollectionOf(Duration time) {
    var collection = new CompletableFuture<Boolean>();
    ((StoppableThread) Thread.currentThread())
        .awaitCollection(
            collection.completeOnTimeout(true, time.toMillis(), TimeUnit.MILLISECONDS)::join);
  }

  private void onAThrowAwayNode(Runnable work) throws InterruptedException {
    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, _) -> {})
        .start(() -> {
          Halt.confine(_ -> halted.set(true));
          work.run();
        })
        .join();
  }

  /** Runs a task that waits for {@code release}, and returns its thread. */
  private CompletableFuture<Thread> giveUp(CompletableFuture<Boolean> release) {
    Thread waiter = Thread.currentThread();
    var helper = new CompletableFuture<Thread>();
    var _ =
        HelperThread.run(() -> {
          started.incrementAndGet();
          helper.complete(Thread.currentThread());
          waiter.interrupt(); // It gives up at once, and not after two seconds.
          release.join();
        });
    var _ = Thread.interrupted();
    return helper;
  }
}
