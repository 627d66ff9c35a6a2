package dev.holdfast.runtime.rig;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Question;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An object with one of everything. Its handlers write what they are given into its diary. */
public final class Thing {
  public static final Message<String> NOTE = new Message<>("thing", "note", String.class);
  public static final Question<String, Integer> LENGTH =
      new Question<>("thing", "length", String.class, Integer.class);

  public final Context self;
  public final Counter count;
  public final Cell<String> label;
  public final OrderedMap<Long, String> items;
  public final Timers timers;
  public final Calls<String> calls;
  public final Sender<String> notes;
  public final Sender<String> lengths;
  public int fieldInMemory;

  /** The request whose script is running. */
  public Request request;

  private final Counter lines;
  private final OrderedMap<Long, String> diary;
  private final Consumer<String> onLine;

  Thing(Context self, Consumer<String> onLine, boolean makesCalls) {
    this.self = self;
    this.onLine = onLine;
    count = self.counter("count");
    label = self.cell("label", String.class);
    items = self.map("items", Long.class, String.class);
    lines = self.counter("lines");
    diary = self.map("diary", Long.class, String.class);
    timers = self.timers("alarm", this::write);
    calls =
        makesCalls
            ? self.calls(
                "call", "service", String.class, String.class, (q, a) -> write(q + "=" + a))
            : null;
    notes = self.sender(NOTE);
    lengths = self.asker("measured", LENGTH, (q, a) -> write(q + "=" + a));
    self.on(NOTE, this::write);
    self.on(LENGTH, String::length);
  }

  public List<String> diary() {
    var all = new ArrayList<String>();
    diary.entries().forEach(line -> all.add(line.getValue()));
    return all;
  }

  private void write(String line) {
    diary.put(lines.next(), line);
    onLine.accept(line);
  }
}
