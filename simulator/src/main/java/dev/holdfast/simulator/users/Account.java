package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.check.ShowHistory.Observer.ACCOUNT;
import static dev.holdfast.simulator.core.Promise.NOBODY_SEES_A_LOST_WRITE;
import static dev.holdfast.simulator.core.Promise.ONE_ORDER_AND_FRESH_ANSWERS;
import static dev.holdfast.simulator.core.Promise.RIGHT_ANSWERS;
import static dev.holdfast.simulator.core.Promise.TICKETS_ONCE_IN_ORDER;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.check.Hold;
import dev.holdfast.simulator.check.Insight;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.check.Sighting;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Someone who reads an account's tickets. The list may only ever grow at its end. */
public final class Account {
  private record Ticket(String show, String hold, long paidAt) {}

  private final ObjectAddress address;
  private final Internet internet;
  private final Map<String, ShowHistory> shows;
  private final Insight insight;
  private final Story story;
  private final List<Ticket> tickets = new ArrayList<>();
  private final Map<String, Long> lastPaidAt = new HashMap<>();

  /** {@code shows} is a live view. */
  public Account(
      String id, Internet internet, Map<String, ShowHistory> shows, Insight insight, Story story) {
    this.address = new ObjectAddress("account", id);
    this.internet = internet;
    this.shows = shows;
    this.insight = insight;
    this.story = story;
  }

  public String id() {
    return address.id();
  }

  public Errand read() {
    long sentAt = internet.scheduler().now();
    int knownThen = tickets.size();
    return new Errand(
        internet,
        Internet.Request.get("/accounts/" + id()),
        _ -> false,
        answer -> {
          RIGHT_ANSWERS.check(answer.status() == 200, () -> address + " answered " + answer);
          List<Ticket> list =
              answer.json().required("tickets").valueStream().map(Account::ticket).toList();
          saw(list);
          ONE_ORDER_AND_FRESH_ANSWERS.check(
              list.size() >= knownThen,
              () -> address + " had " + knownThen + " tickets, and later " + list.size());
          insight.released(address, "count", list.size());
          insight.answered(address, sentAt);
        });
  }

  /** Whether the tickets seen for a show are just those of its paid holds for this account. */
  public boolean matches(BoxOffice office, List<Hold> holds) {
    List<String> due =
        holds.stream()
            .filter(hold -> hold.paidAt() != null && id().equals(office.accountOf(hold)))
            .map(Hold::id)
            .sorted()
            .toList();
    String show = office.show().id();
    return due.equals(
        tickets.stream().filter(t -> t.show().equals(show)).map(Ticket::hold).sorted().toList());
  }

  private void saw(List<Ticket> list) {
    int shared = Math.min(list.size(), tickets.size());
    NOBODY_SEES_A_LOST_WRITE.check(
        list.subList(0, shared).equals(tickets.subList(0, shared)),
        () -> address + " had " + tickets + ", and also " + list);
    for (Ticket ticket : list.subList(shared, list.size())) {
      Long before = lastPaidAt.put(ticket.show(), ticket.paidAt());
      ShowHistory show = shows.get(ticket.show());
      if (show == null || (before != null && before >= ticket.paidAt())) {
        throw TICKETS_ONCE_IN_ORDER.broken(address + " got " + ticket + " after " + tickets);
      }
      tickets.add(ticket);
      story.count(Moment.TICKET_DELIVERED);
      show.saw(ACCOUNT, ticket.paidAt(), new Sighting.Paid(ticket.hold()));
    }
  }

  private static Ticket ticket(JsonNode json) {
    return new Ticket(
        json.required("show").stringValue(),
        json.required("hold").stringValue(),
        json.required("paidAt").longValue());
  }
}
