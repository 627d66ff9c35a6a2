package dev.holdfast.faults.check;

import static dev.holdfast.faults.check.Promise.TICKETS;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.history.Event.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** An account must end with one ticket for each paid hold that named it, and only ever grow. */
final class TicketCheck {
  record Ticket(String show, String hold, int paidAt) {
    static Ticket parse(JsonNode json) {
      return new Ticket(
          Json.text(json, "show"), Json.text(json, "hold"), Json.integer(json, "paidAt"));
    }
  }

  private record Reading(Exchange exchange, List<Ticket> tickets) {}

  private record Debt(Ticket ticket, Exchange request) {}

  private final Findings findings;
  private final Map<String, List<Reading>> readings = new HashMap<>();
  private final Map<String, List<Debt>> debts = new HashMap<>();
  private final Set<String> auditedShows = new HashSet<>();

  TicketCheck(Findings findings) {
    this.findings = findings;
  }

  /** Takes a 200 about an account, and returns its tickets. */
  List<Ticket> add(Asked read) {
    JsonNode list = Json.parse(read.exchange().response()).required("tickets");
    List<Ticket> tickets = list.valueStream().map(Ticket::parse).toList();
    readings
        .computeIfAbsent(read.object(), _ -> new ArrayList<>())
        .add(new Reading(read.exchange(), tickets));
    return tickets;
  }

  /** Takes the tickets that a show owes. */
  void add(Case show) {
    auditedShows.add(show.dossier.show());
    for (Hold hold : show.ledger.holds()) {
      List<Asked> attempts = show.attemptsOf(hold.buyer());
      if (hold.paidAt() != Hold.NEVER && !attempts.isEmpty()) {
        Exchange request = attempts.getFirst().exchange();
        JsonNode account = Json.parse(request.request()).path("account");
        if (account.isString()) {
          debts
              .computeIfAbsent(account.stringValue(), _ -> new ArrayList<>())
              .add(new Debt(new Ticket(show.dossier.show(), hold.id(), hold.paidAt()), request));
        }
      }
    }
  }

  void run() {
    var accounts = new HashSet<>(readings.keySet());
    accounts.addAll(debts.keySet());
    for (String account : accounts) {
      List<Reading> reads = readings.getOrDefault(account, List.of());
      List<Debt> owed = debts.getOrDefault(account, List.of());
      Optional<Reading> last = reads.stream().filter(it -> it.exchange().audit()).findAny();
      if (last.isPresent()) {
        checkFinal(last.get(), owed);
        checkGrowth(reads, last.get());
      } else {
        Exchange trace = reads.isEmpty() ? owed.getFirst().request() : reads.getLast().exchange();
        findings.add(Promise.SERVICE, account + " could not be read at the end", trace);
      }
    }
  }

  private void checkFinal(Reading last, List<Debt> owed) {
    var unpaid = new HashMap<Ticket, Exchange>();
    owed.forEach(debt -> unpaid.put(debt.ticket(), debt.request()));
    var latest = new HashMap<String, Integer>();
    for (Ticket ticket : last.tickets()) {
      Integer previous = latest.put(ticket.show(), ticket.paidAt());
      if (unpaid.remove(ticket) == null && auditedShows.contains(ticket.show())) {
        findings.add(TICKETS, ticket + " came twice, or was never paid for", last.exchange());
      } else if (previous != null && previous > ticket.paidAt()) {
        findings.add(TICKETS, ticket + " came after the one paid at " + previous, last.exchange());
      }
    }
    unpaid.forEach((ticket, request) ->
        findings.add(TICKETS, ticket + " never came", request, last.exchange()));
  }

  /** The length of the list serves as an account's version. */
  private void checkGrowth(List<Reading> reads, Reading last) {
    var frontier =
        new Frontier(
            reads.stream()
                .map(it -> new Sighting(it.exchange().end(), it.tickets().size(), it.exchange()))
                .toList());
    for (Reading read : reads) {
      int length = read.tickets().size();
      if (length > last.tickets().size()
          || !read.tickets().equals(last.tickets().subList(0, length))) {
        findings.add(
            Promise.NO_LOST_EFFECT,
            "an account's final list does not start with these tickets",
            read.exchange(),
            last.exchange());
      }
      frontier
          .beyond(length, read.exchange().start())
          .ifPresent(seen ->
              findings.add(
                  Promise.FRESH,
                  "an account had " + length + " tickets after it had " + seen.version(),
                  read.exchange(),
                  seen.event()));
    }
  }
}
