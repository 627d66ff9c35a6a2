import dev.holdfast.api.Application;
import dev.holdfast.api.Call;
import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Cancellation;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.api.Timers;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A sale in which each buyer waits for the charge. Every turn that writes logs what it did. */
public final class BoxOffice implements Application {
  record Line(long number, long millis, String kind, String name, String detail) {}

  record Page(long length, List<Line> lines) {}

  /** An order's deadlines, and what its timer guards and does. A call's deadline of 0 is none. */
  record Terms(
      long replyMillis,
      long callMillis,
      long timerMillis,
      String guards,
      boolean timerCancelsCall,
      boolean endCancelsTimer,
      boolean fails) {}

  record Order(Terms terms, Call charge, PendingReply buyer) {}

  record Receipt(String id) {}

  private static final Message<Line> TICKET = new Message<>("account", "ticket", Line.class);
  private static final Question<Line, Line> STAMP =
      new Question<>("account", "stamp", Line.class, Line.class);
  private static final Feed<Page, Line> NEWS =
      Feed.json("news", Page.class, Line.class, (_, it) -> new Page(it.number(), List.of(it)));

  @Override
  public void define(Definition app) {
    app.destination(
        Destination.at("bank", URI.create(app.setting("bank").orElseThrow()))
            .withBearerToken(Path.of(app.setting("token").orElseThrow()))
            .withTimeout(Duration.ofSeconds(4))
            .withAnswers(status -> status == 200 || status == 402));
    app.authenticator(
        knock ->
            knock
                .header("Authorization")
                .filter(it -> it.startsWith("Bearer pass-"))
                .map(it -> it.substring(it.lastIndexOf('-') + 1)));
    app.type("show", Show::new)
        .post("/shows/{id}/orders/{name}", Show::order)
        .get("/shows/{id}/orders/{name}", Show::rejoin)
        .delete("/shows/{id}/orders/{name}", (show, it) -> Reply.ok(show.cancel(it.path("name"))))
        .delete("/shows/{id}", Show::delete)
        .socket("/shows/{id}/live/{name}", Show::join)
        .watch("/shows/{id}/news", NEWS)
        .list("/shows")
        .get("/shows/{id}/log", (show, it) -> show.log.read(it));
    app.type("account", BoxOffice::account).get("/accounts/{id}/log", Log::read);
  }

  private static Log account(Context self) {
    var log = new Log(self);
    self.on(TICKET, (Line paid) -> log.append("ticket", paid.name(), ""));
    self.on(STAMP, (Line paid) -> log.append("ticket", paid.name(), ""));
    return log;
  }

  private static final class Log {
    private final Context self;
    private final Counter length;
    private final OrderedMap<Long, Line> lines;

    Log(Context self) {
      this.self = self;
      length = self.counter("length");
      lines = self.map("lines", Long.class, Line.class);
    }

    Line append(String kind, String name, String detail) {
      var line = new Line(length.next(), self.now().toEpochMilli(), kind, name, detail);
      lines.put(line.number(), line);
      return line;
    }

    /** Gives a page, which by default is the last line. */
    Reply read(Request request) {
      return Reply.ok(after(request.query("after", lastButOne(), 0, Long.MAX_VALUE)));
    }

    Page after(long number) {
      List<Line> page = lines.after(number, 5000).stream().map(Map.Entry::getValue).toList();
      return new Page(length.get(), page);
    }

    long lastButOne() {
      return Math.max(0, length.get() - 1);
    }
  }

  private static final class Show {
    private final Context self;
    private final Log log;
    private final OrderedMap<String, Order> orders;
    private final OrderedMap<String, String> names;
    private final HttpCaller<String> charges;
    private final Timers timers;
    private final Sockets guests;
    private final Sender<Line> tickets;
    private final Sender<Line> stamps;
    private final Publisher<Line> news;

