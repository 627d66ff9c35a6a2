package dev.holdfast.simulator;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cancellation;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import dev.holdfast.simulator.WorkshopModel.Deferred;
import dev.holdfast.simulator.WorkshopModel.Timer;
import dev.holdfast.simulator.core.Dice;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An object that makes random use of its {@link Context} in turns of every kind, and throws at
 * random. Each turn compares what it reads, and the event that it is given, with the model of the
 * version that is stored.
 */
final class Workshop {
  static final int COUNT = 6;
  static final String UNANSWERED = "unanswered";

  record Note(String from, long serial) {}

  record Order(long serial, long deadlineMillis) {}

  private static final Message<Note> NOTE = new Message<>(Workshops.TYPE, "note", Note.class);
  private static final Question<Note, Long> ECHO =
      new Question<>(Workshops.TYPE, "echo", Note.class, Long.class);
  private static final long KEYS = 3000;

  private final Context self;
  private final Workshops all;
  private final Dice dice;
  private final Cell<Integer> version;
  private final OrderedMap<Long, String> shelf;
  private final Timers timers;
  private final HttpCaller<Order> supplier;
  private final Calls<String> complaints;
  private final Sender<Note> notes;
  private final Sender<Note> questions;
  private final Sender<Integer> windings;
  private WorkshopModel model = new WorkshopModel();

  Workshop(Context self, Workshops all) {
    this.self = self;
    this.all = all;
    dice = all.dice;
    version = self.cell("version", Integer.class);
    shelf = self.map("shelf", Long.class, String.class);
    timers = self.timers("timers", name -> turn(name, () -> onTimer(name)));
    supplier =
        self.httpCaller(
            "orders",
            Workshops.SUPPLIER,
            Order.class,
            (order, result) -> turn(order, () -> onResult(order, result)));
    complaints =
        self.calls("complaints", Workshops.COMPLAINTS, String.class, Long.class, (_, _) -> {});
    notes = self.sender(NOTE);
    windings = self.sender(Workshops.WIND);
    questions = self.asker("asked", ECHO, (note, echo) -> turn(echo, () -> onEcho(note, echo)));
    self.on(NOTE, note -> turn(note, () -> onNote(note)));
    self.on(
        ECHO,
        note -> {
          turn(note, () -> onNote(note));
          return note.serial;
        });
  }

  Reply version() {
    return Reply.ok(version.get().orElse(0));
  }

  Reply work() {
    turn(all.nextSerial(), this::maybeDoSomethingLarge);
    if (!dice.chance(0.1)) {
      return version();
    }
    long millis = dice.scaled(1, 3000);
    PendingReply reply =
        self.defer(Duration.ofMillis(millis), Reply.text("text/plain", UNANSWERED));
    model.deferred.put(all.nextSerial(), new Deferred(reply, nowMillis() + millis));
    return reply;
  }

  private void turn(Object event, Runnable handler) {
    model = all.modelOf(version.get().orElse(0)).copy();
    version.set(all.addVersion(model));
    handler.run();
    List<Runnable> acts =
        List.of(
            this::put,
            this::put,
            this::remove,
            this::get,
            this::get,
            this::page,
            this::setTimer,
            this::cancelTimer,
            this::order,
            this::cancelOrder,
            this::write,
            this::answer);
    for (int left = all.isBusy ? dice.between(0, 5) : 0; left > 0; left--) {
      dice.pick(acts).run();
    }
    if (all.isBusy && dice.chance(0.005)) {
      self.delete();
    }
    if (all.isBusy && dice.chance(0.05) && all.mayThrowAgain(self.id() + " " + event)) {
      throw new IllegalStateException("a slip of the hand");
    }
  }

  /** Goes beyond the sizes at which the engine stores and deletes rows in other ways. */
  private void maybeDoSomethingLarge() {
    switch (all.isBusy ? dice.below(40) : -1) {
      case 0 -> repeat(dice.scaled(20, 2 * KEYS), () -> put(dice.between(0, KEYS)));
      case 1 -> repeat(dice.scaled(20, KEYS), this::removeFirst);
      case 2 -> repeat(dice.scaled(10, 60), this::setTimer);
      case 3, 4 ->
          windings.send("c" + dice.below(3), dice.chance(0.5) ? 0 : (int) dice.scaled(10, 100));
      default -> get();
    }
  }

  private static void repeat(long times, Runnable act) {
    for (long i = 0; i < times; i++) {
      act.run();
    }
  }

  private long anyKey() {
    return dice.scaled(1, KEYS) - 1;
  }

  private void put() {
    put(anyKey());
  }

