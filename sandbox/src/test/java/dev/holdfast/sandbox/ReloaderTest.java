package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.sandbox.HelperThread.Outcome;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The authenticator does the work of {@link Careful} that its path names, and 401 means harm. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReloaderTest {
  private final AtomicInteger loads = new AtomicInteger();
  private final List<Integer> closed = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> mayLoad = CompletableFuture.completedFuture(true);
  private volatile int loadWithoutAuthenticator;
  private volatile Consumer<String> newestCode;
  private ApplicationLoader newestLoader;
  @AutoClose private Reloader reloader;

  @BeforeEach
  void start() throws IOException {
    reloader = load(Map.of(), "code");
  }

  private Reloader load(Map<String, String> settings, String digest) throws IOException {
    URL classes = Careful.class.getProtectionDomain().getCodeSource().getLocation();
    ApplicationLoader loader = ApplicationLoaderTest.loader(classes, Careful.class.getName());
    newestLoader = loader;
    return new Reloader(loader, new Load(loader), Load::new, settings, digest);
  }

  /** A feed's view may depend on a setting, so relays must not take the new views for the old. */
  @Test
  void newSettingsGiveTheBuildThatANodeStartedWithThemHas() {
    AppDefinition running = reloader.appDefinition();
    long started = AppDefinition.of(_ -> {}, Map.of("key", "new"), "code").build();
    assertThat(running.build()).isNotEqualTo(started);

    reloader.changeSettings(Map.of("key", "new"));

    Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> running.build() == started);
  }

  @Test
  void aSettingThatIsRefusedHoldsUpNoOther() {
    AppDefinition running = reloader.appDefinition();
    long rotated = AppDefinition.of(_ -> {}, Map.of("key", "new"), "code").build();

    reloader.changeSettings(Map.of("key", "new", "refused", "typo"));

    await().atMost(Duration.ofSeconds(30)).until(() -> running.build() == rotated);
  }

  @ParameterizedTest
  @CsvSource({"https://hooks.example/new, /new", "https://other.example/new, /old"})
  void aSecretMayChangeADestinationsPathButNotItsServer(String url, String path) {
    AppDefinition running = reloader.appDefinition();
    long before = running.build();

    reloader.changeSettings(Map.of("key", "new", "hook", url));

    await().atMost(Duration.ofSeconds(30)).until(() -> running.build() != before);
    assertThat(running.newestUrlOf(running.destinations().getFirst()))
        .hasToString("https://hooks.example" + path)
        .isEqualTo(running.newest().destinations().getFirst().url());
  }

  static String[] waysToRefill() {
    return """
    unlocked hidden method block lock wrapper semaphore collection flag field permit compute
    copyOnWrite future flatMap caught caughtBelow wrapped static cleared replaced made local
    """
        .split("\\s");
  }

  @ParameterizedTest
  @MethodSource("waysToRefill")
  void aRefillThatIsStoppedForItsMemoryLeavesNothingHalfChanged(String way) {
    statusOf("becomeGreedy");

    assertThat(statusOf(way)).isEqualTo(500);

    expectNothingHalfChanged();
  }

  @ParameterizedTest
  @MethodSource("waysToRefill")
  void aRefillThatIsStoppedForItsTimeLeavesNothingHalfChanged(String way) {
    var call = new Call(way);
    call.thread.giveUp();

    assertThat(call.start().join()).isEqualTo(500);

    expectNothingHalfChanged();
  }

  @Test
  void aRefillThatIsInterruptedWhileItWaitsLeavesNothingHalfChanged() {
    var status = new CompletableFuture<Integer>();

    var _ = HelperThread.run(() -> status.complete(ask("waiting")), Duration.ZERO);

    assertThat(status.join()).isEqualTo(500);
    expectNothingHalfChanged();
  }

  @Test
  void aCallThatGetsTheLockOfStoppedCodeIsAskedAgainOfTheNewLoad() {
    mayLoad = new CompletableFuture<>();
    statusOf("becomeGreedy");
    CompletableFuture<Integer> greedy = new Call("method").start();
    await().until(() -> loads.get() == 2);
    var reader = new Call("checkUnderALock");
    CompletableFuture<Integer> read = reader.start();
    await().until(() -> reader.thread.getState() == Thread.State.BLOCKED);

    mayLoad.complete(true);

    assertThat(List.of(greedy.join(), read.join())).containsExactly(500, 200);
  }

  /** Otherwise each would come earlier in the next load's life, until no load served anybody. */
  @Test
  void aCallThatOverflowsEndsOnlyWithItsReload() {
    mayLoad = new CompletableFuture<>();
    var call = new Call("overflow");
    CompletableFuture<Integer> status = call.start();
    await().until(() -> status.isDone() || call.thread.getState() == Thread.State.TIMED_WAITING);

    assertThat(status).isNotDone();
    mayLoad.complete(true);
    assertThat(status.join()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"InAMethod", "InABlock", "UnderALock", "UnderTheJdksLock"})
  void nobodyIsJudgedByWhatASlowCallLeavesAsItOverflows(String where) {
    assertThat(statusesBesideAndOfASlowCall(where)).containsExactly(200, 500);
  }

  @Test
  void norIfItOverflowsWhollyWithinALockOfTheJdks() {
    assertThat(statusesBesideAndOfASlowCall("WithinTheJdk")).containsExactly(200, 500);
  }

  @Test
  void aThrowForAMalformedTokenCostsNoReload() {
    for (int i = 0; i < 1000; i++) {
      assertThat(statusOf("throwing")).isEqualTo(500);
    }

    assertThat(statusOf("check")).isEqualTo(200);
    assertThat(loads).hasValue(1);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRefillThatThrowsLeavesNothingHalfChanged() {
    assertThat(statusOf("throwingHalfway")).isEqualTo(500);

    assertThat(statusOf("check")).as("the known bug is gone").isEqualTo(401);
    Assumptions.abort("known bug: journal/bugs/a-throw-admitted-revoked-tokens.md");
  }

  private List<Integer> statusesBesideAndOfASlowCall(String where) {
    Consumer<String> code = newestCode;
    var slow = new Call("overflow" + where);
    var _ = slow.start();
    await().untilAsserted(() -> code.accept("checkAtFirstStep"));
    assertThat(statusOf("check")).isEqualTo(200);
    assertThat(loads).as("being slow costs no reload").hasValue(1);

    code.accept("goOn");
    await().untilAsserted(() -> code.accept("checkAtSecondStep"));

    int status = statusOf("check");
    slow.thread.markUnawaited();
    code.accept("goOn");
    return List.of(status, slow.status.join());
  }

  @Test
  void manyStopsShareOneReloadAndOthersAreServedMeanwhile() {
    mayLoad = new CompletableFuture<>();
    var statuses = new CopyOnWriteArrayList<Integer>();

    for (int i = 0; i < 100; i++) {
      assertThat(HelperThread.run(() -> statuses.add(ask("huge")))).isEqualTo(Outcome.PAUSED);
      assertThat(statusOf("check")).isEqualTo(200);
    }
    assertThat(statuses).isEmpty();
    mayLoad.complete(true);

    await().until(() -> statuses.size() == 100);
    assertThat(statuses).containsOnly(500);
    assertThat(loads).hasValue(2);
  }

  @Test
  void aLoadThatDeclaresLessIsClosedAndAnotherIsTried() {
    loadWithoutAuthenticator = 2;

    assertThat(statusOf("huge")).isEqualTo(500);

    assertThat(loads).hasValue(3);
    expectNothingHalfChanged();
    await().untilAsserted(() -> assertThat(closed).containsExactlyInAnyOrder(1, 2));
  }

  @Test
  void longTurnsShareALoadThatOtherStopsLeaveAloneAndTheLastClosesIt() {
    AppDefinition running = reloader.appDefinition();
    runAside(() -> {
      AppDefinition own = running.newest();
      runAside(() -> assertThat(running.newest()).isSameAs(own));

      assertThat(statusOf("huge")).isEqualTo(500);

      assertThat(running.newest()).isSameAs(own);
    });

    assertThat(loads).hasValue(3);
    await().untilAsserted(() -> assertThat(closed).containsExactlyInAnyOrder(1, 2));
  }

  @Test
  void quickTurnsThatFollowEachOtherThereDoNotEachHaveALoad() {
    for (int i = 0; i < 100; i++) {
      runAside(() -> reloader.appDefinition().newest());
    }

    assertThat(loads).hasValueLessThan(50);
  }

  @Test
  void aStopInThatLoadTakesItFromTheOtherLongTurnsAndReloadsNothingElse() {
    AppDefinition running = reloader.appDefinition();
    AppDefinition usual = running.newest();
    runAside(() -> {
      AppDefinition own = running.newest();
      runAside(() -> {
        assertThat(running.newest()).isSameAs(own);
        ((TurnThread) Thread.currentThread()).stopTask();
      });

      assertThat(running.newest()).isNotSameAs(own);
      runAside(() -> assertThat(running.newest()).isNotIn(own, usual));
    });

    assertThat(running.newest()).isSameAs(usual);
  }

  @Test
  void soDoesAChangedSecret() {
    AppDefinition running = reloader.appDefinition();
    runAside(() -> {
      long before = running.newest().build();

      reloader.changeSettings(Map.of("key", "new"));

      await().atMost(Duration.ofMinutes(1)).until(() -> running.build() != before);
      assertThat(running.newest().build()).isNotEqualTo(before);
    });
  }

  @Test
  void codeOfADiscardedJarIsStoppedWithNoWaitForAReload() throws IOException {
    Reloader candidate = load(Map.of(), "next");
    var loader = newestLoader;

    candidate.discard();

    assertThat(loader.isRetired()).isTrue();
    await().untilAsserted(() -> assertThat(closed).containsExactly(2));
  }

  @Test
  void theWayBackIsTheLoadThatWasServing() throws Exception {
    AppDefinition serving = reloader.appDefinition().newest();
    reloader.switchTo(load(Map.of(), "next"));

    assertThat(reloader.goBack()).isTrue();

    assertThat(reloader.appDefinition().newest()).isSameAs(serving);
    assertThat(statusOf("check")).isEqualTo(200);
    await().untilAsserted(() -> assertThat(closed).containsExactly(2));
  }

  @Test
  void butNotOnceSomeOfItsCodeHasBeenStopped() throws Exception {
    var loader = newestLoader;
    reloader.switchTo(load(Map.of(), "next"));

    loader.awaitRetirement();

    assertThat(reloader.goBack()).isFalse();
    await().untilAsserted(() -> assertThat(closed).containsExactly(1));
  }

  private void runAside(Runnable turn) {
    Supplier<Boolean> work =
        () -> {
          turn.run();
          return true;
        };
    CompletableFuture.supplyAsync(
            () -> reloader.appDefinition().aside(work),
            task -> new TurnThread(task, "turn").start())
        .join();
  }

  private void expectNothingHalfChanged() {
    assertThat(List.of("check", "checkStatic", "checkIdle")).allMatch(it -> statusOf(it) == 200);
  }

  private int statusOf(String work) {
    return new Call(work).start().join();
  }

  private int ask(String work) {
    CallerCheck keeper = reloader.appDefinition().callerCheck().orElseThrow();
    Routed verdict = keeper.admit(new Routed.ToAtlas(), "GET", work, _ -> null);
    return verdict instanceof Routed.Refused(var response) ? response.status() : 200;
  }

  /** A call of the authenticator for which nobody ever ceases to wait. */
  private final class Call {
    final CompletableFuture<Integer> status = new CompletableFuture<>();
    final StoppableThread thread;

    Call(String work) {
      Runnable task = () -> status.complete(ask(work));
      thread =
          new StoppableThread(
              () -> ((StoppableThread) Thread.currentThread()).runMetered(task, () -> {}), "call");
    }

    CompletableFuture<Integer> start() {
      thread.start();
      return status;
    }
  }

  private final class Load implements Application, AutoCloseable {
    private final int number = loads.incrementAndGet();
    private final Consumer<String> code;

    @SuppressWarnings("unchecked")
    Load(ClassLoader loader) throws IOException {
      try {
        code =
            (Consumer<String>)
                loader.loadClass(Careful.class.getName()).getConstructor().newInstance();
      } catch (ReflectiveOperationException e) {
        throw new IOException(e);
      }
    }

    @Override
    public void define(Definition app) {
      mayLoad.join();
      newestCode = code;
      assertThat(app.setting("refused")).isEmpty();
      app.destination(
          Destination.at(
              "hook", URI.create(app.setting("hook").orElse("https://hooks.example/old"))));
      code.accept("unlocked");
      code.accept("static");
      if (number != loadWithoutAuthenticator) {
        app.authenticator(knock -> {
          if (knock.path().equals("overflow")) {
            throw new StackOverflowError();
          } else if (knock.path().startsWith("throwing")) {
            code.accept(knock.path());
            return Optional.of("me");
          }
          return Optional.of("me")
              .filter(_ -> catchThrowable(() -> code.accept(knock.path())) == null);
        });
      }
    }

    @Override
    public void close() {
      closed.add(number);
    }
  }
}
