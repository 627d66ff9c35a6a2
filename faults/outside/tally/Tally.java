import dev.holdfast.api.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

/** A busy object that knows what its timers, calls and maps must hold, and notes each surprise. */
public final class Tally implements Application {
  static final String JAR = "@JAR@";
  static final int NAMES = 3001, SLOTS = 7919, QUEUED = 500, LAG = 300;

  record View(long life, long n, long sum) {}
  record Step(long by) {}
  record Seen(long life, long n, long sum, String by, String jar) {}
  record Op(String op) {}
  record Audit(long n, long fired, long lateMillis, List<String> timers, List<String> calls, List<String> surprises) {}

  static final Feed<View, Step> FEED =
      Feed.json("feed", View.class, Step.class, (v, s) -> new View(v.life(), v.n() + 1, mix(v.sum(), s.by())));
  static final Message<Op> SURPRISE = new Message<>("tally", "surprise", Op.class);

  static long mix(long sum, long by) {
    return (sum * 31 + by) % 1_000_000_007L;
  }

  static final class Thing {
    final Context self;
    final Cell<Long> life, sum, lastDue, late;
    final Counter n, steps, fired;
    final OrderedMap<Long, Long> slots, queue;
    final OrderedMap<String, Long> dues, asked, surprises;
    final Timers timers;
    final Calls<Op> calls;
    final Sender<Op> tell;
    final Publisher<Step> feed;

    Thing(Context self) {
      this.self = self;
      life = self.cell("life", Long.class);
      sum = self.cell("sum", Long.class);
      lastDue = self.cell("lastDue", Long.class);
      late = self.cell("late", Long.class);
      n = self.counter("n");
      steps = self.counter("steps");
      fired = self.counter("fired");
      slots = self.map("slots", Long.class, Long.class);
      queue = self.map("queue", Long.class, Long.class);
      dues = self.map("dues", String.class, Long.class);
      asked = self.map("asked", String.class, Long.class);
      surprises = self.map("surprises", String.class, Long.class);
      timers = self.timers("t", this::fire);
      calls = self.calls("c", "provider", Op.class, Op.class, (q, a) -> {
        expect(q.equals(a) && asked.get(q.op()).isPresent(), "an answer that is not awaited: " + q + a);
        asked.remove(q.op());
      });
      tell = self.sender(SURPRISE);
      self.on(SURPRISE, it -> surprises.put(it.op(), now()));
      feed = self.publisher(FEED, () -> life.get().map(it -> new View(it, n.get(), sum.get().orElse(0L))));
    }

    long now() {
      return self.now().toEpochMilli();
    }

    /** Another object keeps them, since this one may be deleted. */
    void expect(boolean holds, String otherwise) {
      if (!holds) tell.send("surprises", new Op(self.id() + ": " + otherwise));
    }

    void fire(String name) {
      fired.next();
      long due = dues.get(name).orElse(Long.MAX_VALUE);
      expect(due <= now(), "timer " + name + " fired at " + now() + ", and was due at " + due);
      if (due > now()) return;
      expect(self.id().startsWith("call") || due >= lastDue.get().orElse(0L), "timer " + name + " fired out of order");
      lastDue.set(due);
      late.set(Math.max(late.get().orElse(0L), now() - due));
      dues.remove(name);
    }

    void set(String name, long millis) {
      timers.set(name, Duration.ofMillis(millis));
      dues.put(name, now() + millis);
    }

    void cancel(String name) {
      timers.cancel(name);
      dues.remove(name);
    }

    static Optional<Long> slotAfter(long step, long slot) {
      long last = step - Math.floorMod(step - slot, SLOTS);
      return last < 1 || last % 5 == 0 ? Optional.empty() : Optional.of(last);
    }

