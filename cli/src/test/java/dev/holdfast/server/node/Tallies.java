package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Message;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import java.util.concurrent.Semaphore;

/** An application whose handlers can be made to block or to throw. */
public final class Tallies implements Application {
  static final Semaphore BLOCKED = new Semaphore(0);
  static volatile boolean rejectsGifts;

  private static final Message<Long> GIFT = new Message<>("tally", "gift", Long.class);

  @Override
  public void define(Definition app) {
    app.type("tally", Tally::new)
        .get("/tallies/{id}", (tally, _) -> Reply.ok(tally.count.get()))
        .post("/tallies/{id}", (tally, _) -> Reply.ok(tally.count.next()))
        .post("/tallies/{id}/block", (tally, _) -> tally.block())
        .post("/tallies/{id}/gifts/{to}", (tally, request) -> tally.give(request.path("to")));
  }

  private static final class Tally {
    private final Counter count;
    private final Sender<Long> gifts;

    Tally(Context context) {
      count = context.counter("count");
      gifts = context.sender(GIFT);
      context.on(GIFT, this::receive);
    }

    Reply block() {
      BLOCKED.acquireUninterruptibly();
      return Reply.noContent();
    }

    Reply give(String to) {
      gifts.send(to, 5L);
      return Reply.noContent();
    }

    void receive(Long gift) {
      if (rejectsGifts) {
        throw new IllegalStateException("no gifts today");
      }
      count.add(gift);
    }
  }
}
