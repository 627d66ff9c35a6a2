package dev.holdfast.runtime.work.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Shows whose holds each make a timed call, their buyers, and a service with a limit. */
abstract class SaleFixture {
  static final int STEP_MILLIS = 10;
  private static final int ATTEMPT_MILLIS = 10_000;

  private final PriorityQueue<Reply> replies =
      new PriorityQueue<>(Comparator.comparingDouble(Reply::atMillis));
  private final List<Hold> holds = new ArrayList<>();
  private final Map<String, Shop> shops = new HashMap<>();
  SplittableRandom random = new SplittableRandom(0);
  Rig rig;
  int capacity;
  int answerMillis;
  int holdMillis;
  int shows;
  private int unpaid;
  Limit limit;
  Health health = Health.WELL;
  double linkIsFreeAtMillis;
  int scatterPercent;
  boolean servesTheAbandoned;
  boolean hasLongHolds;

  /** So many answers in a hundred take four seconds. */
  int tailPercent;

  /** So many calls in a hundred pass the queue on the way. */
  int passingPercent;

  LongPredicate isDeafAt = _ -> false;

  /** While it is deaf, it still hears so many answers in a step. */
  int heardWhileDeaf;

  /** So many buyers in a hundred want the first show. */
  int hotPercent;

  enum Limit {
    CONCURRENCY,
    CONNECTIONS,
    RATE,
    LINK
  }

  enum Health {
    WELL,
    REFUSING,
    HANGING,
    /** Its link carries a quarter of its capacity. */
    TRICKLING,
    /** It refuses a tenth of all attempts, and leaves another tenth unanswered. */
    MIXED
  }

  private record Reply(double atMillis, Runnable end) {}

  private record Shop(Timers expiry, Calls<String> charges) {}

  static final class Hold {
    String show = "";
    long askedAtMillis;
    long paidAfterMillis = Long.MAX_VALUE;
    Rig.Answer answer;
  }

  void refuse(int status, Predicate<Rig.Call> refuses) {
    rig.service =
        call -> {
          if (refuses.test(call)) {
            call.answer(status, "no");
          } else {
            serve(call);
          }
        };
  }

  void assertPaidInTime(List<Hold> asked, String story) {
    // Twice the time for which a call may queue, as if the pace had halved.
    long limitMillis = 2L * Math.min(holdMillis / 3, 5_000) + answerMillis;
    List<Hold> granted = grantedOf(asked);
    assertThat(granted.stream().filter(it -> it.paidAfterMillis > limitMillis).count())
        .as("paid late, of %d: %s", granted.size(), story)
        .isLessThanOrEqualTo(granted.size() / 50);
  }

  static List<Hold> grantedOf(List<Hold> asked) {
    return asked.stream().filter(it -> it.answer.status == 200).toList();
  }

  void givenASale(Limit limit, int capacity, int answerMillis, int holdMillis, int shows) {
    this.limit = limit;
    this.capacity = capacity;
    this.answerMillis = answerMillis;
    this.holdMillis = holdMillis;
    this.shows = shows;
    int slots = Math.ceilDiv(capacity * answerMillis * 8, 1000 * 7);
    Destination service = Rig.SERVICE.withConcurrency(limit == Limit.CONCURRENCY ? slots : 8192);
    rig =
        new Rig(
            Limits.DEFAULTS, limit == Limit.RATE ? service.withRatePerSecond(capacity) : service);
    rig.isStateChecked = false;
    rig.capacity = limit == Limit.CONNECTIONS ? slots : Integer.MAX_VALUE;
    rig.declarations =
        self ->
            shops.put(
                self.id(),
                new Shop(
                    self.timers("expiry", _ -> {}),
                    self.calls(
                        "charges",
                        "service",
                        String.class,
                        String.class,
                        (hold, _) -> pay(self.id(), hold))));
    rig.service = this::serve;
  }

