package dev.holdfast.simulator.parcels;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.net.URI;
import java.time.Duration;

/**
 * Many couriers, each of whose parcels starts a timer, a call and a message. Each handler adds its
 * parcel's number to a sum, so the sums show anything that was lost or handled twice.
 */
public final class Parcels {
  /** The outside service, which is told of each parcel. */
  public static final String CUSTOMS = "customs";

  public record Parcel(long number, long timerMillis, String depot) {}

  /** The sums of the numbers that each of a courier's handlers has seen. */
  public record Sums(long taken, long timed, long cleared) {}

  /** {@code strays} counts the receipts that did not follow the one that they named. */
  public record Stock(long sum, long strays) {}

  private record Receipt(String courier, long number, long previous) {}

  private static final Message<Receipt> RECEIPT = new Message<>("depot", "receipt", Receipt.class);

  private Parcels() {}

  public static void define(Definition app) {
    app.destination(Destination.at(CUSTOMS, URI.create("http://customs.invalid")));
    app.type("courier", Courier::new)
        .post("/couriers/{id}", Parcel.class, Courier::take)
        .post("/couriers/{id}/spoil", Courier::spoil)
        .get("/couriers/{id}", (courier, _) -> Reply.ok(courier.sums()));
    app.type("depot", Depot::new).get("/depots/{id}", Depot::stock);
  }

  private static final class Courier {
    private final String id;
    private final Counter taken;
    private final Counter timed;
    private final Counter cleared;
    private final OrderedMap<String, Long> lastByDepot;
    private final Timers timers;
    private final Calls<Long> customs;
    private final Sender<Receipt> depots;

    Courier(Context self) {
      id = self.id();
      taken = self.counter("taken");
      timed = self.counter("timed");
      cleared = self.counter("cleared");
      lastByDepot = self.map("last", String.class, Long.class);
      timers = self.timers("timers", name -> timed.add(Long.parseLong(name)));
      customs = self.calls("told", CUSTOMS, Long.class, Long.class, (sent, _) -> cleared.add(sent));
      depots = self.sender(RECEIPT);
    }

    Reply take(Parcel parcel) {
      taken.add(parcel.number);
      timers.set(Long.toString(parcel.number), Duration.ofMillis(parcel.timerMillis));
      customs.post("/", parcel.number);
      long previous = lastByDepot.get(parcel.depot).orElse(0L);
      depots.send(parcel.depot, new Receipt(id, parcel.number, previous));
      lastByDepot.put(parcel.depot, parcel.number);
      return Reply.ok(parcel.number);
    }

    /** Writes over all that the earlier turns of its batch may have written, and is then undone. */
    Reply spoil(Request request) {
      timed.next();
      cleared.next();
      take(new Parcel(-1, 1, "0"));
      return Reply.ok(request.query("malformed", 0, 0, 0));
    }

    Sums sums() {
      return new Sums(taken.get(), timed.get(), cleared.get());
    }
  }

  private static final class Depot {
    private final Counter sum;
    private final Counter strays;

    Depot(Context self) {
      sum = self.counter("sum");
      strays = self.counter("strays");
      OrderedMap<String, Long> lastByCourier = self.map("last", String.class, Long.class);
      self.on(
          RECEIPT,
          receipt -> {
            strays.add(lastByCourier.get(receipt.courier).orElse(0L) == receipt.previous ? 0 : 1);
            lastByCourier.put(receipt.courier, receipt.number);
            sum.add(receipt.number);
          });
    }

    Reply stock(Request request) {
      return Reply.ok(new Stock(sum.get(), strays.get()));
    }
  }
}
