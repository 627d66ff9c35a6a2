package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.awaitState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Provider.Verdict;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code holdfast calls} on a real cluster, always through a node that does not own the show. */
class CallsIT {
  private static final int HOLD_MILLIS = 2000;
  private static final int AN_HOUR_MILLIS = 3_600_000;
  private static final Verdict HANG_UP = new Verdict(Answer.SILENCE, "", 0);

  @AutoClose private static final Site SITE = new Site("calls", "--nodes=3", Site.NO_BALANCER);

  private String show;
  private String hold;
  private Placement placement;
  private Node door;
  private Operator operator;

  @BeforeEach
  void restore() {
    SITE.restore();
    await(
        "earlier tests' calls are answered",
        () -> SITE.node(0).askAdmin("/calls").json().required("calls").isEmpty());
  }

  @Test
  void aChargeInDoubtIsCountedAndListedAndEndingItLetsItsHoldExpire() {
    holdWhileChargesGet(HANG_UP, HOLD_MILLIS);
    String id = awaitCall(it -> it.required("ageMillis").asLong() > HOLD_MILLIS + 1000);
    assertThat(Site.read(door, "/shows/" + show + "/holds/" + hold).text("state"))
        .isEqualTo("held");
    awaitGauge(1);

    JsonNode listed = Json.parse(operator.expect(0, "calls", "--json"));
    assertThat(listed.required("inDoubt").asLong()).isOne();
    assertThat(listed.at("/calls/0/attempts").asLong()).isPositive();
    assertThat(listed.at("/calls/0/doubt").asString()).isNotEmpty();
    assertThat(listed.at("/calls/0/idempotencyKey").asString())
        .isEqualTo(SITE.calls("/charges", show).getFirst().key());
    assertThat(operator.expect(0, "calls"))
        .contains("show/" + show, id, "/charges", "Calls in doubt: 1.");

    assertThat(order(0, "--end", show, id)).contains("has ended");

    awaitState(door, show, hold, "expired");
    await("it is refunded", () -> !SITE.calls("/refunds", show).isEmpty());
    awaitGauge(0);
    assertThat(operator.expect(0, "calls")).contains("No call is failing", "Calls in doubt: 0.");
  }

  @Test
  void aCallThatWasEndedStaysSoUnderTheNextOwner() {
    holdWhileChargesGet(HANG_UP, AN_HOUR_MILLIS);
    String id = awaitCall(_ -> true);
    order(0, "--end", show, id);

    placement.owner().kill();

    Site.read(door, "/shows/" + show);
    assertThat(order(1, "--retry", show, id)).contains("has no such open call");
    assertThat(operator.expect(0, "calls")).doesNotContain(id).contains(placement.owner().name());
  }

  @Test
  void aRefusedChargeIsListedWithItsStatusAndARetrySendsItWithoutItsBackOff() {
    holdWhileChargesGet(Verdict.FAILURE, AN_HOUR_MILLIS);
    String id = awaitCall(it -> Json.text(it, "lastFailure").equals("status 500"));
    assertThat(operator.expect(0, "calls")).contains(id, "status 500");

    // The back-off alone allows a few dozen attempts within the limit of a wait.
    var retry = Call.of("POST", "/calls/show/" + show + "/retry", id);
    await(
        "retries have sent it again and again",
        () -> {
          Site.expect(200, door.admin().ask(retry));
          return SITE.calls("/charges", show).size() > 100;
        });
    assertThat(order(0, "--retry", show, id)).contains("tried again");
  }

  @Test
  void anOrderThatNamesNoOpenCallOfItsObjectIsRefusedAndEndsNothing() {
    holdWhileChargesGet(Verdict.FAILURE, AN_HOUR_MILLIS);
    String id = awaitCall(_ -> true);

    assertThat(order(1, "--end", show, id + "0")).contains("has no such open call");
    assertThat(order(1, "--end", "another", id)).contains("show/another has no such open call");
    assertThat(order(1, "--retry", show, "nonsense")).contains("has no such open call");
    assertThat(order(1, "--end", show, "x".repeat(5000))).contains("must be a call's id");
    assertThat(operator.expect(1, "calls", "--end=shows/x", "--call=" + id))
        .contains("no such type");
    assertThat(operator.expect(2, "calls", "--end=show/" + show)).contains("--call");

    assertThat(listed()).map(it -> Json.text(it, "id")).containsExactly(id);
  }

  private void holdWhileChargesGet(Verdict verdict, int holdMillis) {
    show = SITE.newShow(10, holdMillis);
    placement = SITE.placement(show);
    door = placement.followers().getFirst();
    operator = new Operator(door);
    SITE.provider.setPolicy(
        (path, _) -> path.endsWith("/charges") ? verdict : Verdict.of(path, true, 0));
    hold = SITE.hold(door, show, "buyer", 1);
  }

  private String order(int exit, String verb, String ofShow, String id) {
    return operator.expect(exit, "calls", verb + "=show/" + ofShow, "--call=" + id);
  }

  private List<JsonNode> listed() {
    return door.askAdmin("/calls").json().required("calls").valueStream().toList();
  }

  private String awaitCall(Predicate<JsonNode> wanted) {
    await("the charge is listed", () -> listed().stream().anyMatch(wanted));
    return Json.text(listed().getFirst(), "id");
  }

  private void awaitGauge(int calls) {
    String line = "holdfast_calls_in_doubt " + calls + "(\\.0)?";
    await(
        line,
        () ->
            placement.owner().askAdmin("/metrics").body().lines().anyMatch(it -> it.matches(line)));
  }
}
