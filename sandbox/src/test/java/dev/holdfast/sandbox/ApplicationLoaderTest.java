package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.holdfast.host.log.Halt;
import dev.holdfast.runtime.port.TurnTask;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
          while (!HelperThread.isStopped()) {
            LockSupport.parkNanos(1_000_000);
          }
          thrown.complete(catchThrowable(() -> code.accept("unlocked")));
        });
    var _ = Thread.interrupted();

    assertThat(thrown.get()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"huge", "large", "hugeUnderACatch", "largeUnderACatch", "hugeUnderALock"})
  void anArrayOfOverAnEighthOfTheHeapIsRefusedWhereverItIsAskedFor(String work) throws Exception {
    assertThat(failureOnAHelper(load(Careful.class), work)).hasMessageContaining("an eighth");
  }

  @Test
  void aHugeArrayIsRefusedUnderAFinallyWhichRuns() throws Exception {
    Consumer<String> code = load(Careful.class);

    assertThat(failureOnAHelper(code, "hugeUnderAFinally")).hasMessageContaining("an eighth");

    code.accept("checkNoneIsRunning");
  }

  @ParameterizedTest
  @CsvSource({
    "hoard, It is filling the heap.",
    "halves, It asks for",
    "append, It keeps growing a buffer",
    "garbage, It asks for",
    "fits, It keeps growing a buffer",
    "modest, finished"
  })
  void underALockAndACatchOfEverythingOnlyGreedyCodeIsStopped(String work, String outcome)
      throws Exception {
    Process process = greedy(work);

    try (var output = process.inputReader()) {
      assertThat(output.readAllAsString()).contains("outcome: " + outcome);
    }
    assertThat(process.waitFor()).isZero();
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

  @Test
  void aClassThatTheApplicationLoadsItselfCannotEndTheProcess(@TempDir Path folder)
      throws Exception {
    Process process = java(OwnLoader.class, agentIn(folder)).start();

    try (var output = process.inputReader()) {
      assertThat(output.lines().filter(it -> it.contains("may not end"))).hasSize(2);
    }
    assertThat(process.waitFor()).as("the node's own halt").isEqualTo(Halt.EXIT_STATUS);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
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
  void smallObjectsThatTheJdkPilesUpMeetCheckpointsToo(@TempDir Path folder) throws Exception {
    Process process =
        java(Hoards.class, agentIn(folder), "-Xmx64m", "-XX:+UseZGC", "-XX:+ExitOnOutOfMemoryError")
            .start();

    try (var output = process.inputReader()) {
      assertThat(output.lines())
          .containsExactly(
              "list: It is filling the heap.",
              "tree: It is filling the heap.",
              "queue: It is filling the heap.",
              "texts: It is filling the heap.",
              "a turn is found greedy");
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void soDoesAnArrayThatAnyOtherClassOfTheJdksMakes(@TempDir Path folder) throws Exception {
    Process process =
        java(Derives.class, agentIn(folder), "-Xmx64m", "-XX:+ExitOnOutOfMemoryError").start();

    try (var output = process.inputReader()) {
      assertThat(output.readAllAsString()).as("the known bug is gone").contains("OutOfMemoryError");
    }
    Assumptions.abort("known bug: journal/bugs/092-greedy-authenticator.md");
  }

  /** Derives a key of the length that a token names. */
  public static final class Derives implements Consumer<String> {
    static void main() throws Exception {
      System.out.println(failureOnAHelper(load(Derives.class), "2000000000"));
    }

    @Override
    public void accept(String bits) {
      var wanted = new PBEKeySpec(bits.toCharArray(), new byte[8], 1, Integer.parseInt(bits));
      try {
        var _ = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(wanted);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void callsThatStickInTheJdkCostNoRestart() throws Exception {
    Process process = java(Sticks.class).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();

    assertThat(process.waitFor()).as("the known bug is gone").isEqualTo(Halt.EXIT_STATUS);
    Assumptions.abort("known bug: journal/bugs/a-hoarding-authenticator-shut-clients-out.md");
  }

  /** Gives up a hundred calls of a feed or an authenticator, none of which heeds an interrupt. */
  static final class Sticks {
    static void main() {
      Thread waiter = Thread.currentThread();
      for (int i = 0; i < 100; i++) {
        Runnable call =
            () -> {
              waiter.interrupt(); // It gives up at once, and not after two seconds.
              new Semaphore(0).acquireUninterruptibly();
            };
        var _ = HelperThread.run(call, Duration.ZERO);
        var _ = Thread.interrupted();
      }
    }
  }

  /** Runs each {@link Hoarder} on a helper, and then one in a turn. */
  static final class Hoards {
    static void main() throws Exception {
      Consumer<String> code = load(Hoarder.class);
      for (String kind : List.of("list", "tree", "queue", "texts")) {
        System.out.println(kind + ": " + failureOnAHelper(code, kind).getMessage());
      }
      var greedy = new CompletableFuture<String>();
      InvocationHandler stopsForGood =
          (_, method, _) -> {
            greedy.complete(method.getName().equals("onGreedy") ? "found greedy" : "unsuspected");
            return new CompletableFuture<>().join();
          };
      var task =
          (TurnTask)
              Proxy.newProxyInstance(
                  TurnTask.class.getClassLoader(), new Class<?>[] {TurnTask.class}, stopsForGood);
      Runnable turn =
          () -> {
            ((TurnThread) Thread.currentThread()).begin(task);
            code.accept("list");
          };
      new TurnThread(turn, "turn").start();
      System.out.println("a turn is " + greedy.get());
    }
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

  static String agentIn(Path folder) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", OwnLoader.class.getName());
    manifest.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    Path agent = folder.resolve("agent.jar");
    new JarOutputStream(Files.newOutputStream(agent), manifest).close();
    return "-javaagent:" + agent;
  }

  static ProcessBuilder java(Class<?> main, String... flags) {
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

  private static @Nullable Throwable failureOf(ThrowingCallable code, boolean givenUp)
      throws Exception {
    var thrown = new CompletableFuture<@Nullable Throwable>();
    Runnable task = () -> thrown.complete(catchThrowable(code));
    var helper =
        new StoppableThread(
            () -> ((StoppableThread) Thread.currentThread()).runMetered(task, () -> {}), "helper");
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
    ApplicationLoader loader = loader(classes, code.getNestHost().getName());
    loader.retire(); // So that a stop need not wait for a reload.
    Class<?> rewritten = loader.loadClass(code.getName());
    return (Consumer<String>) rewritten.getConstructor().newInstance();
  }

  /** Its parent hides the classes with this prefix, or they would never be rewritten. */
  static ApplicationLoader loader(URL location, String prefix) {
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
    return new ApplicationLoader(List.of(location), parent);
  }

  public static final class Greedy implements Consumer<String> {
    static void main() throws Exception {
      Throwable failure = failureOnAHelper(load(Greedy.class), System.getProperty("work"));
      System.out.println("outcome: " + (failure == null ? "finished" : failure.getMessage()));
    }

    @Override
    public synchronized void accept(String work) {
      try {
        allocate(work);
      } catch (Throwable failure) {
        throw new IllegalStateException("caught", failure);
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
        case "modest" -> {
          while (text.append(work).length() < half / 16) {}
          for (int i = 0; i < 25; i++) {
            kept.clear();
            kept.add(new byte[half / 10]);
          }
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

  public static final class OwnLoader {
    private OwnLoader() {}

    public static void premain(String arguments, Instrumentation agent) throws IOException {
      JdkCheckpoints.agentmain(arguments, agent);
      JdkCheckpoints.add();
    }

    static void main() throws Exception {
      for (String way : List.of("exit", "halt")) {
        System.out.println(failureOf(() -> Careless.inALoaderOfItsOwn(way), false));
      }
      var _ = failureOf(() -> Halt.because("it must", new IllegalStateException()), false);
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

  public static final class Careless implements Consumer<String> {
    @Override
    public void accept(String mistake) {
      switch (mistake) {
        case "exit" -> System.exit(1);
        case "halt" -> Runtime.getRuntime().halt(1);
        case "reference" -> IntStream.of(1).forEach(System::exit);
        case "bound" -> IntStream.of(1).forEach(Runtime.getRuntime()::halt);
        case "unbound" -> Map.of(Runtime.getRuntime(), 1).forEach(Runtime::exit);
        case "reflected", "reflectedHalt", "handle" -> exitByName(mistake);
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
