package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.HttpContractIT.expectFields;
import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.awaitState;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.MapMessage;
import dev.holdfast.faults.http.Provider.Verdict;
import dev.holdfast.faults.http.Watcher;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The life of a hold, as the provider sees it. This one speaks HTTP/2; the other tests' do not. */
class PaymentsIT {
  private static final int BACKLOG = 50;

  /** The balancer is off, because a move would put the charge of a hold under test in doubt. */
  @AutoClose
  private static final Site SITE =
      new Site(
          "payments",
          "h2c",
          List.of("--nodes=3", Site.NO_BALANCER, "--set=payments.backlog=" + BACKLOG));

  private final Node node = SITE.node(0);

  @BeforeEach
  void restore() {
    SITE.restore();
  }

  @Test
  void aPaidHoldIsChargedAndItsReleaseIsRefundedUnderAnotherKey() {
    String show = SITE.newShow();
    String hold = SITE.buy(node, show, 3, 4);

    expect(200, insist(node, Call.release(show, hold)));

    Payment charge = awaitCall("/charges", show);
    Payment refund = awaitCall("/refunds", show);
    expectFields(
        Json.parse(charge.request()),
        "{'hold':'%s','buyer':'buyer','seats':[3,4],'version':1}",
        hold);
    expectFields(Json.parse(refund.request()), "{'hold':'%s','version':3}", hold);
    assertThat(List.of("", charge.key(), refund.key())).doesNotHaveDuplicates();
  }

  @Test
  void aDeclinedHoldFreesItsSeatsAndIsNotRefunded() {
    String show = SITE.newShow();
    String hold = SITE.hold(node, show, "poor", 1);

    Answer declined = awaitState(node, show, hold, "declined");

    expectFields(declined.json(), "{'heldAt':1,'paidAt':null,'endedAt':2,'version':2}");
    assertThat(insist(node, Call.release(show, hold)).json()).isEqualTo(declined.json());
    SITE.buy(node, show, 1);
    assertThat(SITE.calls("/refunds", show)).isEmpty();
  }

  @Test
  void anyAnswerButA200IsTriedAgainUnderTheSameKey() {
    String show = SITE.newShow();
    var answers = new ConcurrentLinkedQueue<>(List.of(400, 202, Answer.SILENCE, 503));
    SITE.provider.setPolicy((path, body) ->
        body.contains('"' + show + '"') && !answers.isEmpty()
            ? new Verdict(answers.remove(), "{\"status\":\"declined\"}", 0)
            : Verdict.of(path, true, 300));

    SITE.buy(node, show, 1);

    List<Payment> attempts = SITE.calls("/charges", show);
    assertThat(attempts).hasSizeGreaterThanOrEqualTo(5);
    assertThat(attempts.stream().map(call -> call.key() + call.request()).distinct()).hasSize(1);
  }

  @Test
  void aChargeGoesOutAfterItsHoldHasEndedAndItsAnswerChangesNothing() {
    String show = SITE.newShow();
    String hold = SITE.hold(node, show, "unlucky", 1);
    Answer released = expect(200, insist(node, Call.release(show, hold)));
    expectFields(released.json(), "{'state':'released','paidAt':null,'endedAt':2}");
    awaitCall("/refunds", show);

    SITE.provider.setPolicy((path, _) -> Verdict.of(path, true, 0));

    awaitCall("/charges", show);
    SITE.buy(node, show, 1);
    expectFields(
        read(node, "/shows/" + show + "/holds/" + hold).json(),
        "{'state':'released','paidAt':null,'version':4}");
  }

  @Test
  void anUnansweredHoldExpiresOnTime() {
    expectTimelyExpiry(node, SITE.newShow(10, 1500), 1500);
  }

  @Test
  void aHoldDoesNotExpireWhileItsApprovalHasComeAndItsResponseHasNotEnded() {
    String show = SITE.newShow(10, 2000);
    var isFirst = new AtomicBoolean(true);
    SITE.provider.setPolicy((path, body) ->
        body.contains('"' + show + '"') && isFirst.getAndSet(false)
            ? new Verdict(Verdict.UNENDING, "{\"status\":\"approved\"}", 0)
            : Verdict.of(path, true, 0));

    awaitState(node, show, SITE.hold(node, show, "patient", 1), "paid");
  }

  @Test
  void aNewOwnerKeepsTheHoldThatItInheritsUntilItsVerdictAndExpiresItsOwnOnTime() {
    String show = SITE.newShow(10, 4000);
    Placement placement = SITE.placement(show);
    Node survivor = placement.followers().getFirst();
    String inherited = SITE.hold(survivor, show, "unlucky", 1);
    await("the first owner has called", () -> !SITE.calls("/charges", show).isEmpty());

    placement.owner().kill();

    read(survivor, "/shows/" + show);
    expectTimelyExpiry(survivor, show, 4000);
    Time.sleep(Duration.ofSeconds(1));
    expectFields(
        read(survivor, "/shows/" + show + "/holds/" + inherited).json(), "{'state':'held'}");
    SITE.provider.setPolicy((path, _) -> Verdict.of(path, true, 0));
    awaitState(survivor, show, inherited, "paid");
    assertThat(SITE.calls("/charges", show).stream().map(Payment::key).distinct()).hasSize(2);
  }

