package dev.holdfast.testkit;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PendingReplyTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(PendingReplyTest::define);

  static final class Desk {
    final Context self;
    final Counter asked;
    final Cell<PendingReply> asker;

    Desk(Context self) {
      this.self = self;
      asked = self.counter("asked");
      asker = self.cell("asker", PendingReply.class);
    }

    Reply ask(Request request) {
      asked.next();
      Duration deadline = ofSeconds(request.query("seconds", 30, 0, 9999));
      PendingReply pending = self.defer(deadline, Reply.problem(409, "unanswered", "Too late."));
      asker.set(pending);
      return request.query("header").isPresent() ? pending.withHeader("A", "b") : pending;
    }

    Reply tell(Request request) {
      Reply answer = Reply.ok(request.path("word")).withHeader("Told", "yes");
      boolean inTime = self.reply(asker.get().orElseThrow(), answer);
      if (request.path("word").equals("throw")) {
        throw new IllegalStateException("as asked");
      } else if (request.path("word").equals("goodbye")) {
        self.delete();
      }
      return Reply.ok(inTime);
    }
  }

  static void define(Definition app) {
    app.type("desk", Desk::new)
        .post("/desks/{id}/ask", Desk::ask)
        .post("/desks/{id}/tell/{word}", Desk::tell)
        .get("/desks/{id}/ask", Desk::ask)
        .get("/desks/{id}/answer", (desk, _) -> desk.asker.get().orElseThrow())
        .get("/desks/{id}", (desk, _) -> Reply.ok(desk.asked.get()));
  }

  @Test
  void aClientWaitsWhileItsObjectServesOthers() {
    Exchange asking = ask();
    assertThat(timesAsked()).isEqualTo(1);
    Instant before = cluster.now();

    assertThat(tell("yes")).isTrue();

    assertThat(asking.await().as(String.class)).isEqualTo("yes");
    assertThat(asking.await().headers().first("Told")).contains("yes");
    assertThat(cluster.now()).as("it is told, and need not ask").isBefore(before.plusMillis(100));
    assertThat(tell("no")).isFalse();
    assertThat(asking.repeat()).isEqualTo(asking.await());
    assertThat(timesAsked()).isEqualTo(1);
  }

  @Test
  void everyRepeatGetsOneAnswerWheneverAnOwnerCrashes() {
    for (int i = 0; i < 20; i++) {
      Exchange asking = cluster.start("POST", "/desks/a/ask", "");
      cluster.advance(Duration.ofNanos(i * 250_000L));
      cluster.crashOwner();
      cluster.advance(ofSeconds(2));
      Exchange telling = cluster.start("POST", "/desks/a/tell/w" + i, "");
      cluster.advance(Duration.ofNanos(i * 250_000L));
      cluster.crashOwner();

      assertThat(telling.await().as(Boolean.class)).isTrue();
      assertThat(asking.await().as(String.class)).isEqualTo("w" + i);
      assertThat(asking.repeat().as(String.class)).isEqualTo("w" + i);
    }
    assertThat(timesAsked()).isEqualTo(20);
  }

  @Test
  void theDeadlineBringsItsReplyForGood() {
    Instant due = cluster.now().plusSeconds(30);
    Exchange asking = ask();
    cluster.crashOwner();

    assertThat(asking.await().code()).isEqualTo("unanswered");
    assertThat(cluster.now()).isBetween(due, due.plusMillis(100));
    assertThat(tell("late")).isFalse();
    assertThat(asking.repeat().code()).isEqualTo("unanswered");
  }

  @Test
  void aTurnThatThrowsHasNotReplied() {
    Exchange asking = ask();

    assertThat(cluster.post("/desks/a/tell/throw", "").status()).isEqualTo(500);
    assertThat(tell("yes")).isTrue();
    assertThat(asking.await().as(String.class)).isEqualTo("yes");
  }

  @Test
  void anAnswerOutlivesItsObject() {
    Exchange asking = ask();

    assertThat(tell("goodbye")).isTrue();
    cluster.crashOwner();

    assertThat(asking.repeat().as(String.class)).isEqualTo("goodbye");
    assertThat(timesAsked()).isZero();
  }

  @Test
  void aReadMayJoinTheWait() {
    ask();
    Exchange reading = cluster.start("GET", "/desks/a/answer", "");
    cluster.advance(ofMillis(100));

    assertThat(tell("yes")).isTrue();
    assertThat(reading.await().as(String.class)).isEqualTo("yes");
  }

  @Test
  void aMistakeFailsItsTurn() {
    assertThat(cluster.post("/desks/a/ask?seconds=0", "").status()).isEqualTo(500);
    assertThat(cluster.post("/desks/a/ask?seconds=1801", "").status()).isEqualTo(500);
    assertThat(cluster.post("/desks/a/ask?header", "").status()).isEqualTo(500);
    assertThat(cluster.get("/desks/a/ask").status()).isEqualTo(500);
    assertThat(timesAsked()).isZero();
  }

  private Exchange ask() {
    Exchange asking = cluster.start("POST", "/desks/a/ask", "");
    cluster.advance(ofMillis(50));
    return asking;
  }

  private boolean tell(String word) {
    return cluster.post("/desks/a/tell/" + word, "").as(Boolean.class);
  }

  private long timesAsked() {
    return cluster.get("/desks/a").as(Long.class);
  }
}
