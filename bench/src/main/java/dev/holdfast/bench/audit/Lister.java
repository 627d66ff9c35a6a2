package dev.holdfast.bench.audit;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.wire.Body;
import dev.holdfast.bench.wire.HoldState;
import dev.holdfast.bench.wire.Web;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads the final state of shows and accounts through the public API, from whichever nodes answer.
 */
final class Lister {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  private static final int PAGE_HOLDS = 10_000;

  /** How long to wait for a read, or for a show that still has unpaid holds to change. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** An abandoned hold that is in doubt ends with its answer, which comes 2 s after its time. */
  private static final Duration PAST_ITS_TIME = Duration.ofSeconds(5);

  private final Setup setup;
  private final Duration restPatience;
  private final AtomicInteger turn = new AtomicInteger();
  private final Set<URI> failed = ConcurrentHashMap.newKeySet();

  /** When a ticket that was missing last came. Waiting for the others goes on while they come. */
  private volatile long ticketsCameNanos;

  private volatile boolean gaveUp;

  /** The cluster has stopped answering, so what is still unread cannot be audited. */
  static final class UnreadableException extends Exception {}

  Lister(Setup setup) {
    this(setup, PATIENCE);
  }

  Lister(Setup setup, Duration restPatience) {
    this.setup = setup;
    this.restPatience = restPatience;
  }

  long version(int show, Complaints wrong) throws InterruptedException, UnreadableException {
    return read("/shows/" + setup.names().of(show), wrong).version;
  }

  /** Waits until the show has come to rest, lists it, and starts its audit. */
  ShowAudit list(int show, int seats, Complaints wrong)
      throws InterruptedException, UnreadableException {
    var path = "/shows/" + setup.names().of(show);
    long allDueNanos =
        System.nanoTime() + PAST_ITS_TIME.plusMillis(setup.plan().holdMillis(show)).toNanos();
    var counts = awaitRest(path, restPatience.toNanos(), wrong);
    var holds = holds(path, show, counts.version, wrong);
    long leftNanos = allDueNanos - System.nanoTime();
    if (setup.plan().payments() && counts.held > 0 && leftNanos > 0 && awaitOnlyTheirTime(holds)) {
      counts = awaitRest(path, leftNanos, wrong);
      holds = holds(path, show, counts.version, wrong);
    }
    var audit =
        new ShowAudit(setup.plan(), show, new History(seats, counts.version, holds, wrong), wrong);
    audit.accept(new Fact.CountsRead(counts.version, counts.free, counts.held, counts.sold));
    return audit;
  }

  /** The provider keeps silent about an abandoned hold, so a long one outlasts the patience. */
  private static boolean awaitOnlyTheirTime(List<ListedHold> holds) {
    return holds.stream().allMatch(it -> it.state != HoldState.HELD || Buyer.abandons(it.buyer));
  }

  private List<ListedHold> holds(String path, int show, long version, Complaints wrong)
      throws InterruptedException, UnreadableException {
    var holds = new ArrayList<ListedHold>();
    long after = 0;
    for (long changes = 0; changes < version; ) {
      var page = read(path + "/holds?limit=" + PAGE_HOLDS + "&after=" + after, wrong);
      long before = after;
      for (var record : Objects.requireNonNullElse(page.holds, List.<Body>of())) {
        var state = HoldState.parse(record.state);
        if (state == null || record.hold == null || record.heldAt <= after) {
          wrong.accept(
              Check.MALFORMED,
              "the listing after " + after + " has a record that is malformed or out of order");
          continue;
        }
        long buyer = Buyer.parse(show, record.buyer);
        holds.add(
            new ListedHold(
                Hashes.of(record.hold),
                buyer,
                record.seats,
                state,
                record.heldAt,
                record.paidAt,
                record.endedAt));
        changes += holds.getLast().changes();
        after = record.heldAt;
      }
      if (after == before) break;
    }
    return holds;
  }

  /** Reads an account once it has as many tickets as expected, or none is coming any more. */
  List<TicketAudit.Ticket> tickets(int account, int expected, Complaints wrong)
      throws InterruptedException, UnreadableException {
    var tickets = tickets(account, wrong);
    if (tickets.size() < expected && ticketsCameNanos == 0) ticketsCameNanos = System.nanoTime();
    while (tickets.size() < expected && System.nanoTime() - ticketsCameNanos < PATIENCE.toNanos()) {
      Thread.sleep(100);
      int before = tickets.size();
      tickets = tickets(account, wrong);
      if (tickets.size() > before) ticketsCameNanos = System.nanoTime();
    }
    return tickets;
  }

  private List<TicketAudit.Ticket> tickets(int account, Complaints wrong)
      throws InterruptedException, UnreadableException {
    var path = "/accounts/" + setup.names().ofAccount(account);
    var tickets = new ArrayList<TicketAudit.Ticket>();
    for (var page = read(path, wrong);
        page.tickets != null;
        page = read(path + "?after=" + page.next, wrong)) {
      for (var ticket : page.tickets) {
        tickets.add(
            new TicketAudit.Ticket(
                setup.names().parse(ticket.show), Hashes.of(ticket.hold), ticket.paidAt));
      }
      if (page.next <= 0 || page.tickets.isEmpty()) break;
    }
    return tickets;
  }

  private Body awaitRest(String path, long atLeastNanos, Complaints wrong)
      throws InterruptedException, UnreadableException {
    var counts = read(path, wrong);
    long deadline = System.nanoTime() + atLeastNanos;
    while (setup.plan().payments() && counts.held > 0 && System.nanoTime() - deadline < 0) {
      Thread.sleep(100);
      long before = counts.version;
      counts = read(path, wrong);
      long renewed = System.nanoTime() + restPatience.toNanos();
      if (counts.version > before && renewed - deadline > 0) deadline = renewed;
    }
    return counts;
  }

  /** A host that is gone would cost every reader a time-out on each round of the nodes. */
  private URI nextNode() {
    var nodes = setup.nodes();
    if (failed.size() > nodes.size() / 2) failed.clear();
    while (true) {
      var node = nodes.get(Math.floorMod(turn.getAndIncrement(), nodes.size()));
      if (!failed.contains(node) || failed.size() == nodes.size()) return node;
    }
  }

  private Body read(String path, Complaints wrong)
      throws InterruptedException, UnreadableException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0 && !gaveUp) {
      var node = nextNode();
      var page = Web.get(node, path, ATTEMPT_TIMEOUT).orElse(null);
      if (page != null && page.status() != 429 && page.status() != 503) {
        if (page.status() != 200)
          wrong.accept(
              Check.MALFORMED,
              "GET " + path + " was answered " + page.status() + " " + page.text());
        return Body.parse(page.body(), page.body().length);
      }
      if (page == null || page.status() == 503) failed.add(node);
      Thread.sleep(10);
    }
    gaveUp = true;
    throw new UnreadableException();
  }
}
