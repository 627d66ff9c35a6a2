package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Message;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;

/** Purses that pass coins round a ring without pause, so that messages are always in flight. */
public final class Ring implements Application {
  static final int PURSES = 24;
  static volatile boolean passing;
  private static final Message<Long> COIN = new Message<>("purse", "coin", Long.class);

  record Count(long sent, long received, long kept) {}

  @Override
  public void define(Definition app) {
    app.type("purse", Purse::new)
        .get("/purses/{id}", (purse, _) -> Reply.ok(purse.count()))
        .post("/purses/{id}/coins", (purse, _) -> purse.mint());
  }

  private static final class Purse {
    private final String next;
    private final Counter sent;
    private final Counter received;
    private final Counter kept;
    private final Sender<Long> coins;

    Purse(Context context) {
      next = Integer.toString((Integer.parseInt(context.id()) + 1) % PURSES);
      sent = context.counter("sent");
      received = context.counter("received");
      kept = context.counter("kept");
      coins = context.sender(COIN);
      context.on(COIN, _ -> receive());
    }

    Count count() {
      return new Count(sent.get(), received.get(), kept.get());
    }

    Reply mint() {
      coins.send(next, sent.next());
      return Reply.noContent();
    }

    void receive() {
      received.next();
      if (passing) {
        mint();
      } else {
        kept.next();
      }
    }
  }
}
