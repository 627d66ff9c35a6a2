import dev.holdfast.api.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

/** Rooms that note each turn in a diary, and send each line of it to their sockets. */
public final class Rooms implements Application {
  record Line(long n, String what, String timeline) {}
  record Op(String op) {}
  record Page(List<Line> lines) {}

  static final Message<Op> LETTER = new Message<>("room", "letter", Op.class);

  static final class Room {
    final Context self;
    final Counter n, letters;
    final OrderedMap<Long, Line> diary;
    final OrderedMap<String, PendingReply> waits;
    final OrderedMap<Long, byte[]> attic;
    final Timers timers, alarms, deliveries;
    final Sockets sockets;
    final Calls<Op> calls;
    final Sender<Op> post;

    Room(Context self) {
      this.self = self;
      n = self.counter("n");
      letters = self.counter("letters");
      diary = self.map("diary", Long.class, Line.class);
      waits = self.map("waits", String.class, PendingReply.class);
      timers = self.timers("timers", this::answer);
      alarms = self.timers("alarms", name -> { throw new IllegalStateException("as ordered"); });
      attic = self.map("attic", Long.class, byte[].class);
      deliveries = self.timers("deliveries", this::deliver);
      sockets = self.sockets("sockets", (s, m) -> note("said " + s.id() + " " + m.text()), s -> note("closed " + s.id()));
      calls = self.calls("calls", "provider", Op.class, Op.class, (q, a) -> note("answered " + q.op()));
      post = self.sender(LETTER);
      self.on(LETTER, it -> note("got " + it.op()));
    }

    Line note(String what) {
      var line = new Line(n.next(), what, self.timeline());
      diary.put(line.n(), line);
      sockets.sendToAll(line);
      return line;
    }

    Reply add(Request r) {
      return Reply.ok(note("added " + op(r)));
    }

    Reply call(Request r) {
      calls.post("/x", new Op(op(r)));
      return Reply.ok(note("called " + op(r)));
    }

    Reply send(Request r) {
      String to = r.query("to").orElseThrow(), letter = self.id() + " " + letters.next();
      post.send(to, new Op(letter));
      return Reply.ok(note("sent " + op(r) + " " + to + " " + letter));
    }

    /** A timer answers after {@code in} milliseconds, unless the deadline has come first. */
    Reply await(Request r) {
      var late = Reply.ok(new Line(0, "late " + op(r), ""));
      PendingReply pending = self.defer(Duration.ofMillis(r.query("deadline", 1, 1, 1_800_000)), late);
      waits.put(op(r), pending);
      timers.set(op(r), Duration.ofMillis(r.query("in", 0, 0, 9_000_000)), List.of());
      note("waits " + op(r));
      return pending;
    }

    void answer(String op) {
      var line = new Line(n.get() + 1, "replied " + op, self.timeline());
      note(self.reply(waits.get(op).orElseThrow(), Reply.ok(line)) ? line.what() : "late " + op);
    }

    Reply join(Request r) {
      return waits.get(op(r)).<Reply>map(it -> it).orElse(Reply.notFound("no such wait"));
    }

    Reply open(Request r) {
      Socket socket = sockets.accept();
      note("opened " + socket.id() + " " + op(r));
      return socket;
    }

    /** Sends every socket so many bytes that do not compress, and keeps only a count. */
    Reply shout(Request r) {
      var bytes = new byte[(int) r.query("bytes", 0, 0, 1_000_000)];
      new Random().nextBytes(bytes);
      sockets.sendToAll(bytes);
      return Reply.ok(letters.next());
    }

    /** Keeps half a megabyte that does not compress. */
    Reply store(Request r) {
      var bytes = new byte[500_000];
      new Random().nextBytes(bytes);
      attic.put(letters.next(), bytes);
      return Reply.ok(letters.get());
    }

    /** Has a timer store things, again and again. */
    Reply subscribe(Request r) {
      deliver("next");
      return Reply.ok(letters.get());
    }

    void deliver(String name) {
      store(null);
      deliveries.set(name, Duration.ofMillis(20), List.of());
    }

    Reply demolish(Request r) {
      self.delete();
      return Reply.ok(0);
    }

    /** Sets a timer whose handler throws. */
    Reply alarm(Request r) {
      alarms.set("alarm", Duration.ofMillis(r.query("in", 0, 0, 9_000_000)), List.of());
      return Reply.ok(note("alarm " + op(r)));
    }

    Reply last(Request r) {
      return Reply.ok(diary.get(n.get()).orElse(new Line(0, "", "")));
    }

    Reply page(Request r) {
      return Reply.ok(new Page(diary.after(r.query("after", 0, 0, Long.MAX_VALUE), 5000).stream().map(Map.Entry::getValue).toList()));
    }

    static String op(Request r) {
      return r.query("op").orElseThrow();
    }
  }

  public void define(Definition app) {
    app.destination(Destination.at("provider", URI.create(app.setting("provider").orElse("http://127.0.0.1:1"))));
    app.type("room", Room::new)
        .post("/rooms/{id}/add", Room::add)
        .post("/rooms/{id}/call", Room::call)
        .post("/rooms/{id}/send", Room::send)
        .post("/rooms/{id}/wait", Room::await)
        .post("/rooms/{id}/join", Room::join)
        .post("/rooms/{id}/shout", Room::shout)
        .post("/rooms/{id}/alarm", Room::alarm)
        .post("/rooms/{id}/store", Room::store)
        .post("/rooms/{id}/subscribe", Room::subscribe)
        .post("/rooms/{id}/demolish", Room::demolish)
        .get("/rooms/{id}/join", Room::join)
        .get("/rooms/{id}/last", Room::last)
        .get("/rooms/{id}/diary", Room::page)
        .socket("/rooms/{id}/socket", Room::open);
  }
}
