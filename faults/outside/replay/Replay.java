import dev.holdfast.api.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

/** Objects that run {@link Script} and note each turn, in their own map or by a message to another object. */
public final class Replay implements Application {
  record View(long n, long chain) {}
  record Step(long by) {}
  record Charge(String id, String hold) {}

  static final Feed<View, Step> FEED = Feed.json("feed", View.class, Step.class, (v, s) -> new View(v.n() + 1, Script.mix(v.chain(), s.by())));
  static final Message<Script.Entry> NOTE = new Message<>("thing", "note", Script.Entry.class);

  static final class Thing implements Script.World {
    final Context self;
    final List<OrderedMap<Object, byte[]>> maps = new ArrayList<>();
    final OrderedMap<Long, Script.Entry> journal;
    final Counter n, steps, noted;
    final Cell<Long> chain;
    final Timers timers;
    final Calls<Charge> calls;
    final Sender<Script.Entry> notes;
    final Publisher<Step> feed;

    @SuppressWarnings("unchecked")
    Thing(Context self) {
      this.self = self;
      for (String name : Script.MAPS) maps.add(self.map(name, (Class<Object>) (Class<?>) (maps.size() < 3 ? Long.class : String.class), byte[].class));
      journal = self.map("journal", Long.class, Script.Entry.class);
      n = self.counter("n");
      steps = self.counter("steps");
      noted = self.counter("noted");
      chain = self.cell("chain", Long.class);
      timers = self.timers("t", name -> turn("timer", name, name.hashCode(), 0));
      calls = self.calls("c", "provider", Charge.class, Charge.class, (q, a) -> turn(q.equals(a) ? "answer" : "another's answer", q.hold(), q.hashCode(), 0));
      notes = self.sender(NOTE);
      self.on(NOTE, it -> {
        journal.put(noted.next(), it);
        throwNowAndThen(it.seed(), 20_000);
      });
      feed = self.publisher(FEED, () -> Optional.of(view()));
    }

    View view() {
      return new View(n.get(), chain.get().orElse(0L));
    }

    Script.Entry turn(String kind, String name, long seed, long at) {
      long now = self.now().toEpochMilli(), number = n.next();
      var entry = new Script.Entry(kind, name, seed, at, now, number, Script.run(this, self.id(), kind, name, seed, number, now));
      if (self.id().contains("far")) notes.send("log-" + self.id(), entry); else journal.put(noted.next(), entry);
      chain.set(Script.mix(chain.get().orElse(0L), seed ^ now));
      if (!self.id().contains("mute") || seed % 500 != 0) feed.publish(new Step(seed ^ now));
      if (!kind.equals("request")) throwNowAndThen(seed, 1000);
      return entry;
    }

    void throwNowAndThen(long seed, int oneIn) {
      if (self.id().contains("throw") && Script.mix(seed, self.now().toEpochMilli()) % oneIn == 0) throw new IllegalStateException("as ordered");
    }

    Reply act(Request r) {
      var entry = turn("request", "-", r.query("seed", 0, 0, Long.MAX_VALUE), r.query("at", 0, 0, Long.MAX_VALUE));
      if (entry.seed() % 211 == 0) r.query("at", 0, 0, 1);
      return Reply.ok(entry);
    }

    Reply page(Request r) {
      var text = new StringBuilder();
      for (var row : journal.after(r.query("after", 0, 0, Long.MAX_VALUE), 10_000)) {
        var it = row.getValue();
        text.append(row.getKey() + "," + it.kind() + "," + it.name() + "," + it.seed() + "," + it.at() + "," + it.now() + "," + it.n() + "," + it.hash() + "\n");
      }
      return Reply.text("text/plain", text.toString());
    }

    Reply digest(Request r) {
      long hash = 0;
      for (var row : maps.get((int) r.query("map", 0, 0, 5)).entries()) hash = Script.mix(Script.mix(hash, row.getKey().hashCode()), Script.hashOf(row.getValue()));
      return Reply.text("text/plain", "" + hash);
    }

    public long get(int map, Object key) { return maps.get(map).get(key).map(Script::hashOf).orElse(0L); }
    public void put(int map, Object key, byte[] value) { maps.get(map).put(key, value); }
    public void remove(int map, Object key) { maps.get(map).remove(key); }
    public long step() { return steps.next(); }
    public void set(String name, long millis) { timers.set(name, Duration.ofMillis(millis), List.of()); }
    public void cancel(String name) { timers.cancel(name); }
    public void hold(String name, long millis) { timers.set(name, Duration.ofMillis(millis), List.of(calls.start("/x", new Charge(self.id(), name)))); }
    public void delete() { self.delete(); }

    public long scan(int map, Object after, int limit) {
      long hash = 0;
      for (var row : after == null ? maps.get(map).first(limit) : maps.get(map).after(after, limit)) hash = Script.mix(Script.mix(hash, row.getKey().hashCode()), Script.hashOf(row.getValue()));
      return hash;
    }
  }

  public void define(Definition app) {
    app.destination(Destination.at("provider", URI.create(app.setting("provider").orElse("http://127.0.0.1:1"))));
    app.type("thing", Thing::new)
        .post("/t/{id}", Thing::act)
        .get("/t/{id}/journal", Thing::page)
        .get("/t/{id}/digest", Thing::digest)
        .get("/t/{id}", (it, r) -> Reply.ok(it.view()))
        .fromView(FEED, (v, version, r) -> Optional.of(Reply.ok(v)))
        .watch("/t/{id}/feed", FEED);
  }
}
