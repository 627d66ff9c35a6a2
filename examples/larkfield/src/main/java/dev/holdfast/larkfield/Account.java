package dev.holdfast.larkfield;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.ReadOnlyMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.ArrayList;
import java.util.Map;

/** A customer's history of purchases, across all shows. */
final class Account {
  static final Message<Ticket> TICKET = new Message<>("account", "ticket", Ticket.class);

  /** A reply may have 8 MiB. */
  private static final int PAGE_BYTES_MAX = (8 << 20) - 64;

  record Ticket(String show, String hold, long paidAt) {
    int jsonBytes() {
      String frame = "{'show':'','hold':'','paidAt':},";
      return frame.length() + show.length() + hold.length() + Long.toString(paidAt).length();
    }
  }

  private final Counter count;
  private final OrderedMap<Long, Ticket> tickets;

  Account(Context self) {
    count = self.counter("count");
    tickets = self.map("tickets", Long.class, Ticket.class);
    // There is no check for duplicates: a message is delivered exactly once.
    self.on(TICKET, ticket -> tickets.put(count.next(), ticket));
  }

  /** Lists the tickets after the first {@code ?after=}: up to {@code ?limit=}, or all that fit. */
  Reply tickets(Request request) {
    long after = request.query("after", 0, 0, Long.MAX_VALUE);
    long limit = request.query("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
    long total = count.get();
    return Listings.reply(
        tickets, Math.min(limit, total - after), shown -> page(shown, after, limit, total));
  }

  private static Object page(
      ReadOnlyMap<Long, Ticket> tickets, long after, long limit, long total) {
    var page = new ArrayList<Ticket>();
    long bytes = 0;
    long last = after;
    while (last < total) {
      for (Map.Entry<Long, Ticket> entry : tickets.after(last, Math.clamp(limit, 1, 1_000))) {
        bytes += entry.getValue().jsonBytes();
        if (page.size() == limit || bytes > PAGE_BYTES_MAX) {
          return new Replies.SomeTickets(page, last);
        }
        page.add(entry.getValue());
        last = entry.getKey();
      }
    }
    return new Replies.Tickets(page);
  }
}
