package dev.holdfast.bench.audit;

import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Digests;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that each account has exactly the tickets of the paid holds that named it, each date's in
 * the order of payment, and that every read of it during the run showed a beginning of that list.
 */
final class TicketAudit {
  /** A ticket as an account lists it. {@code hold} is the hash of the hold's id. */
  record Ticket(int show, long hold, long paidAt) {}

  private final Accounts accounts;
  private final Map<Integer, ShowAudit> dates;
  private final int[] expected;
  private final BitSet named = new BitSet();
  private final Map<Integer, List<Fact.AccountRead>> readsByAccount;

  TicketAudit(Accounts accounts, Map<Integer, ShowAudit> dates, List<Fact.AccountRead> reads) {
    this.accounts = accounts;
    this.dates = dates;
    this.expected = new int[accounts.last() + 1];
    this.readsByAccount =
        reads.stream().collect(Collectors.groupingBy(read -> (int) read.account()));
    for (var date : dates.entrySet()) {
      for (var hold : date.getValue().history().holds()) {
        int account = accounts.of(date.getKey(), hold.buyer);
        named.set(account);
        if (hold.paidAt != 0) expected[account]++;
      }
    }
    readsByAccount.keySet().forEach(named::set);
    named.clear(Accounts.NONE);
  }

  /** Every account that a hold named, paid or not, or that was read. */
  IntStream accountsInPlay() {
    return named.stream();
  }

  int ticketsExpected(int account) {
    return expected[account];
  }

  /** Any thread may check an account. */
  void check(int account, List<Ticket> tickets, Complaints wrong) {
    if (tickets.size() != expected[account]) {
      wrong.accept(
          Check.TICKET,
          "it has " + tickets.size() + " tickets for " + expected[account] + " paid holds");
    }
    var lastPaidAtByShow = new HashMap<Integer, Long>();
    long[] digests = new long[tickets.size() + 1];
    for (int i = 0; i < tickets.size(); i++) {
      var ticket = tickets.get(i);
      digests[i + 1] =
          Digests.withTicket(digests[i], ticket.show(), ticket.hold(), ticket.paidAt());
      var before = lastPaidAtByShow.put(ticket.show(), ticket.paidAt());
      if (!isOf(account, ticket)) {
        wrong.accept(Check.TICKET, "no paid hold of its own explains " + ticket);
      } else if (before != null && before >= ticket.paidAt()) {
        wrong.accept(
            Check.TICKET, ticket + " came again or out of order, after one paid at " + before);
      }
    }
    for (var read : readsByAccount.getOrDefault(account, List.of())) {
      if (read.tickets() > tickets.size() || read.digest() != digests[(int) read.tickets()]) {
        wrong.accept(
            Check.TICKET,
            "a read showed " + read.tickets() + " tickets that its list does not begin with");
      } else {
        long lag =
            read.tickets() == tickets.size() ? 0 : lag(read, tickets.get((int) read.tickets()));
        synchronized (wrong.findings()) {
          wrong
              .findings()
              .timeline()
              .record(Traffic.HOT, Measure.TICKET_LAG, read.sentMicros(), read.sentMicros() + lag);
        }
      }
    }
  }

  private boolean isOf(int account, Ticket ticket) {
    var date = dates.get(ticket.show());
    var hold = date == null ? null : date.history().at(ticket.paidAt());
    return hold != null
        && hold.paidAt == ticket.paidAt()
        && hold.id == ticket.hold()
        && accounts.of(ticket.show(), hold.buyer) == account;
  }

  private long lag(Fact.AccountRead read, Ticket missing) {
    var date = dates.get(missing.show());
    return date == null
        ? 0
        : Math.max(0, read.sentMicros() - date.chronology().notAfter(missing.paidAt()));
  }
}