  @Test
  void aHoldIsPaidAfterATakeoverThoughNobodyAsksAboutItsShow() {
    String show = SITE.newShow(10, 2000);
    Placement placement = SITE.placement(show);
    expect(201, insist(placement.owner(), Call.holdOnAccount(show, "unlucky", show, 1)));

    placement.owner().kill();
    Time.sleep(Duration.ofSeconds(4));
    SITE.provider.setPolicy((path, _) -> Verdict.of(path, true, 0));

    Node survivor = placement.followers().getFirst();
    await(
        "the ticket has come",
        () -> !read(survivor, "/accounts/" + show).json().required("tickets").isEmpty());
    assertThat(SITE.calls("/refunds", show)).isEmpty();
  }

  @Test
  void aHoldExpiresThoughNobodyAsksAboutItsShow() {
    String show = SITE.newShow(10, 2000);

    SITE.hold(node, show, "unlucky", 1);

    expectFields(Json.parse(awaitCall("/refunds", show).request()), "{'version':2}");
  }

  @Test
  void aNewOwnerExpiresAHoldWithNoChargeOnTimeThoughNobodyAsks() {
    try (var site = new Site("no-payments", "--nodes=3", Site.NO_PAYMENTS)) {
      String show = site.newShow(10, 4000);
      Placement placement = site.placement(show);
      Node survivor = placement.followers().getFirst();
      var arrivals = new ConcurrentHashMap<Integer, Long>();
      try (var _ =
          new Watcher(
              survivor.http(),
              show,
              message -> arrivals.putIfAbsent(MapMessage.decode(message).version(), Time.now()))) {
        await("the watcher has a map", () -> arrivals.containsKey(0));
        long sent = Time.now();
        String hold = site.hold(survivor, show, "buyer", 1);
        long due = Time.now() + 4_000_000;

        placement.owner().kill();

        read(survivor, "/shows/" + show);
        long latest = Math.max(due, Time.now()) + Time.SECOND;
        await("the watcher has heard of the expiry", () -> arrivals.containsKey(2));
        assertThat(arrivals.get(2)).isBetween(sent + 4_000_000, latest);
        awaitState(survivor, show, hold, "expired");
      }
    }
  }

  @Test
  void anOwnerThatIsStoppingPassesOnTheAnswersThatItAwaits() {
    String show = SITE.newShow();
    Placement placement = SITE.placement(show);
    Node survivor = placement.followers().getFirst();
    var asked = new AtomicBoolean();
    SITE.provider.setPolicy((path, body) ->
        body.contains('"' + show + '"') && asked.getAndSet(true)
            ? Verdict.FAILURE
            : Verdict.of(path, true, 2000));
    String hold = SITE.hold(survivor, show, "buyer", 1);
    await("the first owner has called", asked::get);

    placement.owner().terminate();

    awaitState(survivor, show, hold, "paid");
  }

  @Test
  void whileTheProviderIsDownHoldsAreRefusedPastTheBoundAndNoneIsDropped() {
    String show = SITE.newShow();
    Placement placement = SITE.placement(show);
    Node survivor = placement.followers().getFirst();
    int granted = 0;
    SITE.provider.close();
    try {
      Answer answer = survivor.ask(Call.hold(show, "ann", granted));
      while (answer.status() == 201 && ++granted < 4 * BACKLOG) {
        answer = survivor.ask(Call.hold(show, "ann", granted));
      }
      Site.expectProblem(429, "overloaded", answer);
      // Other tests' shows may share the shard, and may have left a call or two.
      assertThat(granted).isGreaterThan(BACKLOG / 2);

      placement.owner().kill();

      expectFields(read(survivor, "/shows/" + show).json(), "{'held':%d}", granted);
      Site.expectProblem(429, "overloaded", survivor.ask(Call.hold(show, "refused", 999)));
    } finally {
      SITE.provider.open();
    }

    await("the backlog has drained", () -> read(survivor, "/shows/" + show).integer("held") == 0);
    expectFields(read(survivor, "/shows/" + show).json(), "{'sold':%d}", granted);
    assertThat(SITE.calls("/charges", show).stream().map(Payment::key).distinct()).hasSize(granted);
    SITE.buy(survivor, show, 999);
  }

  /** Makes a hold that gets no verdict. The contract allows it a second after its deadline. */
  private static void expectTimelyExpiry(Node node, String show, long holdMillis) {
    Answer before = read(node, "/shows/" + show);
    int ended = before.integer("version") + 2;
    long earliest = Time.now() + holdMillis * 1000;
    String hold = SITE.hold(node, show, "unlucky", 2);
    long latest = Time.now() + holdMillis * 1000;
    while (true) {
      long began = Time.now();
      Answer record = read(node, "/shows/" + show + "/holds/" + hold);
      if (!record.text("state").equals("held")) {
        assertThat(Time.now()).as("when it was seen to have expired").isGreaterThan(earliest);
        expectFields(record.json(), "{'state':'expired','paidAt':null,'endedAt':%d}", ended);
        break;
      }
      assertThat(began).as("when it was still held").isLessThan(latest + Time.SECOND);
      Time.sleep(Duration.ofMillis(20));
    }
    expectFields(
        read(node, "/shows/" + show).json(),
        "{'free':%d,'version':%d}",
        before.integer("free"),
        ended);
    expectFields(Json.parse(awaitCall("/refunds", show).request()), "{'version':%d}", ended);
  }

  /** Returns the first call about a show that the provider answered with a 200. */
  private static Payment awaitCall(String path, String show) {
    await(
        path + " has had a call",
        () -> SITE.calls(path, show).stream().anyMatch(it -> it.status() == 200));
    return SITE.calls(path, show).stream()
        .filter(it -> it.status() == 200)
        .findFirst()
        .orElseThrow();
  }
}
