package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.CallRequest;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A service that allows far fewer connections than its destination's concurrency. The sale needs 20
 * of them. Refunds hang.
 */
class FewConnectionsTest {
  private static final int STEP_MILLIS = 10;
  private static final int ANSWER_MILLIS = 200;
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(8192));
  private final ArrayDeque<Rig.Call> unsent = new ArrayDeque<>();
  private final List<Sent> sent = new ArrayList<>();

  /** When each charge first reached a service that was well, by when it was made. */
  private final Map<Long, Long> chargedAtMillis = new HashMap<>();

  private HttpCaller<String> refunds;
  private Health health = Health.WELL;
  private int connections = 32;
  private boolean answersEachTenthRefund;
  private int refundAttempts;

  // The turns that buyers have had, and how many of those they have heard of.
  private int turns;
  private int served;

  private final List<Rig.Answer> stayers = new ArrayList<>();
  private final List<Long> stayersChargeLags = new ArrayList<>();

  enum Health {
    WELL,
    REFUSING,
    SILENT
  }

  private record Sent(long endsAtMillis, Runnable end) {}

  @BeforeEach
  void connect() {
    rig.declarations =
        self -> refunds = self.httpCaller("refund", "service", String.class, (_, _) -> {});
    rig.service = unsent::add;
    rig.onAskForMore = () -> rig.capacity = connections;
    rig.onRecall =
        () -> {
          while (!unsent.isEmpty()) {
            unsent.removeLast().done().accept(new Failed(Failure.RECALLED, "full"));
          }
        };
  }

  @AfterEach
  void noBuyerWhoLeftHasHadATurn() {
    pass(1);
    assertThat(turns).isEqualTo(served);
  }

  @Test
  void afterAnOutageNewCallsPassTheBacklogWhichEnds() {
    health = Health.REFUSING;
    List<Long> backlog = sell(15);
    health = Health.WELL;
    sell(3);

    // Calls that have failed have their turns at first, and the sale gets what they leave.
    List<Long> besideRepeats = sell(17);
    assertPrompt(sell(43), 4300, 200);
    assertPrompt(besideRepeats, besideRepeats.size(), 1500);
    assertThat(besideRepeats.size()).isGreaterThan(1700 / 2);
    assertThat(chargedAtMillis.keySet().containsAll(backlog)).isTrue();
  }

  @Test
  void anotherKindsBacklogOnlyTricklesWhileWritesWaitForRoom() {
    connections = 2000;
    rig.capacity = connections;
    health = Health.SILENT;
    rig.turn("x", _ -> IntStream.range(0, 15_000).forEach(_ -> startAnsweredRefund()));
    pass(9);
    health = Health.WELL;

    int granted = 0;
    for (int i = 0; i < 800; i++) {
      var answer = rig.turn("y", y -> IntStream.range(0, 150).forEach(_ -> y.calls.post("/", "0")));
      granted += rig.isServedAtOnce(answer) && i >= 300 ? 150 : 0;
      step();
    }

    assertThat(granted).as("of the 50,000 that the connections carry").isGreaterThan(46_000);
  }

  private void startAnsweredRefund() {
    refunds.start(CallRequest.post("/answered").withJson("0"), "");
  }

  @Test
  void aKindThatHangsLeavesConnectionsToOthers() {
    connections = 48;
    rig.turn(
        "x",
        _ -> IntStream.range(0, 600).forEach(_ -> refunds.start(CallRequest.post("/refund"), "")));
    pass(11);

    assertPrompt(sell(30), 3000, 50);
  }

  @Test
  void alsoIfAFewOfItsCallsAreAnswered() {
    connections = 80;
    answersEachTenthRefund = true;
    sell(3);
    var granted = new ArrayList<Integer>();
    for (int second = 0; second < 45; second++) {
      rig.turn(
          "x",
          _ -> IntStream.range(0, 20).forEach(_ -> refunds.start(CallRequest.post("/refund"), "")));
      granted.add(sell(1).size());
    }

    assertThat(granted.subList(25, 45)).allMatch(it -> it == 100);
  }

  @Test
  void anObjectTakesOnOnlyWhatItsConnectionsCarryUntilThereAreMore() {
    connections = 8;
    List<Long> granted = sell(20);
    assertThat(granted).hasSizeBetween(600, 800);
    assertThat(rig.troubledCalls()).as("no recall counts as a failure").isEmpty();

    connections = 32;
    sell(1);
    assertPrompt(sell(5), 500, 50);
    assertPrompt(granted, granted.size(), 1000);
  }

  @Test
  void alsoIfItsBuyersWaitForRoom() {
    connections = 8;
    for (int i = 0; i < 2000; i++) {
      comeAndStay();
      step();
    }

    assertThat(stayersChargeLags).hasSizeBetween(600, 800);
    assertAllStayersAreAnsweredAndChargedPromptly();
  }

  @Test
  void aCrowdThatWaitsIsGrantedOnlyAsRoomComes() {
    connections = 8;
    sell(5);
    IntStream.range(0, ANSWER_MILLIS / STEP_MILLIS).forEach(_ -> step());

    IntStream.range(0, 1000).forEach(_ -> comeAndStay());

    long atOnce = countOf(200, stayers);
    assertThat(atOnce).isBetween(1L, 20L);
    IntStream.range(0, ANSWER_MILLIS / STEP_MILLIS).forEach(_ -> step());
    assertThat(rig.owner().send(rig.get("x", _ -> "read")).status).isEqualTo(200);
    assertThat(countOf(200, stayers) + countOf(429, stayers)).as("answered").isEqualTo(1000);
    assertAllStayersAreAnsweredAndChargedPromptly();
    assertThat(countOf(200, stayers) - atOnce).as("more, at 35 a second").isGreaterThanOrEqualTo(5);
  }

  @Test
  void aBurstKeepsItsPlaceAndItsObjectAnswersReadsMeanwhile() {
    connections = 8;
    rig.turn("x", x -> IntStream.range(0, 200).forEach(i -> x.calls.post("/", "" + i)));
    pass(1);

    assertThat(sell(3)).isEmpty();
    assertThat(rig.owner().send(rig.get("x", _ -> "read")).status).isEqualTo(200);
    assertThat(sell(3)).isNotEmpty();
    assertThat(chargedAtMillis).containsKey(199L);
  }

  @ParameterizedTest
  @EnumSource
  void aNewOwnerThatIsShortOfConnectionsGrantsNoCrowdBeforeAnAnswer(Health service) {
    health = service;
    takeOverWithOpenCalls();
    step();
    assertThat(grantedToACrowd()).isEqualTo(64);

    pass(service == Health.WELL ? 1 : 2);
    assertThat(sell(5)).hasSize(500);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSING", "SILENT"})
  void nothingIsRefusedWhileTheServiceIsDown(Health outage) {
    connections = 8;
    sell(5);
    health = outage;
    sell(2);

    assertThat(sell(30)).hasSize(3000);
  }

  @Test
  void aNewOwnerGrantsNoCrowdBeforeItHasBeenDeniedAConnection() {
    takeOverWithOpenCalls();

    List<Rig.Answer> crowd = crowd();
    assertThat(countOf(200, crowd)).isEqualTo(64);
    assertThat(countOf(429, crowd)).isZero();

    IntStream.range(0, 3).forEach(_ -> step());
    assertThat(countOf(200, crowd)).isEqualTo(64);

    // No room comes, so the rest are refused.
    rig.passMillis(500);
    assertThat(countOf(429, crowd)).isEqualTo(1000 - 64);
  }

  @ParameterizedTest
  @CsvSource({"true, 10, 64", "true, 120, 800", "false, 10, 800"})
  void oneThatIsLeftNoConnectionTakesOnNoMoreTimedCallsUntilItHasOne(
      boolean isTimed, int seconds, int most) {
    connections = 0;
    rig.onRecall = () -> {};
    takeOverWithOpenCalls();
    rig.isShutOut = true;

    int granted = 0;
    for (int i = 0; i < 800; i++) {
      String name = "" + i;
      Consumer<Thing> hold =
          x -> {
            Call charge = x.calls.start("/", "0");
            x.timers.set(name, Duration.ofSeconds(seconds), isTimed ? List.of(charge) : List.of());
          };
      granted += rig.isServedAtOnce(rig.turn("x", hold)) ? 1 : 0;
      rig.passMillis(STEP_MILLIS);
    }
    assertThat(granted).isBetween(most - 50, most);

    rig.isShutOut = false;
    connections = 1000;
    pass(1);
    assertThat(sell(5)).hasSize(500);
  }

  @Test
  void aNewOwnerGrantsACrowdAsItsCallsLeave() {
    takeOverWithOpenCalls();
    List<Rig.Answer> crowd = crowd();

    for (int granted : List.of(64, 320, 832, 1000)) {
      assertThat(countOf(200, crowd)).isEqualTo(granted);
      while (!unsent.isEmpty()) {
        assertThat(unsent.remove().attempt().isWanted().getAsBoolean()).isTrue();
      }
      rig.passMillis(STEP_MILLIS);
    }
  }

  @Test
  void aCrowdWaitsOnlyBrieflyForConnectionsThatNeitherOpenNorAreDenied() {
    takeOverWithOpenCalls();
    List<Rig.Answer> crowd = crowd();

    rig.passMillis(500);

    assertThat(countOf(200, crowd)).isEqualTo(1000);
  }

  @Test
  void aCrowdThatComesAsItsObjectCatchesUpGetsOnlyTheRoomThatThereIs() {
    connections = 8;
    sell(5);
    IntStream.range(0, ANSWER_MILLIS / STEP_MILLIS).forEach(_ -> step());

    assertThat(grantedToACrowd()).isBetween(1L, 20L);
  }

  @Test
  void aKindThatIsBeingAnsweredBorrowsAllButAFewOfManyConnections() {
    connections = 1000;
    rig.capacity = connections;
    rig.turn("x", x -> IntStream.range(0, 2000).forEach(i -> x.calls.post("/", "" + i)));
    step();
    assertThat(sent.size()).as("before any answer").isEqualTo(875);

    IntStream.range(0, ANSWER_MILLIS / STEP_MILLIS).forEach(_ -> step());
    assertThat(sent.size()).isEqualTo(1000 - 64);

    rig.turn("y", _ -> refunds.start(CallRequest.post("/refund"), ""));
    step();
    assertThat(sent.size()).as("with another kind's call").isEqualTo(1000 - 63);
  }

  @Test
  void aKindThatIsBeingAnsweredStillLeavesAnEighthOfTheConcurrency() {
    connections = Integer.MAX_VALUE;
    sell(1);

    for (int object = 0; object < 8; object++) {
      rig.turn("x" + object, x -> IntStream.range(0, 1000).forEach(_ -> x.calls.post("/", "0")));
    }
    step();

    assertThat(sent.size()).isEqualTo(8192 - 1024);
  }

  @Test
  void aMomentsCallsOfQuietObjectsDoNotShutABusyOne() {
    connections = 200;
    rig.capacity = connections;
    sell(1);
    rig.turn("x", x -> IntStream.range(0, 250).forEach(i -> x.calls.post("/", "" + i)));
    callOnceEach(0, 20);
    step();

    assertPrompt(sell(1), 100, 500);
  }

  @Test
  void aBusyObjectTakesOnOnlyWhatAStreamOfQuietOnesLeavesIt() {
    connections = 200;
    rig.capacity = connections;
    var granted = new ArrayList<Long>();
    for (int i = 0; i < 500; i++) {
      callOnceEach(7 * i, 7);
      rig.isServedAtOnce(
          rig.turn("x", x -> IntStream.range(0, 4).forEach(_ -> x.calls.post("/", "0"))));
      sellOne(granted);
    }

    assertThat(granted).hasSizeBetween(100, 300);
    assertPrompt(granted, granted.size(), 1500);
  }

  private void comeAndStay() {
    stayers.add(rig.turn("x", x -> x.calls.post("/stayer", "" + rig.wallMillis())));
  }

  private void assertAllStayersAreAnsweredAndChargedPromptly() {
    pass(12);
    assertThat(stayers.stream().map(it -> it.status).distinct()).isSubsetOf(200, 429);
    assertThat(stayersChargeLags.size()).isEqualTo(countOf(200, stayers));
    assertThat(Collections.max(stayersChargeLags)).isLessThan(1000);
  }

  private void charge(Thing show, long nowMillis) {
    turns++;
    show.calls.post("/", "" + nowMillis);
  }

  private void callOnceEach(int first, int objects) {
    IntStream.range(first, first + objects)
        .forEach(i -> rig.turn("quiet" + i, it -> it.calls.post("/", "0")));
  }

  private void takeOverWithOpenCalls() {
    rig.turn("x", x -> IntStream.range(0, 64).forEach(i -> x.calls.post("/", "" + i)));
    unsent.clear();
    rig.takeOver(rig.b);
  }

  private long grantedToACrowd() {
    return crowd().stream().filter(rig::isServedAtOnce).count();
  }

  private List<Rig.Answer> crowd() {
    return IntStream.range(0, 1000)
        .mapToObj(_ -> rig.turn("x", x -> x.calls.post("/", "0")))
        .toList();
  }

  private static long countOf(int status, List<Rig.Answer> answers) {
    return answers.stream().filter(it -> it.status == status).count();
  }

  private void assertPrompt(List<Long> granted, int count, long waitMillisMax) {
    pass(2);
    assertThat(granted.size()).isEqualTo(count);
    assertThat(
            granted.stream()
                .mapToLong(made -> chargedAtMillis.getOrDefault(made, Long.MAX_VALUE) - made)
                .max()
                .orElseThrow())
        .isLessThan(waitMillisMax);
  }

  /** Asks for a charge in each step, and returns the times of those that were granted. */
  private List<Long> sell(int seconds) {
    var granted = new ArrayList<Long>();
    for (int i = 0; i < seconds * 1000 / STEP_MILLIS; i++) {
      sellOne(granted);
    }
    return granted;
  }

  private void sellOne(List<Long> granted) {
    long nowMillis = rig.wallMillis();
    if (rig.isServedAtOnce(rig.turn("x", x -> charge(x, nowMillis)))) {
      served++;
      granted.add(nowMillis);
    }
    step();
  }

  private void pass(int seconds) {
    IntStream.range(0, seconds * 1000 / STEP_MILLIS).forEach(_ -> step());
  }

  private void step() {
    List<Sent> due = sent.stream().filter(it -> it.endsAtMillis <= rig.wallMillis()).toList();
    sent.removeAll(due);
    due.forEach(it -> it.end.run());
    rig.settle();
    while (!unsent.isEmpty() && sent.size() < connections) {
      sent.add(serve(unsent.remove()));
    }
    if (!unsent.isEmpty()) {
      rig.capacity = connections;
    }
    rig.passMillis(STEP_MILLIS);
  }

  private Sent serve(Rig.Call call) {
    long nowMillis = rig.wallMillis();
    boolean isRefund = call.attempt().path().equals("/refund");
    if (isRefund && answersEachTenthRefund && ++refundAttempts % 10 == 0) {
      return new Sent(nowMillis + ANSWER_MILLIS, () -> call.answer(200, "ok"));
    } else if (health == Health.SILENT || isRefund) {
      return new Sent(
          nowMillis + TIMEOUT_MILLIS, () -> call.done().accept(new Failed(Failure.SILENT, "late")));
    } else if (health == Health.REFUSING) {
      return new Sent(nowMillis, () -> call.answer(503, "down"));
    }
    if (call.attempt().path().equals("/stayer")) {
      stayersChargeLags.add(nowMillis - Long.parseLong(call.request()));
    }
    chargedAtMillis.putIfAbsent(Long.parseLong(call.request()), nowMillis);
    return new Sent(nowMillis + ANSWER_MILLIS, () -> call.answer(200, "ok"));
  }
}
