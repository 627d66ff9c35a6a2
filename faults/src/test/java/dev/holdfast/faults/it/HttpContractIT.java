package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.awaitState;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.expectProblem;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Larkfield's routes, line by line. Requests go round the nodes, one of which has no replica. */
class HttpContractIT {
  @AutoClose private static final Site SITE = new Site("contract", "--nodes=4");

  private static int turn;

  private final String show = SITE.newShow(100, 3_600_000);
  private final String path = "/shows/" + show;

  /** Asserts that an answer has at least these fields, written with single quotes. */
  @SuppressWarnings("AnnotateFormatMethod") // That annotation is not on the class path.
  static void expectFields(JsonNode answer, String fields, Object... values) {
    assertThat(answer.properties())
        .containsAll(Json.parse(fields.formatted(values).replace('\'', '"')).properties());
  }

  @Test
  void aShowIsMadeOnceAndKeepsItsSettings() {
    String fresh = SITE.newName();

    Answer made = expect(201, ask(Call.of("PUT", "/shows/" + fresh, "{\"seats\":7}")));

    expectFields(made.json(), "{'version':0}");
    assertThat(made.contentType()).startsWith("application/json");
    expectFields(expect(200, ask(Call.createShow(fresh, 7, 120_000))).json(), "{'version':0}");
    expectProblem(409, "show_exists", ask(Call.createShow(fresh, 8, 120_000)));
    expectProblem(409, "show_exists", ask(Call.createShow(fresh, 7, 120_001)));
    expectFields(get("/shows/" + fresh), "{'seats':7,'free':7,'held':0,'sold':0,'version':0}");
  }

  @Test
  void settingsMayReachTheirLimitsAndNotPassThem() {
    String largest = SITE.newShow(4_000_000, 86_400_000);
    SITE.newShow(1, 100);
    SITE.buy(next(), largest, 3_999_999);

    for (int[] bad :
        new int[][] {{0, 100}, {-1, 100}, {4_000_001, 100}, {1, 99}, {1, 86_400_001}}) {
      expectProblem(400, "bad_request", ask(Call.createShow("refused", bad[0], bad[1])));
    }
    expectProblem(400, "bad_request", ask(Call.of("PUT", "/shows/refused", "{}")));
    expectProblem(404, "not_found", ask(Call.get("/shows/refused")));
  }

  @Test
  void idsFollowTheirPattern() {
    for (String good : List.of("A.z_0-9", "...", "a".repeat(128))) {
      expect(201, ask(Call.createShow(good, 1, 100)));
    }
    for (String bad :
        List.of("a".repeat(129), ".", "..", "%2E%2E", "a%20b", "a%2Fb", "%C3%A9", "a%00")) {
      assertThat(ask(Call.createShow(bad, 1, 100)).status()).as(bad).isIn(400, 404);
    }
  }

  @Test
  void aHoldTakesAllItsSeatsOrNone() {
    Answer granted = expect(201, ask(Call.hold(show, "unlucky", 2, 3)));
    String hold = granted.text("hold");
    Answer refused = ask(Call.hold(show, "rival", 1, 2));

    assertThat(hold).matches("[A-Za-z0-9._-]{1,128}");
    expectFields(granted.json(), "{'seats':[2,3],'version':1}");
    expectProblem(409, "seat_taken", refused);
    expectFields(refused.json(), "{'version':1}");
    expectFields(get(path + "/seats/1"), "{'state':'free','hold':null,'version':1}");
    expectFields(get(path + "/seats/2"), "{'state':'held','hold':'%s','version':1}", hold);
    expectFields(get(path), "{'seats':100,'free':98,'held':2,'sold':0,'version':1}");
    expectFields(
        get(path + "/holds/" + hold),
        "{'hold':'%s','buyer':'unlucky','seats':[2,3],'state':'held','heldAt':1,'paidAt':null,'endedAt':null,'version':1}",
        hold);
  }

