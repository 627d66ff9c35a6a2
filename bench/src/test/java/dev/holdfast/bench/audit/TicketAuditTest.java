package dev.holdfast.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Mix;
import dev.holdfast.bench.record.Digests;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.HoldState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every buyer names the one account. Two of them paid, and the third was declined. */
class TicketAuditTest {
  private static final TicketAudit.Ticket FIRST = new TicketAudit.Ticket(0, 22, 3);
  private static final TicketAudit.Ticket SECOND = new TicketAudit.Ticket(0, 11, 4);

  private final List<Fact.AccountRead> reads = new ArrayList<>();

  @Test
  void theTicketsOfThePaidHoldsInTheOrderOfPaymentAreRight() {
    reads.add(new Fact.AccountRead(1, 0, 0, 0));
    reads.add(new Fact.AccountRead(1, 1, Digests.withTicket(0, 0, 22, 3), 0));
    assertThat(audit(1, FIRST, SECOND)).isEmpty();
  }

  @Test
  void aTicketCannotBeMissing() {
    assertThat(audit(1, FIRST)).anyMatch(wrong -> wrong.contains("1 tickets for 2 paid holds"));
  }

  @Test
  void aTicketCannotComeTwiceOrOutOfOrder() {
    assertThat(audit(1, FIRST, FIRST)).anyMatch(wrong -> wrong.contains("again or out of order"));
    assertThat(audit(1, SECOND, FIRST)).anyMatch(wrong -> wrong.contains("again or out of order"));
  }

  @Test
  void aTicketNeedsAPaidHoldThatNamedItsAccount() {
    assertThat(audit(1, FIRST, new TicketAudit.Ticket(0, 33, 6)))
        .anyMatch(wrong -> wrong.contains("no paid hold"));
    assertThat(audit(1, FIRST, new TicketAudit.Ticket(-1, 11, 4)))
        .anyMatch(wrong -> wrong.contains("no paid hold"));
    assertThat(audit(2, FIRST)).anyMatch(wrong -> wrong.contains("no paid hold"));
  }

  @Test
  void aReadDuringTheRunMustBeABeginningOfTheFinalList() {
    reads.add(new Fact.AccountRead(1, 1, Digests.withTicket(0, 0, 11, 4), 0));
    assertThat(audit(1, FIRST, SECOND)).anyMatch(wrong -> wrong.contains("does not begin with"));
  }

  private List<String> audit(int account, TicketAudit.Ticket... tickets) {
    var findings = new Findings();
    var wrong = new Complaints(findings, "account");
    var holds =
        List.of(
            new ListedHold(11, Buyer.of(1, 0, false), Block.of(1, 1), HoldState.PAID, 1, 4, 0),
            new ListedHold(22, Buyer.of(2, 0, false), Block.of(2, 1), HoldState.PAID, 2, 3, 0),
            new ListedHold(33, Buyer.of(3, 0, true), Block.of(3, 1), HoldState.DECLINED, 5, 0, 6));
    var date = new ShowAudit(Plans.small(), 0, new History(100, 6, holds, wrong), wrong);
    // So steep a law gives every buyer the first of the two accounts.
    var accounts = new Accounts(new Mix.Customers(1, 2, 50));
    new TicketAudit(accounts, Map.of(0, date), reads).check(account, List.of(tickets), wrong);
    return findings.wrongExamples();
  }
}
