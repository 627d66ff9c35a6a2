package dev.holdfast.server.node;

import dev.holdfast.api.Application;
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
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The application of the old backups in {@code src/test/backups}. It stores one of everything, and
 * must compile against every build that made one. While those were made, none of its work could
 * finish, and its boxes kept passing parcels to each other.
 */
public final class Keepsakes implements Application {
  static final String COURIER = "keepsakes.courier";

  enum Colour {
    RED,
    GREEN
  }

  record Tag(Colour colour, long weight) {}

  record Gift(
      String name,
      int count,
      Tag tag,
      List<Tag> spares,
      Optional<String> note,
      Map<String, Tag> byPlace,
      double price) {}

  record Receipt(String status) {}

  record Contents(Optional<Gift> gift, List<String> shelf, long version) {}

  record Parcels(long sent, long received) {}

  private static final Message<Tag> CARD = new Message<>("box", "card", Tag.class);
  private static final Message<Long> PARCEL = new Message<>("box", "parcel", Long.class);
  private static final Question<Tag, Receipt> RIDDLE =
      new Question<>("box", "riddle", Tag.class, Receipt.class);
  private static final Feed<Gift, Gift> NEWS =
      Feed.json("news", Gift.class, Gift.class, (_, gift) -> gift);

  @Override
  public void define(Definition app) {
    boolean stuck = app.setting("stuck").isPresent();
    app.destination(
        Destination.at(
            "courier", URI.create(System.getProperty(COURIER, app.setting("stuck").orElse("")))));
    app.type("box", self -> new Box(self, stuck))
        .put("/boxes/{id}", Gift.class, Box::fill)
        .get("/boxes/{id}", (box, _) -> box.contents())
        .delete("/boxes/{id}", (box, _) -> box.delete())
        .post("/boxes/{id}/work", (box, _) -> box.startWork())
        .post("/boxes/{id}/parcels", (box, _) -> box.passParcel(0))
        .get(
            "/boxes/{id}/parcels",
            (box, _) -> Reply.ok(new Parcels(box.sent.get(), box.received.get())))
        .list("/boxes");
  }

  private static final class Box {
    private final Context self;
    private final boolean stuck;
    private final Cell<Gift> gift;
    private final OrderedMap<String, Tag> shelf;
    private final Counter cardsRead;
    private final Counter sent;
    private final Counter received;
    private final Publisher<Gift> news;
    private final Timers timers;
    private final Calls<Tag> courier;
    private final Sender<Tag> cards;
    private final Sender<Tag> riddles;
    private final Sender<Long> parcels;

    Box(Context self, boolean stuck) {
      this.self = self;
      this.stuck = stuck;
      gift = self.cell("gift", Gift.class);
      shelf = self.map("shelf", String.class, Tag.class);
      cardsRead = self.counter("cards-read");
      sent = self.counter("sent");
      received = self.counter("received");
      news = self.publisher(NEWS, gift::get);
      timers = self.timers("timers", name -> shelf.put("timer " + name, new Tag(Colour.RED, 0)));
      courier =
          self.calls(
              "deliveries",
              "courier",
              Tag.class,
              Receipt.class,
              (tag, receipt) -> finish("call " + receipt.status(), tag));
      cards = self.sender(CARD);
      riddles =
          self.asker(
              "riddles", RIDDLE, (tag, receipt) -> finish("answer " + receipt.status(), tag));
      parcels = self.sender(PARCEL);
      self.on(CARD, tag -> finish("card " + cardsRead.next(), tag));
      self.on(RIDDLE, this::answer);
      self.on(PARCEL, this::takeParcel);
    }

    Reply fill(Gift given) {
      gift.set(given);
      shelf.put(given.name(), given.tag());
      return Reply.ok(news.publish(given));
    }

    Reply contents() {
      return Reply.ok(
          new Contents(
              gift.get(),
              shelf.first(100).stream()
                  .map(it ->
                      it.getKey() + " " + it.getValue().colour() + " " + it.getValue().weight())
                  .toList(),
              news.version()));
    }

    Reply delete() {
      if (gift.get().isEmpty()) {
        return Reply.notFound("It is empty.");
      }
      self.delete();
      return Reply.noContent();
    }

    Reply startWork() {
      timers.set("rang", Duration.ofMinutes(1));
      courier.post("/deliveries", new Tag(Colour.GREEN, 1));
      cards.send("reader", new Tag(Colour.RED, 2));
      cards.send("reader", new Tag(Colour.GREEN, 3));
      riddles.send("quick", new Tag(Colour.GREEN, 4));
      riddles.send("slow", new Tag(Colour.RED, 5));
      return Reply.noContent();
    }

    Reply passParcel(long hops) {
      sent.next();
      parcels.send("ring" + hops % 5, hops + 1);
      return Reply.noContent();
    }

    private void takeParcel(Long hops) {
      received.next();
      if (stuck) {
        passParcel(hops);
      }
    }

    private Receipt answer(Tag riddle) {
      if (self.id().equals("slow")) {
        finish("riddle", riddle);
      }
      return new Receipt(self.id());
    }

    private void finish(String what, Tag tag) {
      if (stuck) {
        throw new IllegalStateException("not before the restore");
      }
      shelf.put(what, tag);
    }
  }
}
