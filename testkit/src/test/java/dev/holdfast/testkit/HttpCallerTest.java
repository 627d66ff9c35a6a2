package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Call;
import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Timers;
import dev.holdfast.testkit.Service.Response;
import java.net.URI;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpCallerTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(HttpCallerTest::define);

  record Charge(String state) {}

  static final class Till {
    final Context self;
    final Cell<String> notes;
    final Cell<Call> last;
    final Timers timers;
    final HttpCaller<String> charges;

    Till(Context self) {
      this.self = self;
      notes = self.cell("notes", String.class);
      last = self.cell("last", Call.class);
      timers = self.timers("late", this::note);
      charges = self.httpCaller("charged", "bank", String.class, this::charged);
    }

    Call charge(String order) {
      CallRequest request =
          CallRequest.post("/v1/charges")
              .withQuery("expand", "card & owner")
              .withHeader("Bank-Version", "2")
              .withForm("amount", "500")
              .withForm("order", order)
              .withDeadline(ofSeconds(30));
      return charges.start(request, order);
    }

    void charged(String order, CallResult result) {
      switch (result) {
        case CallResult.Answered it -> note(it.status() + " " + it.body(Charge.class).state());
        case CallResult.Expired it -> note("expired after " + it.lastFailure());
      }
      note(result.mayHaveTakenEffect() ? "may be charged" : "not charged");
      if (order.equals("inspect") && result instanceof CallResult.Answered answer) {
        note(answer.headers().first("Request-Id").orElseThrow());
        cancel();
      }
    }

    Reply run(Request request) {
      for (String step : request.formValues("do")) {
        switch (step) {
          case "cancel" -> cancel();
          case "guard" -> timers.set("timer", ofSeconds(8), List.of(last.get().orElseThrow()));
          case "throw" -> throw new IllegalStateException("asked for");
          default -> last.set(charge(step));
        }
      }
      return Reply.noContent();
    }

    void cancel() {
      note(self.cancel(last.get().orElseThrow()).name());
    }

    void note(String text) {
      notes.set(notes.get().map(it -> it + "; ").orElse("") + text);
    }
  }

  @Test
  void anHttpCallerFinishesTheCallsThatAnEarlierJarMadeUnderItsName() {
    assertThat(statusAfterBecomingAnHttpCaller(Set.of(200, 204))).isEqualTo(200);
  }

  @Test
  void oneThatCouldNotKnowTheirStatusesIsRefused() {
    assertThatThrownBy(() -> statusAfterBecomingAnHttpCaller(Set.of(200, 402)))
        .hasMessageContaining("desk/sent with httpCaller, where an earlier jar had calls");
  }

  private int statusAfterBecomingAnHttpCaller(Set<Integer> answers) {
    var mail =
        Destination.at("mail", URI.create("https://mail.example")).withAnswers(answers::contains);
    cluster.upgradeTo(app -> {
      define(app);
      app.destination(mail);
      app.type("desk", self -> self.calls("sent", "mail", String.class, Void.class, (_, _) -> {}))
          .post(
              "/desks/{id}",
              (letters, _) -> {
                letters.post("/letters", "hello");
                return Reply.noContent();
              });
    });
    cluster.post("/desks/a", "");
    cluster.upgradeTo(app -> {
      define(app);
      app.destination(mail);
      app.type(
              "desk",
              self -> {
                Cell<Integer> status = self.cell("status", Integer.class);
                self.httpCaller(
                    "sent",
                    "mail",
                    String.class,
                    (_, result) -> status.set(((CallResult.Answered) result).status()));
                return status;
              })
          .get("/desks/{id}", (status, _) -> Reply.ok(status.get().orElse(0)));
    });
    cluster.service("mail").answer(_ -> "{}");
    cluster.advance(ofSeconds(10));
    return cluster.get("/desks/a").as(Integer.class);
  }

  private static void define(Definition app) {
    app.destination(
        Destination.at("bank", URI.create("https://bank.example"))
            .withBearerToken(Path.of("/run/secrets/bank"))
            .withAnswers(status -> status == 200 || status == 402));
    app.type("till", Till::new)
        .post("/tills/{id}", Till::run)
        .get("/tills/{id}", (it, _) -> Reply.text("text/plain", it.notes.get().orElse("")));
  }

  @Test
  void theNextOwnerSendsTheWholeRequestAndItsHandlerSeesTheWholeResponse() {
    run("do=inspect");
    cluster.crashOwner();
    bank().answer(_ -> new Response(200, new Charge("paid")).withHeader("Request-Id", "r1"));

    assertThat(notesAfter(5)).isEqualTo("200 paid; may be charged; r1; TOO_LATE");
    assertThat(bank().calls()).hasSize(1);
    Service.Call call = bank().calls().getFirst();
    assertThat(call.path()).isEqualTo("/v1/charges?expand=card%20%26%20owner");
    assertThat(call.body()).isEqualTo("amount=500&order=inspect");
    assertThat(call.form("amount")).hasValue("500");
    assertThat(call.headers().first("Bank-Version")).hasValue("2");
    assertThat(call.headers().first("Content-Type")).hasValue("application/x-www-form-urlencoded");
  }

  @Test
  void anAnswerIsReadInItsDeclaredCharset() {
    byte[] latin = "{\"state\":\"payé\"}".getBytes(ISO_8859_1);
    bank()
        .answer(
            _ -> new Response(200, latin).withHeader("Content-Type", "text/json;charset=latin1"));
    run("do=a");

    assertThat(notesAfter(1)).isEqualTo("200 payé; may be charged");
  }

  @ParameterizedTest
  @CsvSource({"401, not charged", "502, may be charged"})
  void aDeclineSaysWhetherAnEarlierAttemptMayHaveTakenEffect(int earlier, String verdict) {
    bank().answer(_ -> new Response(bank().attempts() == 1 ? earlier : 429, ""));
    run("do=a");
    assertThat(notesAfter(1)).isEmpty();
    bank().answer(_ -> new Response(402, new Charge("declined")));

    assertThat(notesAfter(5)).isEqualTo("402 declined; " + verdict);
  }

  @ParameterizedTest
  @CsvSource({"429, not charged", "503, may be charged"})
  void aCallExpiresAtItsDeadlineEvenIfItWasToldToWaitLonger(int status, String verdict) {
    bank().answer(_ -> new Response(status, "").withHeader("Retry-After", "600"));
    run("do=a");

    assertThat(notesAfter(29)).isEmpty();
    assertThat(notesAfter(2)).isEqualTo("expired after status " + status + "; " + verdict);
    assertThat(bank().attempts()).isOne();
  }

  @Test
  void aCallInDoubtBlocksItsTimerUntilItExpiresAsOneThatMayHaveTakenEffect() {
    run("do=a&do=guard");
    cluster.crashOwner();

    // An attempt that the former owner sent just before the deadline has its whole time-out.
    assertThat(notesAfter(39)).isEmpty();
    assertThat(notesAfter(3)).startsWith("expired").endsWith("; may be charged; timer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAfterIsObeyedEvenByACallThatBlocksATimer(boolean asDate) {
    run("do=a&do=guard");
    cluster.crashOwner();
    String date = RFC_1123_DATE_TIME.format(cluster.now().plusSeconds(16).atOffset(ZoneOffset.UTC));
    bank().answer(_ -> new Response(429, "").withHeader("Retry-After", asDate ? date : "15"));
    int before = bank().attempts();

    assertThat(notesAfter(14)).isEmpty();
    assertThat(bank().attempts()).isEqualTo(before + 1);
    bank().answer(_ -> new Charge("paid"));
    assertThat(notesAfter(6)).isEqualTo("200 paid; may be charged; timer");
  }

  @Test
  void aCallThatIsCancelledInItsOwnTurnIsNeverSent() {
    bank().answer(_ -> new Charge("paid"));
    run("do=a&do=cancel&do=cancel");

    assertThat(notesAfter(5)).isEqualTo("NO_EFFECT; TOO_LATE");
    assertThat(bank().attempts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"400, NO_EFFECT", "500, MAY_HAVE_TAKEN_EFFECT"})
  void aCancelledCallIsNotRepeatedByTheNextOwner(int status, String verdict) {
    bank().answer(_ -> new Response(status, "").withHeader("Retry-After", "5"));
    run("do=a");
    cluster.advance(ofSeconds(1));
    run("do=cancel");
    cluster.crashOwner();

    assertThat(notesAfter(40)).isEqualTo(verdict);
    assertThat(bank().attempts()).isOne();
  }

  @Test
  void cancellingACallUnderWayDropsItsAnswer() {
    bank().answer(_ -> new Charge("paid"));
    run("do=a");
    run("do=cancel");

    assertThat(notesAfter(5)).isEqualTo("MAY_HAVE_TAKEN_EFFECT");
    assertThat(bank().calls()).hasSize(1);
  }

  @Test
  void cancellingACallInDoubtFreesItsTimer() {
    run("do=a&do=guard");
    cluster.crashOwner();
    assertThat(notesAfter(12)).isEmpty();
    run("do=cancel");

    assertThat(notesAfter(1)).isEqualTo("MAY_HAVE_TAKEN_EFFECT; timer");
  }

  @Test
  void aCancellationIsUndoneWithItsTurn() {
    run("do=a");
    assertThat(cluster.post("/tills/t", "do=cancel&do=throw").status()).isEqualTo(500);
    bank().answer(_ -> new Charge("paid"));

    assertThat(notesAfter(5)).isEqualTo("200 paid; may be charged");
  }

  private Service bank() {
    return cluster.service("bank");
  }

  private void run(String steps) {
    assertThat(cluster.post("/tills/t", steps).status()).isEqualTo(204);
  }

  private String notesAfter(int seconds) {
    cluster.advance(ofSeconds(seconds));
    return cluster.get("/tills/t").body();
  }
}
