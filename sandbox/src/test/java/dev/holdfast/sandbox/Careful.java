package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Code that changes a set of revoked tokens in place, under each kind of lock or none. */
public final class Careful implements Consumer<String> {
  private static final Set<Integer> KNOWN = new HashSet<>();

  private Set<Integer> revoked = new HashSet<>();
  private final Lock lock = new ReentrantLock();
  private final AtomicBoolean busy = new AtomicBoolean();
  private final LongAdder running = new LongAdder();
  private final Semaphore steps = new Semaphore(0);
  private final LongAdder stepsReached = new LongAdder();
  private volatile boolean refilling;
  private int greed;

  @Override
  public void accept(String work) {
    switch (work) {
      case "method" -> refillInAMethod();
      case "block" -> refillInABlock();
      case "lock" -> refillUnderALock();
      case "cleared" -> refillAfterClearing();
      case "replaced" -> refillANewSet();
      case "made" -> refillASetFromAFactory();
      case "local" -> refillASetByWayOfALocal();
      case "static" -> refillAStaticField();
      case "check" -> assertThat(revoked.size()).isEqualTo(10_000);
      case "wrapper" -> refillUnderAWrapper();
      case "semaphore" -> refillUnderASemaphore();
      case "collection" ->
          Collections.synchronizedList(new ArrayList<>(List.of(1))).forEach(_ -> refill());
      case "flag" -> refillUnderAFlag();
      case "permit" -> refillUnderAPermit();
      case "compute" -> new ConcurrentHashMap<>().compute(1, (_, _) -> refilled());
      case "copyOnWrite" -> new CopyOnWriteArrayList<>(List.of(1)).removeIf(_ -> refilled());
      case "future" -> CompletableFuture.completedFuture(1).thenApply(_ -> refilled()).join();
      case "flatMap" -> Stream.of(1).flatMap(_ -> Stream.of(refilled())).forEach(_ -> {});
      case "caughtBelow" -> tryTo("unlocked");
      case "hugeUnderACatch" -> tryTo("huge");
      case "hugeUnderAFinally" -> countWhileRunning("huge");
      case "checkNoneIsRunning" -> assertThat(running.sum()).isZero();
      case "large" -> CancellationPoints.beforeAllocating(Runtime.getRuntime().maxMemory() / 7);
      case "largeUnderACatch" -> tryTo("large");
      case "becomeGreedy" -> greed++;
      case "checkUnderALock" -> checkUnderALock();
      case "overflowInAMethod" -> unwindSlowly(this::overflowInAMethod);
      case "overflowInABlock" -> overflowInABlock();
      case "overflowUnderALock" -> overflowUnderALock();
      case "overflowUnderTheJdksLock" ->
          unwindSlowly(() -> Collections.synchronizedList(List.of(1)).forEach(this::overflowLate));
      case "overflowWithinTheJdk" -> overflowWithinTheJdk();
      case "throwing" -> throw new IllegalArgumentException("malformed");
      case "throwingHalfway" -> {
        revoked.clear();
        accept("throwing");
      }
      case "goOn" -> steps.release();
      case "checkAtFirstStep" -> assertThat(stepsReached.sum()).isOne();
      case "checkAtSecondStep" -> assertThat(stepsReached.sum()).isEqualTo(2);
      case "waiting" -> refillAfterWaiting();
      case "checkIdle" -> assertThat(busy.get() || refilling).isFalse();
      case "checkStatic" -> assertThat(KNOWN.size()).isEqualTo(10_000);
      case "field" -> refillUnderAField();
      case "hidden" -> countWhileRunning("unlocked");
      case "caught" -> refillAndCatch();
      case "wrapped" -> refillThroughReflection();
      case "checkUnlessBusy" -> assertThat(busy.get() || revoked.size() == 10_000).isTrue();
      case "huge" -> CancellationPoints.beforeAllocating(Long.MAX_VALUE / 2);
      case "hugeUnderALock" -> askForAHugeArrayUnderALock();
      case "reading" -> refillFromAStream();
      case "sizes" -> {
        assertThat(ByteBuffer.allocate(3).limit()).isEqualTo(3);
        assertThat(new StringBuilder(work.isEmpty() ? 1 : 5).capacity()).isEqualTo(5);
        assertThat(Arrays.copyOf(new long[] {7}, 2)).containsExactly(7, 0);
        assertThat("ab".repeat(2) + "".repeat(Integer.MAX_VALUE)).isEqualTo("abab");
      }
      case "reflection" -> assertThat(callsItsOwnPrivateMethod()).isEqualTo("exit 3");
      case "grid" -> {
        int[][][] grid = new int[2][3][];
        assertThat(List.of(grid.length, grid[1].length)).containsExactly(2, 3);
      }
      case "stream" -> assertThat(readAll(new Unpadded())).containsExactly(7);
      case String it when it.startsWith("try:") -> tryTo(it.substring("try:".length()));
      default -> refill();
    }
  }

  /** Readers that wait for the count to be zero would make a lock of it. */
  private void countWhileRunning(String work) {
    running.increment();
    try {
      accept(work);
    } finally {
      running.decrement();
    }
  }

