package dev.holdfast.faults.check;

import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.http.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A short and blameless record of the show {@code s}, for tests to spoil. Times are milliseconds,
 * and JSON is written with single quotes.
 *
 * <pre>
 *   version  at    what
 *   1, 2     10    h1 holds seats 1 and 2, and is paid
 *   3, 4     100   h2 holds seat 3, and is declined
 *   5, 6     200   h3 holds seat 4, and expires unanswered
 *   7, 8, 9  6000  h4 holds seat 5, is paid, and is released at 7000
 * </pre>
 */
final class Story {
  static final Call FIRST_HOLD = Call.holdOnAccount("s", "b1", "a", 1, 2).withKey("k1");
  static final Call RELEASE = Call.release("s", "h4").withKey("k5");
  static final String FIRST_GRANT = "{'hold':'h1','seats':[1,2],'version':1}";
  static final String FIRST_CHARGE =
      "{'show':'s','hold':'h1','buyer':'b1','seats':[1,2],'version':1}";
  static final String H1 = record("h1", "b1", "1,2", "paid", 1, 2, null);
  static final String H2 = record("h2", "b2", "3", "declined", 3, null, 4);
  static final String H3 = record("h3", "b3", "4", "expired", 5, null, 6);
  static final String H4 = record("h4", "b4", "5", "released", 7, 8, 9);
  static final String T1 = "{'show':'s','hold':'h1','paidAt':2}";
  static final String T4 = "{'show':'s','hold':'h4','paidAt':8}";

  private final List<Event> season = new ArrayList<>();
  private final List<Event> faults = new ArrayList<>();
  private String listing = "";
  private String tickets = "";

  Story() {
    ask(0, Call.createShow("s", 10, 1000), 201, "{'version':0}");
    ask(10, FIRST_HOLD, 201, FIRST_GRANT);
    pay(25, "/charges", "c1", FIRST_CHARGE, "approved");
    ask(100, Call.hold("s", "b2", 3), 201, "{'hold':'h2','seats':[3],'version':3}");
    pay(125, "/charges", "c2", charge("h2", "b2", 3, 3), "declined");
    ask(200, Call.hold("s", "b3", 4), 201, "{'hold':'h3','seats':[4],'version':5}");
    pay(5000, "/refunds", "r3", "{'show':'s','hold':'h3','version':6}", "refunded");
    pay(5001, "/charges", "c3", charge("h3", "b3", 4, 5), "approved");
    ask(6000, Call.holdOnAccount("s", "b4", "a", 5), 201, "{'hold':'h4','seats':[5],'version':7}");
    pay(6025, "/charges", "c4", charge("h4", "b4", 5, 7), "approved");
    ask(7000, RELEASE, 200, H4);
    pay(7025, "/refunds", "r4", "{'show':'s','hold':'h4','version':9}", "refunded");
    endWith(9, H1, H2, H3, H4).endWithTickets(T1, T4);
  }

  static String record(
      String id, String buyer, String seats, String state, int held, Integer paid, Integer ended) {
    return "{'hold':'%s','buyer':'%s','seats':[%s],'state':'%s','heldAt':%d,'paidAt':%s,'endedAt':%s,'version':9}"
        .formatted(id, buyer, seats, state, held, paid, ended);
  }

  static String charge(String id, String buyer, int seat, int version) {
    return "{'show':'s','hold':'%s','buyer':'%s','seats':[%d],'version':%d}"
        .formatted(id, buyer, seat, version);
  }

  static String summary(int held, int sold, int version) {
    return "{'seats':10,'free':%d,'held':%d,'sold':%d,'version':%d}"
        .formatted(10 - held - sold, held, sold, version);
  }

  /** Adds an exchange that takes 10 ms. */
  Story ask(long at, Call call, int status, String response) {
    return add(exchange(at, call, status, response, false));
  }

  Story read(long at, String path, String response) {
    return ask(at, Call.get(path), 200, response);
  }

  /** Adds a call that the provider answers with a word, or with a 500 if the word is empty. */
  Story pay(long at, String path, String key, String body, String word) {
    String answer = json("{'status':'" + word + "'}");
    return add(
        new Payment(
            at * 1000, at * 1000, path, key, json(body), word.isEmpty() ? 500 : 200, answer));
  }

  /** Adds a message to the watcher that connected at a given time. */
  Story push(long connected, long at, int... message) {
    var bytes = new byte[message.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) message[i];
    }
    return add(new Push(connected * 1000, at * 1000, "n1", "s", connected, bytes));
  }

  Story add(Event event) {
    season.add(event);
    return this;
  }

  Story note(Event event) {
    faults.add(event);
    return this;
  }

  /** Removes what began at a given time. */
  Story without(long at) {
    season.removeIf(event -> event.start() == at * 1000);
    return this;
  }

  Story endWith(int version, String... holds) {
    listing = "{'holds':[" + String.join(",", holds) + "],'version':" + version + "}";
    return this;
  }

  Story endWithTickets(String... list) {
    tickets = "{'tickets':[" + String.join(",", list) + "]}";
    return this;
  }

  Story withoutListing() {
    listing = "";
    return this;
  }

  List<Event> events() {
    var events = new ArrayList<>(season);
    if (!listing.isEmpty()) {
      events.add(
          exchange(9000, Call.get("/shows/s/holds?after=0&limit=10000"), 200, listing, true));
    }
    events.add(exchange(9100, Call.get("/accounts/a"), 200, tickets, true));
    return events;
  }

  Set<Promise> broken() {
    var judge = new Judge(faults);
    judge.judge(events());
    return judge.findings().counts().keySet();
  }

  private static Exchange exchange(long at, Call call, int status, String body, boolean audit) {
    return new Exchange(
        at * 1000,
        (at + 10) * 1000,
        "n1",
        call.method(),
        call.path(),
        call.key(),
        call.attempt(),
        call.body(),
        status,
        status >= 400 ? "application/problem+json" : "application/json",
        status == 429 ? "1" : "",
        json(body),
        audit);
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
