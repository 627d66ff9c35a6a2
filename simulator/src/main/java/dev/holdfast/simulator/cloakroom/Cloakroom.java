package dev.holdfast.simulator.cloakroom;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.net.URI;
import java.time.Duration;

/**
 * A locker that always has a timer, a call, a question and messages under way when it is emptied,
 * and a porter who outlives it. Each deposit names its rental, so the locker knows a ghost of an
 * earlier one when it meets it.
 */
public final class Cloakroom {
  /** The outside service, which is told of each deposit. */
  public static final String DESK = "desk";

  public record Deposit(long number, long rental, int items, long timerMillis) {}

  public record Contents(long rental, long items, long ghosts, long version) {}

  public record Tally(long echoes, long strays) {}

  private static final Feed<Contents, Deposit> FEED =
      Feed.json("feed", Contents.class, Deposit.class, Cloakroom::apply);
  private static final Question<Deposit, Boolean> CARRY =
      new Question<>("porter", "carry", Deposit.class, Boolean.class);
  private static final Message<Long> CALL_OUT = new Message<>("locker", "call-out", Long.class);
  private static final Message<Long> ECHO = new Message<>("porter", "echo", Long.class);

  private Cloakroom() {}

  public static void define(Definition app) {
    app.destination(Destination.at(DESK, URI.create("http://desk.invalid")));
    app.type("locker", Locker::new)
        .list("/lockers")
        .post("/lockers/{id}", Deposit.class, Locker::deposit)
        .get("/lockers/{id}", (locker, _) -> Reply.ok(locker.contents()))
        .delete("/lockers/{id}", Locker::empty)
        .watch("/lockers/{id}/watch", FEED);
    app.type("porter", Porter::new).get("/porters/{id}", Porter::tally);
  }

  private static Contents apply(Contents view, Deposit change) {
    long ghosts = view.ghosts + (view.rental == change.rental ? 0 : 1);
    return new Contents(view.rental, view.items + change.items, ghosts, view.version + 1);
  }

  private static final class Locker {
    private final Context self;
    private final Cell<Long> rental;
    private final Counter slots;
    private final Counter ghosts;
    private final OrderedMap<Long, Long> items;
    private final Timers timers;
    private final Calls<Deposit> desk;
    private final Sender<Deposit> porter;
    private final Publisher<Deposit> feed;

    Locker(Context self) {
      this.self = self;
      rental = self.cell("rental", Long.class);
      slots = self.counter("slots");
      ghosts = self.counter("ghosts");
      items = self.map("items", Long.class, Long.class);
      timers = self.timers("timers", name -> meet(Long.parseLong(name)));
      desk = self.calls("told", DESK, Deposit.class, Long.class, (sent, _) -> meet(sent.rental));
      porter = self.asker("carried", CARRY, (sent, _) -> meet(sent.rental));
      feed = self.publisher(FEED, () -> rental.get().map(_ -> contents()));
      Sender<Long> echoes = self.sender(ECHO);
      self.on(CALL_OUT, number -> echoes.send(self.id(), number));
    }

    Reply deposit(Deposit deposit) {
      if (rental.get().isEmpty()) {
        rental.set(deposit.rental);
      }
      for (int i = 0; i < deposit.items; i++) {
        items.put(slots.next(), deposit.rental);
      }
      timers.set(Long.toString(deposit.rental), Duration.ofMillis(deposit.timerMillis));
      desk.post("/", deposit);
      porter.send(self.id(), deposit);
      feed.publish(deposit);
      return Reply.ok(contents());
    }

    Reply empty(Request request) {
      self.delete();
      return Reply.ok(contents());
    }

    Contents contents() {
      int count = items.first(Integer.MAX_VALUE).size();
      return new Contents(rental.get().orElse(0L), count, ghosts.get(), feed.version());
    }

    private void meet(long from) {
      if (rental.get().orElse(0L) != from) {
        ghosts.next();
      }
    }
  }

  /** Calls each deposit's number out to the locker, and must hear every one back once, in order. */
  private static final class Porter {
    private final Counter echoes;
    private final Counter strays;

    Porter(Context self) {
      echoes = self.counter("echoes");
      strays = self.counter("strays");
      Sender<Long> callOuts = self.sender(CALL_OUT);
      self.on(
          CARRY,
          deposit -> {
            callOuts.send(self.id(), deposit.number);
            return true;
          });
      self.on(ECHO, number -> strays.add(number == echoes.next() ? 0 : 1));
    }

    Reply tally(Request request) {
      return Reply.ok(new Tally(echoes.get(), strays.get()));
    }
  }
}
