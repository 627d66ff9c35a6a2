package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.holdfast.runtime.port.TurnTask;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkersTest {
  private final Semaphore ends = new Semaphore(0);
  private volatile Thread ranOn = Thread.currentThread();
  private volatile boolean blocks;
  private volatile long lingerNanos;
  private volatile boolean onLoop = true;
  private final Workers workers =
      new Workers(2, 64, getClass().getClassLoader(), () -> onLoop, () -> lingerNanos);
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
        start(done::release);
      }
      done.acquireUninterruptibly(burst);
    }

    assertThat(workers.threads()).isLessThanOrEqualTo(2);
  }

  @Test
  void aCrowdOfBlockedTasksIsOutgrownInAFewInspections() throws Exception {
    var blocked = new AtomicInteger();
    for (int i = 0; i < 200; i++) {
      start(() -> {
        blocked.incrementAndGet();
        testIsOver.join();
      });
    }
    var innocent = new CountDownLatch(1);
    start(innocent::countDown);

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
  void tasksThatBlockTooBrieflyToBeStuckLeaveTheirCoresToOthers() {
    var blocked = new CopyOnWriteArrayList<Thread>();
    try (var few =
        new Workers(2, 2, getClass().getClassLoader(), () -> onLoop, () -> lingerNanos)) {
      for (int i = 0; i < 2; i++) {
        few.execute(() -> {
          blocked.add(Thread.currentThread());
          testIsOver.join();
        });
      }
      few.execute(ends::release);
      few.flush();
      await()
          .until(() ->
              testIsOver.getNumberOfDependents() == 2
                  && blocked.stream().allMatch(it -> it.getState() == Thread.State.WAITING));

      few.inspect();

      assertThat(few.stuck()).isZero();
      await().until(ends::tryAcquire);
    }
  }

  @Test
  void slowTasksGetNoMoreThreadsThanTheHeapHasRoomFor() {
    var computing = new AtomicInteger();
    try (var few =
        new Workers(2, 4, getClass().getClassLoader(), () -> onLoop, () -> lingerNanos)) {
      for (int i = 0; i < 20; i++) {
        few.execute(() -> {
          computing.incrementAndGet();
          while (!testIsOver.isDone()) {
            // Not a yield, which is native: on a busy core it would pass for a wait in the kernel.
            Thread.onSpinWait();
          }
        });
      }
      few.flush();

      for (int inspections = 0; inspections < 10; inspections++) {
        int expected = inspections < 2 ? 2 : 4;
        await().until(() -> computing.get() >= expected);
        few.inspect();
      }

      assertThat(few.threads()).isEqualTo(4);
    }
  }

  @Test
  void tasksThatWaitForSocketsAreOutgrownLongBeforeTheyAreRunaways() throws Exception {
    var waiting = new AtomicInteger();
    try (var few =
        new Workers(2, 2, getClass().getClassLoader(), () -> onLoop, () -> lingerNanos)) {
      var sockets = new ArrayList<DatagramSocket>();
      for (int i = 0; i < 20; i++) {
        var silent = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        sockets.add(silent);
        few.execute(() -> {
          waiting.incrementAndGet();
          var _ = catchThrowable(() -> silent.receive(new DatagramPacket(new byte[1], 1)));
        });
      }
      few.flush();

      for (int inspections = 0; inspections < 99 && waiting.get() < 20; inspections++) {
        Thread.sleep(50);
        few.inspect();
      }

      assertThat(waiting).hasValue(20);
      sockets.forEach(DatagramSocket::close);
    }
  }

  @Test
  void endlessLoopsHoldUpNoOtherTaskAndTheirThreadsAreNotUsedAgain() throws Exception {
    var looping = new CountDownLatch(2);
    for (int i = 0; i < 2; i++) {
      start(() -> {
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

    CompletableFuture.runAsync(() -> {}, this::start).get();

    assertThat(workers.stuck()).isEqualTo(2);
    testIsOver.complete(null);
    await().until(() -> workers.threads() == 1);
  }

  @Test
  void oneTasksInterruptDoesNotReachTheNext() throws Exception {
    for (int i = 0; i < 100; i++) {
      start(() -> Thread.currentThread().interrupt());
      assertThat(CompletableFuture.supplyAsync(Thread::interrupted, this::start).get()).isFalse();
    }
  }

  @Test
  void aTaskFromAnotherThreadThanTheLoopNeedsNoFlush() throws Exception {
    onLoop = false;

    assertThat(CompletableFuture.supplyAsync(() -> "ran", workers).get()).isEqualTo("ran");
  }

  @Test
  void whileTheLoopLingersABurstOfTasksWakesOneWorker() {
    lingerNanos = Duration.ofHours(1).toNanos();
    var done = new Semaphore(0);
    for (int i = 0; i < 100; i++) {
      workers.execute(done::release);
    }
    workers.flush();
    done.acquireUninterruptibly(100);

    assertThat(workers.threads()).isOne();
  }

  @Test
  void whileTheLoopLingersABlockedTaskKeepsBackNoOther() {
    lingerNanos = 200_000;
    var ran = new CountDownLatch(1);
    start(testIsOver::join);
    start(ran::countDown);

    await()
        .until(() -> {
          workers.flush();
          return ran.getCount() == 0;
        });
  }

  @Test
  void aTaskThatCanWaitWakesNobodyAndRunsAfterTheNextThatCannot() {
    lingerNanos = TimeUnit.HOURS.toNanos(1);
    var order = new LinkedBlockingQueue<String>();
    start(new Patient(() -> order.add("patient"), () -> true));
    assertThat(workers.threads()).isZero();

    start(() -> order.add("awaited"));

    await().until(() -> order.size() == 2);
    assertThat(order).containsExactly("awaited", "patient");
  }

  @Test
  void aQueuedTaskStartsOnceSomebodyWaitsForIt() {
    lingerNanos = TimeUnit.HOURS.toNanos(1);
    var canWait = new AtomicBoolean(true);
    start(new Patient(ends::release, canWait::get));

    canWait.set(false);
    workers.flush();

    ends.acquireUninterruptibly();
    assertThat(workers.threads()).isOne();
  }

  @Test
  void aTaskThatCanWaitStartsByItselfInTheEnd() {
    lingerNanos = 1_000_000;
    start(new Patient(ends::release, () -> true));

    await()
        .until(() -> {
          workers.inspect();
          return ends.tryAcquire();
        });
    assertThat(workers.threads()).isOne();
  }

  @Test
  void aHotTaskKeepsOneThreadToItselfUntilItCools() {
    Runnable hotTask = heatUp();
    Thread home = ranOn;

    for (int i = 0; i < 20; i++) {
      runToItsEnd(hotTask);
      assertThat(ranOn).isSameAs(home);
      assertThat(CompletableFuture.supplyAsync(Thread::currentThread, this::start).join())
          .isNotSameAs(home);
    }

    await().until(workers::isIdle);
    runToItsEnd(hotTask);
  }

  @Test
  void aHotTaskThatBlocksIsFoundStuckLikeAnyOther() {
    Runnable hotTask = heatUp();
    blocks = true;
    start(hotTask);

    await()
        .until(() -> {
          workers.inspect();
          return workers.stuck() == 1;
        });
  }

  private Runnable heatUp() {
    Runnable task =
        () -> {
          new CompletableFuture<>().completeOnTimeout(true, 5, TimeUnit.MILLISECONDS).join();
          if (blocks) {
            testIsOver.join();
          }
          ranOn = Thread.currentThread();
          ends.release();
        };
    for (int i = 0; i < 30; i++) {
      runToItsEnd(task);
    }
    return task;
  }

  private record Patient(Runnable work, BooleanSupplier patience) implements TurnTask {
    @Override
    public void run() {
      work.run();
    }

    @Override
    public boolean canWait() {
      return patience.getAsBoolean();
    }

    @Override
    public boolean isFenced() {
      return false;
    }

    @Override
    public long givenUpBytes() {
      return 0;
    }

    @Override
    public void onGreedy(Runnable proceed) {
      proceed.run();
    }
  }

  private void runToItsEnd(Runnable task) {
    start(task);
    ends.acquireUninterruptibly();
  }

  private void start(Runnable task) {
    workers.execute(task);
    workers.flush();
  }
}
