package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.ArrayList;

/** A customer's history of purchases, across all shows. */
final class Account {
  static final Message<Ticket> TICKET = new Message<>("account", "ticket", Ticket.class);

  record Ticket(String show, String hold, long paidAt) {}

  private final Counter count;
  private final OrderedMap<Long, Ticket> tickets;

  Account(Context self) {
    count = self.counter("count");
    tickets = self.map("tickets", Long.class, Ticket.class);
    // There is no check for duplicates: a message is delivered exactly once.
    self.on(TICKET, ticket -> tickets.put(count.next(), ticket));
  }

  Reply tickets(Request request) {
    var all = new ArrayList<Ticket>();
    tickets.entries().forEach(entry -> all.add(entry.getValue()));
    return Reply.ok(new Replies.Tickets(all));
  }
}