    Show(Context self) {
      this.self = self;
      log = new Log(self);
      orders = self.map("orders", String.class, Order.class);
      names = self.map("names", String.class, String.class);
      charges = self.httpCaller("charged", "bank", String.class, this::charged);
      timers = self.timers("timers", this::fired);
      guests = self.sockets("guests", this::heard, it -> note("closed", nameOf(it), it.id()));
      tickets = self.sender(TICKET);
      stamps =
          self.asker(
              "stamped", STAMP, (paid, it) -> note("stamped", paid.name(), "" + it.number()));
      news = self.publisher(NEWS, () -> Optional.of(log.after(log.lastButOne())));
    }

    Reply order(Request request) {
      String name = request.path("name");
      Terms terms = request.body(Terms.class);
      Line ordered = note("ordered", name, request.caller().orElseThrow());
      CallRequest call =
          CallRequest.of("PUT", "/charges")
              .withQuery("order", name)
              .withHeader("Line", Long.toString(ordered.number()))
              .withForm("show", self.id());
      if (terms.callMillis() > 0) {
        call = call.withDeadline(Duration.ofMillis(terms.callMillis()));
      }
      Call charge = charges.start(call, name);
      Duration delay = Duration.ofMillis(terms.timerMillis());
      switch (terms.guards()) {
        case "all" -> timers.set(name, delay);
        case "own" -> timers.set(name, delay, List.of(charge));
        default -> timers.set(name, delay, List.of());
      }
      PendingReply buyer =
          self.defer(
              Duration.ofMillis(terms.replyMillis()), Reply.empty(202).withHeader("Order", name));
      orders.put(name, new Order(terms, charge, buyer));
      if (terms.fails()) {
        throw new IllegalStateException("as ordered");
      }
      return buyer;
    }

    Reply rejoin(Request request) {
      return orders.get(request.path("name")).<Reply>map(Order::buyer).orElse(Reply.notFound(""));
    }

    Line cancel(String name) {
      Order order = orders.get(name).orElse(null);
      Cancellation result = order == null ? Cancellation.TOO_LATE : self.cancel(order.charge());
      return result == Cancellation.TOO_LATE
          ? note("not cancelled", name, "")
          : end("cancelled", name, result != Cancellation.NO_EFFECT, "");
    }

    Reply delete(Request request) {
      self.delete();
      return Reply.noContent();
    }

    Reply join(Request request) {
      Socket socket = guests.accept();
      names.put(socket.id(), request.path("name"));
      note("opened", request.path("name"), socket.id());
      return socket;
    }

    private void heard(Socket socket, SocketMessage message) {
      note("said", nameOf(socket), message.text());
      switch (message.text()) {
        case "throw" -> throw new IllegalStateException("as asked");
        case "kick" -> guests.close(socket, 4000, "As asked.");
        default -> {}
      }
    }

    private void charged(String name, CallResult result) {
      if (result instanceof CallResult.Answered answer) {
        String receipt = answer.status() + " " + answer.body(Receipt.class).id();
        Line line = end("answered", name, result.mayHaveTakenEffect(), receipt);
        if (answer.status() == 200) {
          (line.number() % 2 == 0 ? tickets : stamps).send(self.id(), line);
        }
      } else {
        end("expired", name, result.mayHaveTakenEffect(), "");
      }
    }

    private void fired(String name) {
      note("fired", name, "");
      if (orders.get(name).orElseThrow().terms().timerCancelsCall()) {
        cancel(name);
      }
    }

    private Line end(String kind, String name, boolean mayHaveTakenEffect, String receipt) {
      Order order = orders.get(name).orElseThrow();
      Line line = note(kind, name, (mayHaveTakenEffect ? "maybe " : "no ") + receipt);
      if (!self.reply(order.buyer(), Reply.ok(line).withHeader("Order", name))) {
        note("too late to reply", name, "");
      }
      if (order.terms().endCancelsTimer()) {
        timers.cancel(name);
      }
      return line;
    }

    private Line note(String kind, String name, String detail) {
      Line line = log.append(kind, name, detail);
      guests.sendToAll(line);
      news.publish(line);
      return line;
    }

    private String nameOf(Socket socket) {
      return names.get(socket.id()).orElseThrow();
    }
  }
}
