package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.check.ShowHistory.Observer.BUYER;
import static dev.holdfast.simulator.core.Promise.HOLDS_EXPIRE_ON_TIME;
import static dev.holdfast.simulator.core.Promise.IDEMPOTENCY;
import static dev.holdfast.simulator.core.Promise.RIGHT_ANSWERS;
import static dev.holdfast.simulator.core.Promise.SAVED_WRITES_SURVIVE;
import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Hold;
import dev.holdfast.simulator.check.ShowHistory;
import dev.holdfast.simulator.check.Sighting;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.core.Story;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Larkfield's API for one show. Each method makes an errand, to be sent at once, whose every answer
 * goes into the show's history.
 */
public final class BoxOffice {
  private record Order(Errand errand, long sentAt, List<Integer> seats, @Nullable String account) {}

  private final ShowHistory show;
  private final Internet internet;
  private final Story story;
  private final String path;
  private final Map<String, Order> ordersByBuyer = new HashMap<>();
  private final Set<String> released = new HashSet<>();
  private boolean exists;

  public BoxOffice(ShowHistory show, Internet internet, Story story) {
    this.show = show;
    this.internet = internet;
    this.story = story;
    path = "/shows/" + show.id();
  }

  public ShowHistory show() {
    return show;
  }

  /** Runs {@code created} at the first answer. */
  public Errand create(Runnable created) {
    String body =
        "{\"seats\":"
            + (show.seats() + show.idleSeats())
            + ",\"holdMillis\":"
            + show.holdMillis()
            + "}";
    return new Errand(
        internet,
        new Internet.Request("PUT", path, body, null),
        _ -> false,
        answer -> {
          RIGHT_ANSWERS.check(answer.status() / 100 == 2, () -> path + " got " + answer);
          if (!exists) {
            exists = true;
            created.run();
          }
        });
  }

  /** Each buyer asks once, so that a second hold of theirs can only be a request that ran twice. */
  public Errand hold(String buyer, List<Integer> seats, @Nullable String account, boolean keyed) {
    String body =
        "{\"buyer\":\""
            + buyer
            + "\",\"seats\":"
            + seats
            + (account == null ? "}" : ",\"account\":\"" + account + "\"}");
    Errand errand =
        errand(
            new Internet.Request("POST", path + "/holds", body, keyed ? buyer : null),
            answer -> answer.status() == 201,
            (status, json) -> {
              story.count(status == 201 ? Moment.HOLD_GRANTED : Moment.SEAT_TAKEN);
              return switch (status) {
                case 201 -> {
                  String id = json.required("hold").stringValue();
                  yield new Sighting.OfHold(
                      Hold.granted(id, buyer, Answer.seats(json), Answer.version(json)));
                }
                case 409 -> new Sighting.SomeSeatTaken(seats);
                default -> null;
              };
            });
    ordersByBuyer.put(buyer, new Order(errand, show.start().time(), seats, account));
    return errand;
  }

  public boolean isReleased(String hold) {
    return released.contains(hold);
  }

  /** Each hold is released by one errand at most, so a released hold is that errand's doing. */
  public Errand release(String hold) {
    released.add(hold);
    return errand(
        new Internet.Request("DELETE", path + "/holds/" + hold, "", "release-" + hold),
        answer -> answer.body().contains("\"released\""),
        (status, json) -> holdOrNone(hold, status, json));
  }

  public Errand readHold(String hold) {
    return read("/holds/" + hold, (status, json) -> holdOrNone(hold, status, json));
  }

  public Errand readSeat(int seat) {
    return read(
        "/seats/" + seat,
        (_, json) ->
            new Sighting.OfSeat(
                seat,
                json.required("state").stringValue(),
                json.required("hold").stringValue(null)));
  }

  public Errand readCounts() {
    return read(
        "",
        (_, json) ->
            new Sighting.Counts(
                json.required("free").intValue() - show.idleSeats(),
                json.required("held").intValue(),
                json.required("sold").intValue()));
  }

  public Errand readPage(long after, int limit) {
    return read(
        "/holds?after=" + after + "&limit=" + limit,
        (_, json) -> new Sighting.Page(after, limit, holdsOf(json)));
  }

  public static List<Hold> holdsOf(JsonNode page) {
    return page.required("holds").valueStream().map(Answer::hold).toList();
  }

  /** When the hold's buyer first asked for it. */
  public long askedAt(Hold hold) {
    return orderOf(hold).sentAt();
  }

  @Nullable String accountOf(Hold hold) {
    return orderOf(hold).account();
  }

  /** Checks that the show's final holds are what was asked for, and no more. */
  public void audit(List<Hold> holds, Clocks clocks) {
    var buyers = new HashSet<String>();
    for (Hold hold : holds) {
      Order order = orderOf(hold);
      IDEMPOTENCY.check(buyers.add(hold.buyer()), () -> "one request made two holds: " + hold);
      IDEMPOTENCY.check(
          order.errand().mayHaveHadEffect(), () -> order.errand() + ", yet there is " + hold);
      RIGHT_ANSWERS.check(
          order.seats().equals(hold.seats())
              && (isReleased(hold.id()) || !hold.state().equals("released")),
          () -> "nobody asked for " + hold);
      if (hold.isExpired()) {
        story.count(Moment.HOLD_EXPIRED);
        // The extra millisecond is what a clock's rounding can hide.
        long lived = show.firstSeenEnded(hold.id()) - order.sentAt();
        HOLDS_EXPIRE_ON_TIME.check(
            lived + millis(1 + clocks.spreadMillisSince(order.sentAt()))
                >= millis(show.holdMillis()),
            () -> hold + " expired after at most " + lived / 1e6 + " ms of " + show.holdMillis());
      }
    }
  }

  private Order orderOf(Hold hold) {
    Order order = ordersByBuyer.get(hold.buyer());
    if (order == null) {
      throw RIGHT_ANSWERS.broken("nobody asked for " + hold);
    }
    return order;
  }

  private static @Nullable Sighting holdOrNone(String hold, int status, JsonNode json) {
    return switch (status) {
      case 200 -> new Sighting.OfHold(Answer.hold(json));
      case 404 -> new Sighting.NoSuchHold(hold);
      default -> null;
    };
  }

  private Errand read(String suffix, BiFunction<Integer, JsonNode, @Nullable Sighting> reading) {
    return errand(
        Internet.Request.get(path + suffix),
        _ -> false,
        (status, json) -> {
          story.count(Moment.READ_ANSWERED);
          return reading.apply(status, json);
        });
  }

  private Errand errand(
      Internet.Request request,
      Predicate<Answer> changedTheShow,
      BiFunction<Integer, JsonNode, @Nullable Sighting> reading) {
    ShowHistory.Start start = show.start();
    return new Errand(
        internet,
        request,
        changedTheShow,
        answer -> {
          JsonNode json = answer.json();
          SAVED_WRITES_SURVIVE.check(
              json.has("version") || answer.status() != 404, () -> "the show is gone: " + request);
          Sighting sighting = json.has("version") ? reading.apply(answer.status(), json) : null;
          if (sighting == null) {
            throw RIGHT_ANSWERS.broken(request + " got " + answer);
          }
          show.answered(BUYER, start, Answer.version(json), sighting);
        });
  }
}
