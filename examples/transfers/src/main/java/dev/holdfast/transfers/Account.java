package dev.holdfast.transfers;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import java.util.Optional;

/**
 * One account. A transfer is three turns: the debit here, the credit there, and the answer here.
 * Each happens exactly once whatever fails in between, so money is never made or lost.
 */
final class Account {
  private static final long CENTS_MAX = 1_000_000_000_000L;

  record Balance(long cents) {}

  record Order(String to, long cents) {
    Order {
      if (to == null || !to.matches("[a-z0-9-]{1,64}") || cents < 1) {
        throw new IllegalArgumentException("An order names an account, and at least a cent.");
      }
    }
  }

  enum State {
    UNDER_WAY,
    DONE,
    RETURNED
  }

  record Transfer(long number, Order order, State state) {}

  record Receipt(String from, Transfer transfer) {}

  record Filed(String id) {}

  static final Question<Transfer, Boolean> CREDIT =
      new Question<>("account", "credit", Transfer.class, Boolean.class);

  private final String id;
  private final Cell<Long> cents;
  private final Counter sent;
  private final OrderedMap<Long, Transfer> transfers;
  private final Sender<Transfer> credits;
  private final Calls<Receipt> receipts;

  Account(Context self) {
    id = self.id();
    cents = self.cell("cents", Long.class);
    sent = self.counter("sent");
    transfers = self.map("transfers", Long.class, Transfer.class);
    self.on(CREDIT, this::credit);
    credits = self.asker("credited", CREDIT, this::settle);
    receipts = self.calls("filed", "receipts", Receipt.class, Filed.class, (_, _) -> {});
  }

  Reply open(Balance first) {
    if (first.cents() < 0 || first.cents() > CENTS_MAX) {
      return Reply.badRequest("An account opens with 0 to " + CENTS_MAX + " cents.");
    }
    if (cents.get().isPresent()) {
      return Reply.problem(409, "account_exists", "The account is open already.");
    }
    cents.set(first.cents());
    return Reply.created(first);
  }

  Reply send(Order order) {
    if (cents.get().orElse(0L) < order.cents()) {
      return Reply.problem(409, "not_enough", "The account does not hold that much.");
    }
    var transfer = new Transfer(sent.next(), order, State.UNDER_WAY);
    add(-order.cents());
    transfers.put(transfer.number(), transfer);
    credits.send(order.to(), transfer); // saved with the debit, or not at all
    return Reply.created(transfer);
  }

  private boolean credit(Transfer transfer) {
    boolean open = cents.get().isPresent();
    if (open) {
      add(transfer.order().cents());
    }
    return open;
  }

  private void settle(Transfer asked, boolean credited) {
    var ended = new Transfer(asked.number(), asked.order(), credited ? State.DONE : State.RETURNED);
    transfers.put(ended.number(), ended);
    if (credited) {
      receipts.post("/receipts", new Receipt(id, ended));
    } else {
      add(asked.order().cents());
    }
  }

  Reply balance(Request request) {
    return found(cents.get().map(Balance::new));
  }

  Reply transfer(Request request) {
    String number = request.path("number");
    return found(
        number.matches("[0-9]{1,18}") ? transfers.get(Long.valueOf(number)) : Optional.empty());
  }

  private void add(long amount) {
    cents.set(Math.addExact(cents.get().orElseThrow(), amount));
  }

  private static Reply found(Optional<?> value) {
    return value.map(Reply::ok).orElse(Reply.notFound("There is no such account or transfer."));
  }
}
