package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.testkit.Answer;
import dev.holdfast.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It lives here because the testkit is built after Larkfield, which the simulator runs. */
class AccountTest {
  private static final String LONG_ID = "s".repeat(1_000);

  @RegisterExtension final TestCluster cluster = TestCluster.of(AccountTest::define);

  record Page(List<Account.Ticket> tickets, Long next) {
    List<Long> paidAt() {
      return tickets.stream().map(Account.Ticket::paidAt).toList();
    }
  }

  private static void define(Definition app) {
    app.type("account", Account::new).get("/accounts/{account}", Account::tickets);
    app.type("seller", self -> self.sender(Account.TICKET))
        .post("/sellers/{id}", Integer.class, AccountTest::sell);
  }

  private static Reply sell(Sender<Account.Ticket> tickets, int first) {
    LongStream.range(first, first + 1_000)
        .forEach(paidAt -> tickets.send("a", new Account.Ticket(LONG_ID, "h", paidAt)));
    return Reply.noContent();
  }

  @Test
  void aListTooLongForOneReplyComesInPages() {
    for (int first = 0; first < 9_000; first += 1_000) {
      cluster.post("/sellers/s", first);
      cluster.advance(Duration.ofSeconds(2));
    }

    Answer first = cluster.get("/accounts/a");
    long next = first.as(Page.class).next();
    Answer rest = cluster.get("/accounts/a?after=" + next);

    assertThat(first.body().length()).isBetween((8 << 20) - 2_000, 8 << 20);
    assertThat(first.as(Page.class).paidAt()).isEqualTo(LongStream.range(0, next).boxed().toList());
    assertThat(rest.as(Page.class).paidAt())
        .isEqualTo(LongStream.range(next, 9_000).boxed().toList());
    assertThat(rest.body().contains("next")).isFalse();
    assertThat(cluster.get("/accounts/a?after=5&limit=2").as(Page.class).paidAt())
        .containsExactly(5L, 6L);
    assertThat(cluster.get("/accounts/new").body()).isEqualTo("{\"tickets\":[]}");
  }
}
