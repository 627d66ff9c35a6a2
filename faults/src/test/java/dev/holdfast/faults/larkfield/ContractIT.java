package dev.holdfast.faults.larkfield;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.MapMessage;
import dev.holdfast.faults.http.Watcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Larkfield's contract, answer by answer, with nothing failing. In JSON here, ' stands for ". */
@Timeout(300)
class ContractIT {
  private static final int A_DAY = 86_400_000;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static Theatre theatre;
  private static int shows;
  private static int requests;

  private String show;
  private String path;

  @BeforeAll
  static void open(@TempDir Path folder) {
    theatre = new Theatre(folder);
  }

  @AfterAll
  static void close() {
    theatre.close();
  }

  @BeforeEach
  void nameShow() {
    show = "show-" + ++shows;
    path = "/shows/" + show;
  }

  @Test
  void aShowIsCreatedOnce() {
    expect(put("{'seats':10}"), 201, "{'version':0}");
    expect(put("{'seats':10,'holdMillis':120000}"), 200, "{'version':0}");
    expectProblem(put("{'seats':11}"), 409, "show_exists");
    expectProblem(put("{'seats':10,'holdMillis':100}"), 409, "show_exists");
    expect(get(""), 200, "{'seats':10,'free':10,'held':0,'sold':0,'version':0}");
  }

  @Test
  void aShowThatWasNeverCreatedIsNotFound() {
    for (String rest : List.of("", "/holds", "/holds/h1", "/seats/0")) {
      expectProblem(get(rest), 404, "not_found");
    }
    expectProblem(Call.hold(show, "b1", 0), 404, "not_found");
    expectProblem(Call.release(show, "h1"), 404, "not_found");
  }

  @Test
  void badRequestsChangeNothing() {
    for (String body :
        List.of("{}", "{'seats':0}", "{'seats':'9'}", "{'seats':9,'holdMillis':9}")) {
      expectProblem(put(body), 400, "bad_request");
    }
    ask(Call.createShow(show, 10, A_DAY));
    for (String seats : List.of("[]", "[10]", "[-1]", "[1,1]", "[1.5]", "[null]", "null", "3")) {
      String body = quoted("{'buyer':'b1','seats':" + seats + "}");
      expectProblem(Call.of("POST", path + "/holds", body), 400, "bad_request");
    }
    expectProblem(Call.of("POST", path + "/holds", quoted("{'seats':[1]}")), 400, "bad_request");
    expectProblem(Call.holdOnAccount(show, "b1", "..", 1), 400, "bad_request");
    for (String rest :
        List.of("/holds?limit=0", "/holds?limit=10001", "/holds?after=x", "/seats/x")) {
      expectProblem(get(rest), 400, "bad_request");
    }
    for (String rest : List.of("/seats/10", "/seats/-1", "/seats/4294967297", "/holds/none")) {
      expectProblem(get(rest), 404, "not_found");
    }
    assertThat(ask(get("")).integer("version")).isZero();
  }

  @Test
  void aHoldIsAllOrNothing() {
    theatre.unanswered.add(show);
    ask(Call.createShow(show, 4_000_000, A_DAY));

    expect(
        Call.hold(show, "b1", 3_999_999, 2), 201, "{'hold':'h1','seats':[3999999,2],'version':1}");
    Answer taken = expectProblem(Call.hold(show, "b2", 1, 2), 409, "seat_taken");

    assertThat(taken.integer("version")).isEqualTo(1);
    expect(get("/seats/1"), 200, "{'state':'free','hold':null,'version':1}");
    expect(get("/seats/2"), 200, "{'state':'held','hold':'h1','version':1}");
    expect(get(""), 200, "{'seats':4000000,'free':3999998,'held':2,'sold':0,'version':1}");
  }

  @Test
  void anApprovedHoldIsPaidAndItsTicketOutlivesItsRelease() {
    String account = "account-" + shows;
    expect(Call.get("/accounts/" + account), 200, "{'tickets':[]}");
    ask(Call.createShow(show, 10, A_DAY));
    ask(Call.holdOnAccount(show, "b1", account, 4));
    awaitVersion(2);
    expect(get("/holds/h1"), 200, record("b1", "paid", "2", "null", 2));
    expect(get("/seats/4"), 200, "{'state':'sold','hold':'h1','version':2}");

    expect(Call.release(show, "h1"), 200, record("b1", "released", "2", "3", 3));
    expect(Call.release(show, "h1"), 200, record("b1", "released", "2", "3", 3));

    expect(get("/seats/4"), 200, "{'state':'free','hold':null,'version':3}");
    awaitPayment("/charges", "'hold':'h1','buyer':'b1','seats':[4],'version':1");
    awaitPayment("/refunds", "'hold':'h1','version':3");
    JsonNode tickets = json("{'tickets':[{'show':'" + show + "','hold':'h1','paidAt':2}]}");
    await()
        .atMost(PATIENCE)
        .until(() -> ask(Call.get("/accounts/" + account)).json().equals(tickets));
  }