  List<Hold> sell(int perSecond, int seconds) {
    int first = holds.size();
    var others = new ArrayList<Rig.Answer>();
    for (int millis = 0; millis < seconds * 1000; millis += STEP_MILLIS) {
      while (holds.size() - first <= (long) perSecond * millis / 1000) {
        ask();
      }
      if (millis % 500 == 0) {
        others.add(rig.owner().send(rig.get(anyShow(), _ -> "a read")));
        others.add(rig.owner().send(rig.put(anyShow(), "1".getBytes(UTF_8))));
      }
      step();
    }
    for (int i = 0; i < 20; i++) {
      step();
    }
    assertThat(others).as("reads, and writes that make no call").allMatch(it -> it.status == 200);
    return List.copyOf(holds.subList(first, holds.size()));
  }

  Hold ask() {
    var hold = new Hold();
    String name = "" + holds.size();
    holds.add(hold);
    hold.askedAtMillis = rig.wallMillis();
    hold.show = anyShow();
    hold.answer = rig.turn(hold.show, show -> hold(show, name));
    return hold;
  }

  String showOf(Rig.Call call) {
    return holds.get(Integer.parseInt(call.request())).show;
  }

  private String anyShow() {
    boolean isHot = hotPercent > 0 && random.nextInt(100) < hotPercent;
    return "show" + (isHot ? 0 : random.nextInt(shows));
  }

  private void hold(Thing show, String name) {
    unpaid++;
    Shop shop = shops.get(show.self.id());
    var time = isLong(show.self.id()) ? Duration.ofDays(1) : Duration.ofMillis(holdMillis);
    shop.expiry.set(name, time, List.of(shop.charges.start("/", name)));
  }

  boolean isLong(String show) {
    return hasLongHolds && Integer.parseInt(show.substring("show".length())) % 2 == 0;
  }

  private void pay(String show, String name) {
    shops.get(show).expiry.cancel(name);
    unpaid--;
    Hold hold = holds.get(Integer.parseInt(name));
    hold.paidAfterMillis = rig.wallMillis() - hold.askedAtMillis;
  }

  /** Goes on until every call has been answered. */
  void rest() {
    for (int millis = 0; unpaid > 0 || !replies.isEmpty(); millis += STEP_MILLIS) {
      health = millis > 20_000 ? Health.WELL : health;
      assertThat(millis).as("the time until all calls have ended").isLessThan(600_000);
      step();
    }
    rig.passMillis(1000);
  }

  void step() {
    int heard = isDeafAt.test(rig.wallMillis()) ? heardWhileDeaf : Integer.MAX_VALUE;
    while (heard-- > 0 && !replies.isEmpty() && replies.element().atMillis <= rig.wallMillis()) {
      replies.remove().end.run();
    }
    rig.settle();
    rig.passMillis(STEP_MILLIS);
  }

  private void serve(Rig.Call call) {
    double nowMillis = (double) rig.wallMillis();
    int luck = health == Health.MIXED ? random.nextInt(10) : -1;
    double leavesAtMillis = nowMillis;
    if (health == Health.TRICKLING || (limit == Limit.LINK && health != Health.REFUSING)) {
      leavesAtMillis = Math.max(nowMillis, linkIsFreeAtMillis);
    }
    if (passingPercent > 0 && random.nextInt(100) < passingPercent) {
      replies.add(new Reply(nowMillis + answerMillis, () -> call.answer(200, "ok")));
    } else if (health == Health.REFUSING || luck == 0) {
      replies.add(new Reply(nowMillis, () -> call.answer(503, "down")));
    } else if (health == Health.HANGING
        || luck == 1
        || leavesAtMillis + answerMillis > nowMillis + ATTEMPT_MILLIS) {
      linkIsFreeAtMillis += servesTheAbandoned ? 1000.0 / capacity : 0;
      var silence = new Failed(Failure.SILENT, "timed out");
      replies.add(new Reply(nowMillis + ATTEMPT_MILLIS, () -> call.done().accept(silence)));
    } else {
      linkIsFreeAtMillis =
          leavesAtMillis + (health == Health.TRICKLING ? 4000.0 : 1000.0) / capacity;
      int percent = scatterPercent == 0 ? 0 : random.nextInt(-scatterPercent, scatterPercent);
      double atMillis = leavesAtMillis + answerMillis * (100.0 + percent) / 100;
      atMillis += tailPercent > 0 && random.nextInt(100) < tailPercent ? 4000 : 0;
      replies.add(new Reply(atMillis, () -> call.answer(200, "ok")));
    }
  }
}
