package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.ObjectMapper;

@Timeout(120)
class ApplicationLoaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"spin", "catch", "stream", "regex"})
  void codeThatNeverReturnsIsStoppedOnceItIsGivenUp(String mistake) throws Exception {
    Consumer<String> code = load(Careless.class);
    Thread waiter = Thread.currentThread();
    var thrown = new CompletableFuture<Throwable>();

    var _ =
        HelperThread.run(
            () -> {
              waiter.interrupt(); // It gives up at once, and not after two seconds.
              thrown.complete(catchThrowable(() -> code.accept(mistake)));
            },
            Duration.ZERO);
    var _ = Thread.interrupted();

    assertThat(thrown.get()).hasMessageContaining("taken longer");
  }

  @Test
  void codeThatIsOnlyLateFinishesWhatItBegan() throws Exception {
    Consumer<String> code = load(Careful.class);
    Thread waiter = Thread.currentThread();
    var thrown = new CompletableFuture<@Nullable Throwable>();

    var _ =
        HelperThread.run(() -> {
          waiter.interrupt();
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
          thrown.complete(catchThrowable(() -> code.accept("unlocked")));
        });
    var _ = Thread.interrupted();

    assertThat(thrown.get()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "method",
        "block",
        "lock",
        "wrapper",
        "semaphore",
        "collection",
        "flag",
        "permit",
        "compute",
        "copyOnWrite",
        "future",
        "caught",
        "caughtBelow"
      })
  void codeThatHoldsALockIsNotStoppedHalfWay(String lock) throws Exception {
    assertThat(failureOnceGivenUp(load(Careful.class), "unlocked")).hasMessageContaining("longer");
    assertThat(failureOnceGivenUp(load(Careful.class), lock)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cleared", "replaced", "made", "local"})
  void anAuthenticatorThatRefillsItsFieldIsNotStoppedHalfWay(String way) throws Exception {
    Consumer<String> code = load(Careful.class);

    authenticateOnceGivenUp(code, way);

    code.accept("check");
    assertThat(failureOnceGivenUp(code, way)).as("as a feed").hasMessageContaining("longer");
  }

  @Test
  void codeThatRefillsAStaticFieldIsNotStoppedHalfWay() throws Exception {
    assertThat(failureOnceGivenUp(load(Careful.class), "static")).isNull();
  }

  @Test
  void aHugeArrayIsRefusedUnderACatchOfEverything() throws Exception {
    assertThat(failureOnAHelper(load(Careful.class), "hugeUnderACatch"))
        .hasMessage("caught")
        .hasCauseInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void theFlagsOfAStreamAreNotTakenForALock() throws Exception {
    Consumer<String> code = load(Careful.class);
    code.accept("becomeGreedy");

    assertThat(failureOnAHelper(code, "try:flatMap")).hasCauseInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void aHugeArrayIsRefusedUnderAFinallyWhichRuns() throws Exception {
    Consumer<String> code = load(Careful.class);

    assertThat(failureOnAHelper(code, "hugeUnderAFinally")).isInstanceOf(OutOfMemoryError.class);

    code.accept("checkNoneIsRunning");
  }

  @ParameterizedTest
  @CsvSource({
    "hoard, It is filling the heap.",
    "halves, It asks for",
    "garbage, finished",
    "fits, finished"
  })
  void aCatchOfEverythingGetsAnErrorOnlyWhereTheHeapWouldRunOut(String work, String outcome)
      throws Exception {
    Process process = greedy(work);

    try (var output = process.inputReader()) {
      assertThat(output.readAllAsString()).contains("outcome: " + outcome);
    }
    assertThat(process.waitFor()).isZero();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aCatchOfEverythingGetsAnErrorForABufferThatDoublesWithoutEnd() throws Exception {
    Process process = greedy("append");

    try (var output = process.inputReader()) {
      assertThat(output.readAllAsString()).as("the known bug").doesNotContain("outcome: It");
    }
    assertThat(process.waitFor()).isNotZero();
    Assumptions.abort("known bug: journal/bugs/a-catch-shielded-a-greedy-authenticator.md");
  }

  private static Process greedy(String work) throws IOException {
    return java(
            Greedy.class,
            "-Xmx256m",
            "-XX:+UseZGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dwork=" + work)
        .start();
  }

  @Test
  void aThreadWhoseErrorWasCaughtServesNobodyElse() throws Exception {
    Consumer<String> code = load(Careful.class);
    var stopped = new AtomicBoolean();

    var _ =
        failureOf(
            () -> {
              var _ = catchThrowable(() -> code.accept("hugeUnderACatch"));
              stopped.set(HelperThread.isStopped());
            },
            false);

    assertThat(stopped).isTrue();
  }

  @Test
  void aCatchOfEverythingGetsNoErrorForAnArrayThatFits() throws Exception {
    assertThat(failureOnAHelper(load(Careful.class), "large")).hasMessageContaining("an eighth");
    assertThat(failureOnAHelper(load(Careful.class), "largeUnderACatch")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "method",
        "block",
        "lock",
        "wrapper",
        "semaphore",
        "collection",
        "flag",
        "field",
        "permit",
        "compute",
        "copyOnWrite",
        "caught",
        "wrapped",
        "static"
      })
  void aCatchOfEverythingAroundALockLetsNoErrorLeaveItHalfWay(String lock) throws Exception {
    Consumer<String> code = load(Careful.class);
    code.accept("becomeGreedy");

    assertThat(failureOnAHelper(code, "try:unlocked")).hasCauseInstanceOf(OutOfMemoryError.class);
    assertThat(failureOnAHelper(code, "try:" + lock)).isNull();

    code.accept(lock.equals("static") ? "checkStatic" : "check");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void anErrorReleasesNoLockOverWhatIsHalfChanged() throws Exception {
    Consumer<String> code = load(Careful.class);
    code.accept("becomeGreedy");

    assertThat(failureOnAHelper(code, "hidden"))
        .as("the known bug is gone")
        .isInstanceOf(OutOfMemoryError.class);
    Assumptions.abort("known bug: journal/bugs/a-catch-shielded-a-greedy-authenticator.md");
  }

  @Test
  void codeWithinAFlatMapIsStillStopped() throws Exception {
    assertThat(failureOnceGivenUp(load(Careful.class), "flatMap")).hasMessageContaining("longer");
  }

  @Test
  void aStopRunsNoCodeThatCouldShowOthersWhatIsHalfChanged() throws Exception {
    Consumer<String> code = load(Careful.class);

    assertThat(failureOnceGivenUp(code, "wrapped")).hasMessageContaining("longer");

    code.accept("checkUnlessBusy");
  }

  @Test
  void aHugeArrayIsNotRefusedUnderALock() throws Exception {
    // The checkpoint is called by hand, since the array would really be made.
    assertThat(failureOnAHelper(load(Careful.class), "huge")).hasMessageContaining("an eighth");
    assertThat(failureOnAHelper(load(Careful.class), "hugeUnderALock")).isNull();
  }

  @Test
  void codeThatOnlyReadsAStreamIsStillStopped() throws Exception {
    assertThat(failureOnceGivenUp(load(Careful.class), "reading")).hasMessageContaining("longer");
  }

  @Test
  void aHugeArrayOfArraysIsRefused() throws Exception {
    assertThat(failureOnAHelper(load(Careless.class), "grid")).hasMessageContaining("an eighth");
  }

  @ParameterizedTest
  @ValueSource(strings = {"buffer", "list", "builder", "output", "copy", "repeat"})
  void anArrayThatTheJdkIsAskedToMakeMeetsTheSameCheckpoint(String mistake) throws Exception {
    Consumer<String> code = load(Careless.class);
    var largestBytes = new AtomicLong();
    // No array is an eighth of a large machine's heap, so the thread only listens.
    var thread =
        new CheckedThread(() -> code.accept(mistake), "listener") {
          @Override
          void checkpoint() {}

          @Override
          void beforeAllocating(long bytes) {
            largestBytes.accumulateAndGet(bytes, Math::max);
          }
        };

    thread.start();
    thread.join();

    assertThat(largestBytes).hasValue(8_000);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void codeThatIsStoppedLeavesNothingHalfChanged() throws Exception {
    Consumer<String> code = load(Careful.class);
    code.accept("unlocked");

    authenticateOnceGivenUp(code, "unlocked");

    assertThat(catchThrowable(() -> code.accept("check")))
        .as("the known bug is gone")
        .isInstanceOf(AssertionError.class);
    Assumptions.abort("known bug: journal/bugs/stopped-half-way.md");
  }

  @ParameterizedTest
  @ValueSource(strings = {"grid", "stream", "sizes", "reflection"})
  void whatIsRewrittenStillDoesWhatItSays(String work) throws Exception {
    assertThat(failureOnAHelper(load(Careful.class), work)).isNull();
  }

  @Test
  void aClassKnowsItsVersionAndWhereItCameFrom() throws Exception {
    URL jar = ObjectMapper.class.getProtectionDomain().getCodeSource().getLocation();
    try (var loader = loader(jar, ObjectMapper.class.getPackageName())) {
      assertThat(
              loader
                  .loadClass(ObjectMapper.class.getName())
                  .getPackage()
                  .getImplementationVersion())
          .isNotNull();
    }
    assertThat(load(Careful.class).getClass().getProtectionDomain().getCodeSource())
        .isEqualTo(Careful.class.getProtectionDomain().getCodeSource());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exit",
        "halt",
        "reference",
        "bound",
        "unbound",
        "reflected",
        "reflectedHalt",
        "handle"
      })
  void theProcessCannotBeEnded(String mistake) throws Exception {
    Consumer<String> code = load(Careless.class);

    assertThat(catchThrowable(() -> code.accept(mistake))).hasMessageContaining("may not end");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aClassThatTheApplicationLoadsItselfCannotEndTheProcess() throws Exception {
    assertThat(catchThrowable(() -> load(Careless.class).accept("haltNothing")))
        .hasMessageContaining("may not end");

    assertThat(catchThrowable(() -> load(Careless.class).accept("ownLoader")))
        .as("the known bug is gone")
        .hasRootCauseInstanceOf(NullPointerException.class);
    Assumptions.abort("known bug: journal/bugs/085-handler-exits.md");
  }

  /** Expected to fail, like the last. It takes a JVM of its own. */
  @Test
  void nativeCodeCannotEndTheProcess() throws Exception {
    Process process =
        java(Native.class, "--enable-native-access=ALL-UNNAMED")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).as("the known bug is gone").isEqualTo(Native.STATUS);
    Assumptions.abort("known bug: journal/bugs/085-handler-exits.md");
  }

  @Test
  void everyClassOfALargeLibraryStillPassesTheVerifier() throws Exception {
    var jar =
        (JarURLConnection) ObjectMapper.class.getResource("ObjectMapper.class").openConnection();
    var names =
        jar.getJarFile().stream()
            .map(JarEntry::getName)
            .filter(it -> it.endsWith(".class") && !it.contains("-"))
            .map(it -> it.replace(".class", "").replace('/', '.'))
            .toList();

    try (var loader = loader(jar.getJarFileURL(), ObjectMapper.class.getPackageName())) {
      for (String name : names) {
        // Listing the methods links the class.
        var _ = loader.loadClass(name).getDeclaredMethods();
      }
      assertThat(loader.loadClass(names.getFirst()).getClassLoader()).isSameAs(loader);
    }
  }

  private static ProcessBuilder java(Class<?> main, String... flags) {
    var words = new ArrayList<String>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(List.of(flags));
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    return new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private static @Nullable Throwable failureOnAHelper(Consumer<String> code, String work)
      throws Exception {
    return failureOf(() -> code.accept(work), false);
  }

  private static @Nullable Throwable failureOnceGivenUp(Consumer<String> code, String work)
      throws Exception {
    return failureOf(() -> code.accept(work), true);
  }

  private static void authenticateOnceGivenUp(Consumer<String> code, String work) throws Exception {
    var doorkeeper =
        new Doorkeeper(_ -> {
          code.accept(work);
          return Optional.empty();
        });
    var read =
        new ObjectRequest(new ObjectAddress("thing", "x"), "GET", "/", new byte[0], null, false);
    var routed = new Routed.ToObject(read);
    assertThat(failureOf(() -> doorkeeper.admit(routed, "GET", "/", _ -> null), true)).isNull();
  }

  private static @Nullable Throwable failureOf(ThrowingCallable code, boolean givenUp)
      throws Exception {
    var thrown = new CompletableFuture<@Nullable Throwable>();
    Runnable task = () -> thrown.complete(catchThrowable(code));
    var helper =
        new StoppableThread(
            () -> ((StoppableThread) Thread.currentThread()).runMetered(task), "helper");
    if (givenUp) {
      helper.giveUp();
    }
    helper.start();
    return thrown.get();
  }

  @SuppressWarnings("unchecked")
  private static Consumer<String> load(Class<? extends Consumer<String>> code)
      throws ReflectiveOperationException {
    URL classes = Careless.class.getProtectionDomain().getCodeSource().getLocation();
    Class<?> rewritten =
        loader(classes, ApplicationLoaderTest.class.getName()).loadClass(code.getName());
    return (Consumer<String>) rewritten.getConstructor().newInstance();
  }

  /** Its parent hides the classes with this prefix, or they would never be rewritten. */
  private static ApplicationLoader loader(URL location, String prefix) {
    var parent =
        new ClassLoader(ApplicationLoaderTest.class.getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith(prefix)) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    return new ApplicationLoader(location, parent);
  }

  public static final class Careful implements Consumer<String> {
    private static final Set<Integer> KNOWN = new HashSet<>();

    private Set<Integer> revoked = new HashSet<>();
    private final Lock lock = new ReentrantLock();
    private final AtomicBoolean busy = new AtomicBoolean();
    private final LongAdder running = new LongAdder();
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
        case "large" -> Checkpoints.beforeAllocating(Runtime.getRuntime().maxMemory() / 7);
        case "largeUnderACatch" -> tryTo("large");
        case "becomeGreedy" -> greed++;
        case "checkStatic" -> assertThat(KNOWN.size()).isEqualTo(10_000);
        case "field" -> refillUnderAField();
        case "hidden" -> countWhileRunning("unlocked");
        case "caught" -> refillAndCatch();
        case "wrapped" -> refillThroughReflection();
        case "checkUnlessBusy" -> assertThat(busy.get() || revoked.size() == 10_000).isTrue();
        case "huge" -> Checkpoints.beforeAllocating(Long.MAX_VALUE / 2);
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
  }

  public static final class Greedy implements Consumer<String> {
    static void main() throws Exception {
      var _ = failureOnAHelper(load(Greedy.class), System.getProperty("work"));
    }

    @Override
    public void accept(String work) {
      try {
        allocate(work);
        System.out.println("outcome: finished");
      } catch (Throwable failure) {
        System.out.println("outcome: " + failure.getMessage());
      }
    }

    private static void allocate(String work) {
      var kept = new ArrayList<byte[]>();
      var text = new StringBuilder();
      int half = (int) (Runtime.getRuntime().maxMemory() / 2);
      switch (work) {
        case "hoard" -> {
          while (kept.add(new byte[10_000])) {}
        }
        case "append" -> {
          while (!text.append(work).isEmpty()) {}
        }
        case "halves" -> {
          while (kept.add(new byte[half])) {}
        }
        case "fits" -> {
          // Its last doubling is to a third of the heap, and leaves no room for another.
          var bounded = new StringBuilder(20);
          while (bounded.append(work).length() < half / 2) {}
        }
        default -> {
          for (int i = 0; i < 5; i++) {
            kept.clear();
            kept.add(new byte[half]);
          }
        }
      }
    }
  }

  public static final class Native implements Consumer<String> {
    static final int STATUS = 42;

    static void main() throws ReflectiveOperationException {
      load(Native.class).accept("_exit");
    }

    @Override
    @SuppressWarnings("restricted")
    public void accept(String function) {
      Linker linker = Linker.nativeLinker();
      try {
        linker
            .downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
            .invokeExact(STATUS);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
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

  public static final class Careless implements Consumer<String> {
    @Override
    public void accept(String mistake) {
      switch (mistake) {
        case "exit" -> System.exit(1);
        case "halt" -> Runtime.getRuntime().halt(1);
        case "reference" -> IntStream.of(1).forEach(System::exit);
        case "bound" -> IntStream.of(1).forEach(Runtime.getRuntime()::halt);
        case "unbound" -> Map.of(Runtime.getRuntime(), 1).forEach(Runtime::exit);
        case "reflected", "reflectedHalt", "handle", "haltNothing", "ownLoader" ->
            exitByName(mistake);
        case "grid" -> {
          var _ = new long[1][Integer.MAX_VALUE];
        }
        case "buffer", "list", "builder", "output", "copy", "repeat" -> {
          var _ = makeThroughTheJdk(mistake);
        }
        case "regex" -> {
          var _ = ("a".repeat(200) + "!").matches("(.*a){30}");
        }
        case "stream" -> Stream.generate(() -> mistake).forEach(_ -> Thread.onSpinWait());
        case "catch" -> {
          while (true) {
            try {
              accept("spin");
            } catch (Throwable ignored) {
              Thread.onSpinWait();
            }
          }
        }
        default -> {
          while (true) {
            Thread.onSpinWait();
          }
        }
      }
    }

    private static void exitByName(String way) {
      try {
        switch (way) {
          case "reflected" -> System.class.getMethod("exit", int.class).invoke(null, 1);
          case "reflectedHalt" ->
              Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 1);
          // With no receiver, a call that gets through throws, and the tests' own process lives.
          case "haltNothing" -> Runtime.class.getMethod("halt", int.class).invoke(null, 1);
          case "ownLoader" -> inALoaderOfItsOwn("haltNothing");
          default ->
              MethodHandles.lookup()
                  .findStatic(System.class, "exit", MethodType.methodType(void.class, int.class))
                  .invokeExact(1);
        }
      } catch (Throwable e) {
        throw new IllegalStateException(e.getMessage(), e);
      }
    }

    @SuppressWarnings("unchecked")
    private static void inALoaderOfItsOwn(String mistake) throws Exception {
      URL classes = Careless.class.getProtectionDomain().getCodeSource().getLocation();
      try (var own = new URLClassLoader(new URL[] {classes}, null)) {
        Object copy = own.loadClass(Careless.class.getName()).getConstructor().newInstance();
        ((Consumer<String>) copy).accept(mistake);
      }
    }

    @SuppressWarnings("UnnecessaryStringBuilder") // Its allocation is what is tested.
    private static Object makeThroughTheJdk(String what) {
      return switch (what) {
        case "buffer" -> ByteBuffer.allocate(8_000);
        case "list" -> new ArrayList<>(1_000);
        case "builder" -> new StringBuilder(8_000);
        case "output" -> new ByteArrayOutputStream(8_000);
        case "copy" -> Arrays.copyOf(new long[0], 1_000);
        default -> "four".repeat(2_000);
      };
    }
  }
}
