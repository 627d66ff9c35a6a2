package dev.holdfast.faults.load;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.load.Show.Grant;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What buyers do. Every request for a hold names a buyer of its own, so each hold can be traced to
 * the request that made it, even if its answer never came.
 */
final class Buyers {
  private static final Duration PERSISTENCE = Duration.ofSeconds(20);

  /** Well inside the hour for which a key is promised, even after a jump of the clock. */
  private static final long REPEAT_AGE_MAX = 20 * 60 * Time.SECOND;

  private final Doors doors;
  private final AtomicLong serial = new AtomicLong();

  Buyers(Doors doors) {
    this.doors = doors;
  }

  /** Does one operation, and returns whether it was a new one and got a definite answer. */
  boolean visit(Show show) {
    return (show.wantsWrite() ? write(show) : read(show)).isPresent();
  }

  /** Returns a request for a hold, with a new buyer and no key. */
  Call newHold(Show show) {
    var random = ThreadLocalRandom.current();
    String buyer = "b" + serial.incrementAndGet();
    return Call.holdOnAccount(
        show.name(),
        buyer,
        accountOf(show.season(), buyer).orElse(""),
        show.someSeats(random.nextInt(100) == 0 ? 16 : random.nextInt(1, 4)));
  }

  /** Asks for one seat, as the next buyer who names this account. */
  void holdOnAccount(Show show, String account) {
    String buyer;
    do {
      buyer = "b" + serial.incrementAndGet();
    } while (!accountOf(show.season(), buyer).orElse("").equals(account));
    change(
        show, sometimesKeyed(Call.holdOnAccount(show.name(), buyer, account, show.someSeats(1))));
  }

  /** Returns the account that a buyer names. One in twelve has one. */
  static Optional<String> accountOf(Season season, String buyer) {
    int index = Math.floorMod(buyer.hashCode(), 12 * season.accounts().size());
    return season.accounts().stream().skip(index).findFirst();
  }

  private Optional<Exchange> write(Show show) {
    int dice = ThreadLocalRandom.current().nextInt(100);
    Optional<Grant> earlier = show.someGrant();
    if (earlier.isEmpty() || dice >= (show.kind() == Show.Kind.CONTESTED ? 45 : 14)) {
      return hold(show);
    }
    Grant grant = earlier.get();
    boolean repeatable =
        !grant.call().key().isEmpty() && Time.now() - grant.time() < REPEAT_AGE_MAX;
    if (repeatable && dice < 6) {
      Call repeat = grant.call().withAttempt(2);
      Call reuse = newHold(show).withKey(grant.call().key());
      doors.send(doors.any(), show.season(), dice == 0 ? reuse : repeat).join();
      return Optional.empty();
    }
    return change(show, sometimesKeyed(Call.release(show.name(), grant.hold())));
  }

  private Optional<Exchange> hold(Show show) {
    Call call = sometimesKeyed(newHold(show));
    Optional<Exchange> answer = change(show, call);
    answer
        .filter(it -> it.status() == 201)
        .map(it -> new Grant(call, Json.parse(it.response()).path("hold").asString(), it.start()))
        .ifPresent(show::remember);
    return answer;
  }

  private Optional<Exchange> change(Show show, Call call) {
    if (call.key().isEmpty()) {
      return doors.once(show.season(), call);
    }
    if (ThreadLocalRandom.current().nextInt(50) == 0) {
      // A double click: two attempts race each other through different nodes.
      doors.send(doors.any(), show.season(), call);
      return doors.insist(show.season(), call.withAttempt(2), false, PERSISTENCE);
    }
    return doors.insist(
        show.season(), call, ThreadLocalRandom.current().nextBoolean(), PERSISTENCE);
  }

  private Call sometimesKeyed(Call call) {
    boolean keyed = ThreadLocalRandom.current().nextInt(10) > 0;
    return keyed ? call.withKey("k" + serial.incrementAndGet()) : call;
  }

  private Optional<Exchange> read(Show show) {
    var random = ThreadLocalRandom.current();
    int dice = random.nextInt(100);
    String path;
    if (dice < 2) {
      path = "/accounts/" + show.season().someAccount();
    } else if (dice < 5) {
      path = show.path() + "/holds?after=" + random.nextInt(200) + "&limit=" + random.nextInt(1, 9);
    } else if (dice < 35) {
      path = show.path() + show.someGrant().map(grant -> "/holds/" + grant.hold()).orElse("");
    } else if (dice < 65) {
      path = show.path() + "/seats/" + show.someSeats(1)[0];
    } else {
      path = show.path();
    }
    return doors.once(show.season(), Call.get(path));
  }
}