  @Test
  void aDeclinedHoldFreesItsSeats() {
    ask(Call.createShow(show, 10, A_DAY));
    ask(Call.hold(show, "broke", 4));
    awaitVersion(2);

    expect(Call.release(show, "h1"), 200, record("broke", "declined", "null", "2", 2));
    expect(Call.hold(show, "b2", 4), 201, "{'hold':'h3','seats':[4],'version':3}");
  }

  @Test
  void anUnansweredHoldExpiresAndItsChargeThenChangesNothing() {
    theatre.unanswered.add(show);
    ask(Call.createShow(show, 10, 100));
    ask(Call.hold(show, "b1", 4));
    awaitPayment("/refunds", "'hold':'h1','version':2");

    theatre.unanswered.remove(show);
    awaitPayment("/charges", "'hold':'h1','buyer':'b1','seats':[4],'version':1");

    await()
        .during(Duration.ofMillis(300))
        .atMost(PATIENCE)
        .untilAsserted(
            () -> expect(get("/holds/h1"), 200, record("b1", "expired", "null", "2", 2)));
  }

  @Test
  void holdsAreListedInTheOrderThatTheyWereMade() {
    theatre.unanswered.add(show);
    ask(Call.createShow(show, 20, A_DAY));
    for (int seat = 11; seat >= 0; seat--) {
      ask(Call.hold(show, "b1", seat));
    }

    assertThat(heldAts("")).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12);
    assertThat(heldAts("?after=8&limit=3")).containsExactly(9, 10, 11);
    expect(get("/holds?after=12"), 200, "{'holds':[],'version':12}");
  }

  @Test
  void aWatcherOnAnyNodeStartsFreshAndFollows() throws InterruptedException {
    theatre.unanswered.add(show);
    ask(Call.createShow(show, 1_000, A_DAY));
    int version = 0;
    for (var node : theatre.cluster.nodes()) {
      ask(Call.hold(show, "b1", version++));
      var messages = new LinkedBlockingQueue<byte[]>();
      try (var _ = new Watcher(node.http().address(), show, messages::add)) {
        MapMessage whole = MapMessage.decode(messages.take());
        assertThat(whole.isWhole()).isTrue();
        assertThat(whole.version()).isEqualTo(version);
        assertThat(whole.states()).hasSize(version);

        ask(Call.hold(show, "b1", version));

        assertThat(MapMessage.decode(messages.take()))
            .isEqualTo(new MapMessage(version, version + 1, Map.of(version++, 1)));
      }
    }
  }

  /** Each request goes to the next node. */
  private static Answer ask(Call call) {
    return theatre.cluster.nodes().get(requests++ % 3).ask(call);
  }

  private static void expect(Call call, int status, String body) {
    Answer answer = ask(call);
    assertThat(answer.status()).as("%s gives %s", call, answer).isEqualTo(status);
    assertThat(answer.json()).isEqualTo(json(body));
  }

  private static Answer expectProblem(Call call, int status, String code) {
    Answer answer = ask(call);
    assertThat(answer.status()).as("%s gives %s", call, answer).isEqualTo(status);
    assertThat(answer.contentType()).isEqualTo("application/problem+json");
    assertThat(answer.text("code")).isEqualTo(code);
    return answer;
  }

  private void awaitVersion(int version) {
    await().atMost(PATIENCE).until(() -> ask(get("")).integer("version") == version);
  }

  private void awaitPayment(String kind, String fields) {
    JsonNode body = json("{'show':'" + show + "'," + fields + "}");
    await()
        .atMost(PATIENCE)
        .until(() -> theatre.payments.stream().anyMatch(it -> isAnswered(it, kind, body)));
  }

  private static boolean isAnswered(Payment payment, String kind, JsonNode body) {
    return payment.status() == 200
        && payment.path().equals(kind)
        && Json.parse(payment.request()).equals(body);
  }

  private List<Integer> heldAts(String query) {
    JsonNode holds = ask(get("/holds" + query)).json().required("holds");
    return holds.valueStream().map(hold -> Json.integer(hold, "heldAt")).toList();
  }

  private static String record(
      String buyer, String state, String paidAt, String endedAt, int version) {
    return "{'hold':'h1','buyer':'%s','seats':[4],'state':'%s','heldAt':1,".formatted(buyer, state)
        + "'paidAt':%s,'endedAt':%s,'version':%d}".formatted(paidAt, endedAt, version);
  }

  private Call get(String rest) {
    return Call.get(path + rest);
  }

  private Call put(String body) {
    return Call.of("PUT", path, quoted(body));
  }

  private static JsonNode json(String text) {
    return Json.parse(quoted(text));
  }

  private static String quoted(String text) {
    return text.replace('\'', '"');
  }
}
