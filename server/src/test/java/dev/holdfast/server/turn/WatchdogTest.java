package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.log.Halt;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.sandbox.CancellationPoints;
import dev.holdfast.sandbox.CheckedThread;
import dev.holdfast.sandbox.TurnThread;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of turns that are stuck, given up or greedy. They call their own checkpoints. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchdogTest {
  private static final CompletableFuture<TurnThread> INITIALIZER = new CompletableFuture<>();
  private static final CountDownLatch MAY_INITIALIZE = new CountDownLatch(1);

  private final Workers workers =
      new Workers(32, 64, getClass().getClassLoader(), () -> true, () -> 0);
  private final CompletableFuture<Void> testIsOver = new CompletableFuture<>();

  @AfterEach
  void end() {
    testIsOver.complete(null);
    workers.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTurnThatIsGivenUpIsStoppedWhetherItSpinsOrWaits(boolean waits) {
    Turns turns = start(() -> loop(waits));
    inspect(2);
    turns.givenUpBytes = 1;
    inspect(1);

    assertThat(turns.thrown.join().orElseThrow()).hasMessageContaining("given up");
    assertThat(start(() -> passCheckpoints(10_000)).thrown.join()).as("the next turn").isEmpty();
  }

  @Test
  void theThreadOfAStoppedTurnTakesItsThreadLocalsWithIt() {
    var thread = new CompletableFuture<TurnThread>();
    Turns turns =
        start(() -> {
          thread.complete((TurnThread) Thread.currentThread());
          loop(false);
        });
    thread.join().stopTask();

    assertThat(turns.thrown.join()).isPresent();
    await().atMost(Duration.ofSeconds(50)).until(() -> !thread.join().isAlive());
  }

  @Test
  void aFencedTurnIsStoppedInTheEnd() {
    Turns turns = start(() -> loop(true));
    turns.fenced = true;
    inspect(1001);

    assertThat(turns.thrown.join().orElseThrow()).hasMessageContaining("given up");
  }

  @Test
  void aTurnThatIsStoppedWhileItInitializesAClassLeavesThatClassUsable() throws Exception {
    Turns turns =
        start(() -> {
          SlowToInitialize.use();
          loop(false);
        });
    TurnThread thread = INITIALIZER.join();
    thread.stopTask();
    MAY_INITIALIZE.countDown();

    assertThat(turns.thrown.join().orElseThrow()).hasMessageContaining("given up");
    SlowToInitialize.use();
  }

  @Test
  void aTurnThatCountsIsNeverStoppedHoweverLongItTakes() throws InterruptedException {
    Turns turns = start(() -> loop(false));
    inspect(100_000);
    Thread.sleep(100);
    testIsOver.complete(null);

    assertThat(turns.thrown.join()).isEmpty();
  }

  @Test
  void aNodeStopsOnceTurnsThatNothingCanStopHoldMuchOfItsHeap() {
    start(testIsOver::join).givenUpBytes = CheckedThread.HEAP_BYTES / 8;
    assertThat(haltsWithin(5000)).isFalse();

    start(testIsOver::join).givenUpBytes = 1;
    assertThat(haltsWithin(900)).isFalse();
    assertThat(haltsWithin(200)).isTrue();
  }

  @Test
  void aNodeStopsOnceEnoughSuchTurnsSpinToShutARoute() {
    for (int i = 0; i < 16; i++) {
      Turns turns =
          start(() -> {
            while (!testIsOver.isDone()) {
              Thread.onSpinWait();
            }
          });
      turns.givenUpBytes = 1;
    }

    await().atMost(Duration.ofMinutes(1)).until(() -> haltsWithin(500));
  }

  @Test
  void aTurnIsReportedOnceBeforeItAllocatesMuchAndOrdinaryOnesNever() {
    Runnable greedy = () -> CancellationPoints.beforeAllocating(TurnThread.GREEDY_BYTES + 1);
    Turns twice =
        start(() -> {
          greedy.run();
          greedy.run();
        });
    assertThat(twice.thrown.join()).isEmpty();
    assertThat(twice.reports).hasValue(1);

    for (int i = 0; i < 100; i++) {
      Turns ordinary =
          start(() -> {
            CancellationPoints.beforeAllocating(TurnThread.GREEDY_BYTES / 2);
            passCheckpoints(10_000);
          });
      assertThat(ordinary.thrown.join()).isEmpty();
      assertThat(ordinary.reports).hasValue(0);
    }
  }

  private void loop(boolean waits) {
    while (!testIsOver.isDone()) {
      if (waits) {
        LockSupport.parkNanos(Duration.ofSeconds(30).toNanos());
      }
      CancellationPoints.pass();
    }
  }

  private static void passCheckpoints(int count) {
    for (int i = 0; i < count; i++) {
      CancellationPoints.pass();
    }
  }

  private void inspect(int times) {
    for (int i = 0; i < times; i++) {
      workers.inspect();
    }
  }

  private boolean haltsWithin(int inspections) {
    var halted = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, thrown) -> halted.completeExceptionally(thrown))
        .start(() -> {
          Halt.confine(_ -> halted.complete(true));
          inspect(inspections);
          halted.complete(false);
        });
    return halted.join();
  }

  private Turns start(Runnable handler) {
    var turns = new Turns(handler);
    workers.execute(turns);
    workers.flush();
    turns.began.join();
    return turns;
  }

  private static final class SlowToInitialize {
    static {
      INITIALIZER.complete((TurnThread) Thread.currentThread());
      try {
        MAY_INITIALIZE.await();
        Thread.sleep(1);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    static void use() {}
  }

  private static final class Turns implements TurnTask {
    final CompletableFuture<Void> began = new CompletableFuture<>();
    final CompletableFuture<Optional<Throwable>> thrown = new CompletableFuture<>();
    final AtomicInteger reports = new AtomicInteger();
    volatile boolean fenced;
    volatile long givenUpBytes;
    private final Runnable handler;

    Turns(Runnable handler) {
      this.handler = handler;
    }

    @Override
    public void run() {
      began.complete(null);
      thrown.complete(Optional.ofNullable(catchThrowable(handler::run)));
    }

    @Override
    public boolean isFenced() {
      return fenced;
    }

    @Override
    public long givenUpBytes() {
      return givenUpBytes;
    }

    @Override
    public void onGreedy(Runnable proceed) {
      reports.incrementAndGet();
      proceed.run();
    }
  }
}