  private void put(long key) {
    String value = all.nextSerial() + ".".repeat(dice.chance(0.01) ? 500 : 0);
    shelf.put(key, value);
    model.shelf.put(key, value);
  }

  private void remove() {
    long key = anyKey();
    shelf.remove(key);
    model.shelf.remove(key);
  }

  private void removeFirst() {
    var first = shelf.first(1);
    var expected = Optional.ofNullable(model.shelf.pollFirstEntry()).stream().toList();
    expect(first.equals(expected), () -> "found " + first + " first, and not " + expected);
    first.forEach(entry -> shelf.remove(entry.getKey()));
  }

  private void get() {
    long key = anyKey();
    Optional<String> found = shelf.get(key);
    expect(
        found.equals(Optional.ofNullable(model.shelf.get(key))),
        () -> "found " + found + " at " + key);
  }

  private void page() {
    long key = anyKey();
    int limit = (int) dice.scaled(1, 300);
    var expected = model.shelf.tailMap(key, false).entrySet().stream().limit(limit).toList();
    expect(shelf.after(key, limit).equals(expected), () -> "read a wrong page after " + key);
  }

  private void setTimer() {
    String name = "t" + dice.below(100);
    Duration delay = Duration.ofMillis(dice.scaled(20, 20_000));
    boolean guards = dice.chance(0.5);
    if (guards && dice.chance(0.5)) {
      timers.set(name, delay);
    } else {
      timers.set(
          name,
          delay,
          model.calls.descendingMap().values().stream().limit(guards ? 2 : 0).toList());
    }
    model.timers.put(name, new Timer(nowMillis() + delay.toMillis(), guards));
  }

  private void cancelTimer() {
    String name = "t" + dice.below(100);
    timers.cancel(name);
    model.timers.remove(name);
  }

  private void onTimer(String name) {
    Timer timer = model.timers.remove(name);
    expect(
        timer != null && timer.dueMillis() <= nowMillis(),
        () -> "had " + name + " fire as " + timer);
  }

  private void order() {
    long millis = dice.chance(0.5) ? dice.scaled(1, 10_000) : 0;
    var order = new Order(all.nextSerial(), millis == 0 ? Long.MAX_VALUE : nowMillis() + millis);
    CallRequest request = CallRequest.post("/").withJson(order);
    request = millis == 0 ? request : request.withDeadline(Duration.ofMillis(millis));
    model.calls.put(order.serial, supplier.start(request, order));
  }

  private void cancelOrder() {
    if (model.calls.isEmpty() || dice.chance(0.6)) {
      return;
    }
    long serial = dice.pick(List.copyOf(model.calls.keySet()));
    Cancellation outcome = self.cancel(model.calls.get(serial));
    if (outcome != Cancellation.TOO_LATE) {
      model.calls.remove(serial);
      model.cancelled.add(serial);
    }
    if (outcome == Cancellation.NO_EFFECT) {
      model.denied.add(serial);
    }
  }

  private void onResult(Order order, CallResult result) {
    expect(model.calls.remove(order.serial) != null, () -> "got a result of the ended " + order);
    expect(
        result instanceof CallResult.Answered || order.deadlineMillis != Long.MAX_VALUE,
        () -> "had " + order + " expire");
    if (result instanceof CallResult.Expired it && !it.mayHaveBeenAnswered()) {
      model.unanswered.add(order.serial);
    }
    if (!result.mayHaveTakenEffect()) {
      model.denied.add(order.serial);
    }
  }

  private void write() {
    var note = new Note(self.id(), all.nextSerial());
    boolean asks = dice.chance(0.3) && model.questions.add(note.serial);
    (asks ? questions : notes).send("w" + dice.below(COUNT), note);
  }

  private void onNote(Note note) {
    Long last = model.lastHeardFrom.put(note.from, note.serial);
    expect(last == null || last < note.serial, () -> "got " + note + " after " + last);
  }

  private void onEcho(Note note, long echo) {
    expect(
        model.questions.remove(echo) && note.serial == echo, () -> "got " + echo + " for " + note);
  }

  private void answer() {
    var oldest = model.deferred.pollFirstEntry();
    if (oldest != null) {
      Deferred deferred = oldest.getValue();
      boolean taken = self.reply(deferred.reply(), version());
      expect(
          !taken || nowMillis() <= deferred.deadlineMillis(), () -> "replied late to " + deferred);
      expect(!self.reply(deferred.reply(), version()), () -> "replied twice to " + deferred);
    }
  }

  private long nowMillis() {
    return self.now().toEpochMilli();
  }

  /** A deposed owner's turns may see anything, so a complaint counts only if it passes the gate. */
  private void expect(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      complaints.post("/", self.id() + " " + otherwise.get());
    }
  }
}