  @Test
  void aHoldMayHaveSixteenSeats() {
    expect(201, ask(Call.hold(show, "ann", IntStream.range(84, 100).toArray())));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'buyer':'b','seats':[]}",
        "{'buyer':'b','seats':[0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16]}",
        "{'buyer':'b','seats':[1,1]}",
        "{'buyer':'b','seats':[1,100]}",
        "{'buyer':'b','seats':[-1]}",
        "{'buyer':'b','seats':[1.5]}",
        "{'buyer':'b','seats':[null]}",
        "{'buyer':'b','seats':[4294967297]}",
        "{'buyer':'b','seats':'1'}",
        "{'buyer':'b','seats':[1],'account':'not an id'}",
        "{'buyer':'b','seats':[1],'account':'..'}",
        "{'buyer':'b'}",
        "{'seats':[1]}",
        "{'buyer':'b','seats':[1]",
        "{'buyer':'b','seats':[1]} and more",
        "[]",
        "null",
        ""
      })
  void aBadHoldIsRefusedAndChangesNothing(String body) {
    expectProblem(
        400, "bad_request", ask(Call.of("POST", path + "/holds", body.replace('\'', '"'))));

    expectFields(get(path), "{'free':100,'version':0}");
  }

  @Test
  void whatDoesNotExistIsNotFound() {
    for (String missing :
        List.of(
            "/shows/none",
            "/shows/none/holds",
            "/shows/none/seats/0",
            "/shows/none/holds/h",
            path + "/holds/none",
            path + "/seats/100",
            path + "/nothing",
            "/nothing")) {
      expectProblem(404, "not_found", ask(Call.get(missing)));
    }
    expectProblem(404, "not_found", ask(Call.hold("none", "ann", 1)));
    expectProblem(404, "not_found", ask(Call.release(show, "none")));
  }

  @Test
  void aReleaseFreesTheSeatsOnceAndTheHoldIsNeverForgotten() {
    String hold = SITE.buy(next(), show, 5);
    expectFields(get(path + "/seats/5"), "{'state':'sold','hold':'%s','version':2}", hold);
    expectFields(get(path), "{'free':99,'held':0,'sold':1}");
    String record = "{'state':'released','heldAt':1,'paidAt':2,'endedAt':3,'version':3}";

    expectFields(expect(200, ask(Call.release(show, hold))).json(), record);

    expectFields(expect(200, ask(Call.release(show, hold))).json(), record);
    expectFields(get(path + "/holds/" + hold), record);
    expectFields(get(path + "/seats/5"), "{'state':'free','hold':null,'version':3}");
    assertThat(SITE.hold(next(), show, "bob", 5)).isNotEqualTo(hold);
  }

  @Test
  void holdsAreListedInPagesByHeldAt() {
    List<String> holds =
        IntStream.range(0, 5).mapToObj(seat -> SITE.buy(next(), show, seat)).toList();

    assertThat(listed("")).isNotEmpty().isEqualTo(holds.subList(0, listed("").size()));
    assertThat(listed("?limit=1")).containsExactly(holds.get(0));
    assertThat(listed("?after=3&limit=1")).containsExactly(holds.get(2));
    assertThat(listed("?after=4&limit=1")).containsExactly(holds.get(2));
    assertThat(listed("?after=8&limit=10000")).containsExactly(holds.get(4));
    expectFields(get(path + "/holds?after=9"), "{'holds':[],'version':10}");
    expectFields(
        get(path + "/holds").get("holds").get(0), "{'state':'paid','paidAt':2,'version':10}");
    for (String bad : List.of("limit=10001", "limit=x", "after=x")) {
      expectProblem(400, "bad_request", ask(Call.get(path + "/holds?" + bad)));
    }
  }

  @Test
  void aPageHasAtMostAThousandHoldsUnlessAskedForMore() {
    String large = SITE.newShow(1001, 3_600_000);
    IntStream.range(0, 1001)
        .parallel()
        .forEach(seat -> SITE.hold(SITE.node(seat % 4), large, "ann", seat));

    assertThat(get("/shows/" + large + "/holds").get("holds").size()).isBetween(1, 1000);
  }

  @Test
  void anAccountListsItsPaidHoldsInOrderEvenAfterARelease() {
    String account = SITE.newName();
    String tickets = "/accounts/" + account;
    expectFields(get(tickets), "{'tickets':[]}");

    String first = expect(201, ask(Call.holdOnAccount(show, "ann", account, 1))).text("hold");
    awaitState(next(), show, first, "paid");
    ask(Call.release(show, first));
    String declined = expect(201, ask(Call.holdOnAccount(show, "poor", account, 2))).text("hold");
    awaitState(next(), show, declined, "declined");
    String last = expect(201, ask(Call.holdOnAccount(show, "ann", account, 3))).text("hold");

    await("two tickets have come", () -> get(tickets).get("tickets").size() >= 2);
    JsonNode list = get(tickets).get("tickets");
    assertThat(list).hasSize(2);
    expectFields(list.get(0), "{'show':'%s','hold':'%s','paidAt':2}", show, first);
    expectFields(list.get(1), "{'show':'%s','hold':'%s','paidAt':7}", show, last);
  }

  @Test
  void aRepeatOnAnyNodeGetsTheFirstAnswerWithItsOldVersion() {
    Call hold = Call.hold(show, "unlucky", 1).withKey("hold");
    Answer granted = expect(201, ask(hold));
    Call release = Call.release(show, granted.text("hold")).withKey("release");
    Answer released = expect(200, ask(release));
    SITE.buy(next(), show, 2);

    for (Node node : SITE.cluster.nodes()) {
      assertThat(expect(201, insist(node, hold)).json()).isEqualTo(granted.json());
      assertThat(expect(200, insist(node, release)).json()).isEqualTo(released.json());
    }
    expectFields(get(path), "{'version':4}");
  }

  @Test
  void aKeyBelongsToOneShowAndOneRequestByteForByte() {
    Call call = Call.hold(show, "unlucky", 1).withKey("key");
    String hold = expect(201, ask(call)).text("hold");

    for (Call other :
        List.of(
            Call.hold(show, "unlucky", 2),
            Call.of("POST", call.path(), call.body() + " "),
            Call.release(show, hold))) {
      expectProblem(422, "key_reused", ask(other.withKey("key")));
    }
    expectFields(get(path), "{'version':1}");
    SITE.hold(next(), show, "unlucky", 2);
    expect(200, ask(Call.release(show, hold).withKey("release")));
    expectProblem(422, "key_reused", ask(Call.release(show, "another").withKey("release")));
    expect(201, ask(Call.hold(SITE.newShow(), "bob", 9).withKey("key")));
  }

  @Test
  void withoutAKeyEachRequestIsNew() {
    Call call = Call.hold(show, "unlucky", 1);
    expect(201, ask(call));

    expectProblem(409, "seat_taken", ask(call));
  }

  @Test
  void aBuyerWhoWasRefusedIsNotChargedByAnotherAttempt() {
    String hold = SITE.buy(next(), show, 1);
    Call first = Call.hold(show, "bob", 1).withKey("key");
    Answer refused = expect(409, ask(first));
    expect(200, ask(Call.release(show, hold)));

    assertThat(expect(409, ask(first)).json()).isEqualTo(refused.json());

    expectFields(get(path), "{'free':100,'version':3}");
  }

  private List<String> listed(String query) {
    return get(path + "/holds" + query)
        .get("holds")
        .valueStream()
        .map(it -> Json.text(it, "hold"))
        .toList();
  }

  private static JsonNode get(String path) {
    return read(next(), path).json();
  }

  private static Answer ask(Call call) {
    return insist(next(), call);
  }

  private static Node next() {
    return SITE.node(turn++ % 4);
  }
}