    void step(Random dice) {
      long i = steps.next();
      set("t" + i % NAMES, dice.nextInt(400) > 0 ? 4000 : new int[] {0, 30, 500, 3990, 4010}[dice.nextInt(5)]);
      if (dice.nextInt(150) > 0) cancel("t" + Math.floorMod(i - LAG, NAMES));
      if (dice.nextInt(200) == 0) {
        String name = "t" + Math.floorMod(i - dice.nextInt(2 * LAG), NAMES);
        for (int left = 1 + dice.nextInt(3); left > 0; left--) {
          if (dice.nextBoolean()) cancel(name); else set(name, dice.nextBoolean() ? 4000 : dice.nextInt(4000));
        }
      }
      if (i % 5 == 0) slots.remove(i % SLOTS); else slots.put(i % SLOTS, i);
      queue.put(i, i);
      queue.remove(i - QUEUED);
      if (dice.nextInt(100) == 0) {
        long slot = dice.nextInt(SLOTS), place = i - dice.nextInt(2 * QUEUED);
        expect(slots.get(slot).equals(slotAfter(i, slot)), "slot " + slot + " is wrong at step " + i);
        expect(queue.get(place).isPresent() == (place > Math.max(0, i - QUEUED)), "place " + place + " is wrong at step " + i);
      }
      if (dice.nextInt(40_000) == 0) scan();
    }

    void scan() {
      long i = steps.get(), next = Math.max(0, i - QUEUED) + 1, rows = 0, wanted = 0;
      for (var row : queue.entries()) expect(row.getKey() == next++, "the queue is wrong at step " + i);
      expect(next == i + 1, "the queue is short at step " + i);
      for (var row : slots.entries()) {
        rows++;
        expect(slotAfter(i, row.getKey()).equals(Optional.of(row.getValue())), "a scan is wrong at step " + i);
      }
      for (long slot = 0; slot < SLOTS; slot++) wanted += slotAfter(i, slot).isPresent() ? 1 : 0;
      expect(rows == wanted, "a scan is short at step " + i);
    }

    Reply act(Request r) {
      long op = r.query("op", 0, 0, Long.MAX_VALUE);
      String how = r.query("how").orElse("");
      if (life.get().isEmpty()) life.set(now());
      var dice = new Random(op * 7919);
      for (long left = r.query("steps", 0, 0, 9999); left > 0; left--) step(dice);
      if (self.id().startsWith("call")) {
        asked.put("o" + op, now());
        calls.post("/x", new Op("o" + op));
      }
      if (how.equals("wake")) set("wake" + op, r.query("in", 0, 0, 999_999));
      for (long end = System.nanoTime() + r.query("sleep", 0, 0, 99) * 1_000_000; System.nanoTime() < end; ) {
        java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
      }
      n.next();
      sum.set(mix(sum.get().orElse(0L), op));
      if (!how.equals("mute")) feed.publish(new Step(op));
      Reply reply = read(r);
      if (how.startsWith("delete")) self.delete();
      if (how.endsWith("throw")) throw new IllegalStateException("as ordered");
      if (how.equals("bad")) r.query("how", 0, 0, 1);
      return reply;
    }

    Reply read(Request r) {
      return Reply.ok(new Seen(life.get().orElse(0L), n.get(), sum.get().orElse(0L), "turn", JAR));
    }

    Reply audit(Request r) {
      return Reply.ok(new Audit(n.get(), fired.get(), late.get().orElse(0L), keys(dues), keys(asked), keys(surprises)));
    }

    static List<String> keys(OrderedMap<String, Long> map) {
      return map.first(20).stream().map(Map.Entry::getKey).toList();
    }
  }

  public void define(Definition app) {
    app.destination(Destination.at("provider", URI.create(app.setting("provider").orElse("http://127.0.0.1:1"))));
    app.type("tally", Thing::new)
        .post("/t/{id}", Thing::act)
        .post("/t/{id}/scan", (it, r) -> { it.scan(); return Reply.noContent(); })
        .get("/t/{id}/audit", Thing::audit)
        .get("/t/{id}", Thing::read)
        .fromView(FEED, (v, version, r) -> Optional.of(Reply.ok(new Seen(v.life(), v.n(), v.sum(), "view", JAR))))
        .watch("/t/{id}/feed", FEED);
  }
}