  private synchronized void refillAfterWaiting() {
    empty(revoked);
    try {
      new Semaphore(0).acquire();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    fill();
  }

  private void unwindSlowly(Runnable work) {
    // Through the JDK, so that no handler of this method's sees what is thrown.
    var task = new FutureTask<>(work, null);
    task.run();
    awaitStep();
  }

  private synchronized void overflowInAMethod() {
    overflowLate(0);
  }

  private void overflowInABlock() {
    try {
      synchronized (this) {
        awaitStep();
        revoked.clear();
        var _ = endlessList().hashCode();
      }
    } finally {
      awaitStep();
    }
  }

  private void overflowUnderALock() {
    lock.lock();
    try {
      awaitStep();
      revoked.clear();
      var _ = endlessList().hashCode();
    } finally {
      lock.unlock();
      awaitStep();
    }
  }

  /** Closing the inner stream holds the overflow up before it has reached a frame of this class. */
  private void overflowWithinTheJdk() {
    awaitStep();
    Stream.of(1)
        .flatMap(token -> Stream.of(List.of(token, endlessList())).onClose(this::awaitStep))
        .forEach(Collections.synchronizedSet(revoked)::removeAll);
  }

  private void overflowLate(int depth) {
    if (depth <= 1) {
      awaitStep();
      revoked.clear();
    }
    if (revoked.isEmpty()) {
      overflowLate(depth + 2);
    }
  }

  private static List<Object> endlessList() {
    var list = new ArrayList<Object>();
    list.add(List.of(list));
    return list;
  }

  private void awaitStep() {
    stepsReached.increment();
    steps.acquireUninterruptibly();
  }

  private synchronized void checkUnderALock() {
    accept("check");
  }

  private void refillUnderAField() {
    assertThat(refilling).isFalse();
    refilling = true;
    try {
      refill();
    } finally {
      refilling = !refilling;
    }
  }

  private synchronized void refillInAMethod() {
    refill();
  }

  private void refillInABlock() {
    synchronized (this) {
      refill();
    }
  }

  private void refillUnderALock() {
    lock.lock();
    try {
      refill();
    } finally {
      lock.unlock();
    }
  }

  private void refillUnderAWrapper() {
    try (var _ = withLock()) {
      refill();
    }
  }

  private Held withLock() {
    lock.lock();
    return lock::unlock;
  }

  private void refillUnderASemaphore() {
    var semaphore = new Semaphore(1);
    semaphore.acquireUninterruptibly();
    try {
      refill();
    } finally {
      semaphore.release();
    }
  }

  private void refillUnderAFlag() {
    busy.set(true);
    try {
      refill();
    } finally {
      busy.set(false);
    }
  }

  private void refillUnderAPermit() {
    busy.set(true);
    try (Held _ = () -> busy.set(false)) {
      refill();
    }
  }

  /** Its caller may count on its returning, and give something back then. */
  private void tryTo(String work) {
    try {
      accept(work);
    } catch (Throwable failure) {
      report(failure);
    }
  }

  private static void report(Throwable failure) {
    throw new IllegalStateException("caught", failure);
  }

  private void refillAndCatch() {
    busy.set(true);
    try {
      refill();
    } catch (Throwable ignored) {
      Thread.onSpinWait();
    }
    busy.set(false);
  }

  private void refillThroughReflection() {
    busy.set(true);
    try {
      Careful.class.getDeclaredMethod("refill").invoke(this);
    } catch (ReflectiveOperationException ignored) {
      Thread.onSpinWait();
    }
    busy.set(false);
  }

  private synchronized void askForAHugeArrayUnderALock() {
    accept("huge");
  }

  private void refillFromAStream() {
    try (InputStream _ = InputStream.nullInputStream()) {
      refill();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean refilled() {
    refill();
    return true;
  }

  /** Reflection judges access by its caller, which must stay this class. */
  private static String callsItsOwnPrivateMethod() {
    try {
      var type = MethodType.methodType(String.class, int.class);
      var handle = MethodHandles.lookup().findStatic(Careful.class, "exit", type);
      Object reflected = Careful.class.getDeclaredMethod("exit", int.class).invoke(null, 3);
      assertThat(reflected).isEqualTo(exit(3));
      return (String) handle.invokeExact(3);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static String exit(int status) {
    return "exit " + status;
  }

  private void refillAfterClearing() {
    revoked.clear();
    fill();
  }

  private void refillAStaticField() {
    KNOWN.clear();
    askForRoom();
    for (int token = 0; token < 10_000; token++) {
      KNOWN.add(token);
    }
  }

  private void refillANewSet() {
    revoked = new HashSet<>();
    fill();
  }

  private void refillASetFromAFactory() {
    revoked = ConcurrentHashMap.newKeySet();
    fill();
  }

  private void refillASetByWayOfALocal() {
    Set<Integer> fresh = ConcurrentHashMap.newKeySet();
    revoked = fresh;
    fill();
  }

  /** Nothing in this method shows that the set is shared. */
  private void refill() {
    empty(revoked);
    fill();
  }

  private static void empty(Set<Integer> set) {
    set.clear();
  }

  private void askForRoom() {
    if (greed > 0) {
      accept("huge");
    }
  }

  private void fill() {
    askForRoom();
    for (int token = 0; token < 10_000; token++) {
      revoked.add(token);
    }
  }

  private static byte[] readAll(InputStream in) {
    try {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private static final class Unpadded extends ByteArrayInputStream {
    Unpadded() {
      super(new byte[] {7, 0, 0});
    }

    @Override
    public synchronized byte[] readAllBytes() {
      return Arrays.copyOf(super.readAllBytes(), 1);
    }
  }
}
