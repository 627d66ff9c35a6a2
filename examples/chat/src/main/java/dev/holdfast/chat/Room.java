package dev.holdfast.chat;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.api.Timers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One room. It exists once somebody speaks, and is deleted after a month of silence. */
final class Room {
  record Saying(String author, String text) {
    Saying {
      if (author == null || text == null || author.length() > 40 || text.length() > 2_000) {
        throw new IllegalArgumentException("A line has an author, and up to 2,000 characters.");
      }
    }
  }

  record Line(long number, Instant at, String author, String text) {}

  record Screen(List<Line> lines) {
    static final int HEIGHT = 50;

    Screen with(Line line) {
      int scrolled = lines.size() < HEIGHT ? 0 : 1;
      return new Screen(Stream.concat(lines.stream().skip(scrolled), Stream.of(line)).toList());
    }
  }

  /** What a guest sends: a line's text, or none while it is only typing. */
  record Input(String text) {}

  /** What guests are sent besides lines. */
  record Notice(String guest, Activity is) {}

  enum Activity {
    HERE,
    TYPING,
    GONE
  }

  static final Feed<Screen, Line> FEED = Feed.json("feed", Screen.class, Line.class, Screen::with);

  private final Context self;
  private final Counter count;
  private final OrderedMap<Long, Line> lines;
  private final Publisher<Line> watchers;
  private final Timers silence;
  private final OrderedMap<String, String> names;
  private final Sockets guests;

  Room(Context self) {
    this.self = self;
    count = self.counter("count");
    lines = self.map("lines", Long.class, Line.class);
    watchers = self.publisher(FEED, this::screen);
    silence = self.timers("silence", _ -> self.delete());
    names = self.map("names", String.class, String.class);
    guests = self.sockets("guests", this::heard, this::left);
  }

  Reply say(Saying saying) {
    var line = new Line(count.next(), self.now(), saying.author(), saying.text());
    lines.put(line.number(), line);
    watchers.publish(line);
    guests.sendToAll(line);
    silence.set("month", Duration.ofDays(30)); // in place of the one set before
    return Reply.created(line);
  }

  Reply enter(Request request) {
    String name = request.query("name").orElse("");
    if (name.isEmpty() || name.length() > 40) {
      return Reply.badRequest("A guest has a name of up to 40 characters.");
    }
    Socket guest = guests.accept();
    names.first(1000).forEach(it -> guests.send(guest, new Notice(it.getValue(), Activity.HERE)));
    names.put(guest.id(), name);
    guests.sendToAll(new Notice(name, Activity.HERE));
    return guest;
  }

  private void heard(Socket guest, SocketMessage message) {
    String name = names.get(guest.id()).orElseThrow();
    String text = message.body(Input.class).text();
    if (text == null) {
      guests.sendToAll(new Notice(name, Activity.TYPING)); // costs no disk write
    } else if (text.length() > 2_000) {
      guests.close(guest, 1009, "A line has up to 2,000 characters.");
    } else {
      say(new Saying(name, text));
    }
  }

  private void left(Socket guest) {
    guests.sendToAll(new Notice(names.get(guest.id()).orElseThrow(), Activity.GONE));
    names.remove(guest.id());
  }

  Reply history(Request request) {
    return Reply.ok(screenAfter(request.query("after", 0, 0, Long.MAX_VALUE)));
  }

  Reply close(Request request) {
    self.delete();
    return Reply.noContent();
  }

  private Optional<Screen> screen() {
    long said = count.get();
    return said == 0 ? Optional.empty() : Optional.of(screenAfter(said - Screen.HEIGHT));
  }

  private Screen screenAfter(long number) {
    return new Screen(
        lines.after(number, Screen.HEIGHT).stream().map(Map.Entry::getValue).toList());
  }
}
