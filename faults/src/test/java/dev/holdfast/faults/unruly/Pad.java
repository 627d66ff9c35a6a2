package dev.holdfast.faults.unruly;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A list of notes, in the order in which they came. */
final class Pad {
  record Padding(String text) {}

  record Notes(List<String> notes, int scribbles) {}

  record Charge(String show, String note) {}

  record Receipt(String status) {}

  /** A note that starts with "poison" is refused until the receiver has one called "antidote". */
  private static final Message<String> NOTE = new Message<>("pad", "note", String.class);

  private final String id;
  private final Counter count;
  private final OrderedMap<Long, String> notes;
  private final Cell<String> padding;
  private final Timers timers;
  private final Sender<String> others;
  private final Calls<Charge> provider;

  /** Not stored, so it shows whether an instance was kept. */
  private int scribbles;

  Pad(Context self) {
    id = self.id();
    count = self.counter("count");
    notes = self.map("notes", Long.class, String.class);
    padding = self.cell("padding", String.class);
    timers = self.timers("timers", this::add);
    others = self.sender(NOTE);
    provider =
        self.calls(
            "charge", "provider", Charge.class, Receipt.class, (charge, _) -> add(charge.note()));
    self.on(NOTE, this::receive);
  }

  Reply read(Request request) {
    return Reply.ok(new Notes(all(), scribbles));
  }

  Reply write(Request request) {
    padding.set(request.body(Padding.class).text());
    return Reply.created(add(request.path("note")));
  }

  Reply writeAndThrow(Request request) {
    scribbles++;
    add("doomed");
    timers.set("doomed timer", Duration.ZERO);
    others.send(id + "-friend", "doomed message");
    provider.post("/charges", new Charge(id, "doomed call"));
    return switch (request.path("kind")) {
      case "exception" -> throw new IllegalStateException("a secret of the server's");
      case "error" -> throw new AssertionError("a secret of the server's");
      default -> overflow(request);
    };
  }

  /** Makes the file that the body names, and keeps its thread until that file is removed. */
  Reply stick(Request request) {
    var latch = new File(request.body(Padding.class).text());
    boolean blocks = request.path("how").equals("block");
    try {
      for (latch.createNewFile(); latch.exists(); ) {
        LockSupport.parkNanos(blocks ? 50_000_000 : 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Reply.created(add("unstuck"));
  }

  Reply send(Request request) {
    others.send(request.path("to"), request.path("note"));
    return Reply.noContent();
  }

  Reply call(Request request) {
    provider.post("/charges", new Charge(id, request.path("note")));
    return Reply.noContent();
  }

  private void receive(String note) {
    add(note);
    if (note.startsWith("poison") && !all().contains("antidote")) {
      throw new IllegalStateException("poisoned");
    }
  }

  private Reply overflow(Request request) {
    return scribbles < 0 ? Reply.noContent() : Reply.ok(overflow(request));
  }

  private long add(String note) {
    notes.put(count.next(), note);
    return count.get();
  }

  private List<String> all() {
    var all = new ArrayList<String>();
    notes.entries().forEach(entry -> all.add(entry.getValue()));
    return all;
  }
}
