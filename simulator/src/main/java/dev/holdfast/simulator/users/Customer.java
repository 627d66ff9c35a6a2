package dev.holdfast.simulator.users;

import static dev.holdfast.simulator.core.Promise.EACH_EVENT_ONCE;
import static dev.holdfast.simulator.core.Time.millis;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.parcels.Parcels.Parcel;
import dev.holdfast.simulator.parcels.Parcels.Stock;
import dev.holdfast.simulator.parcels.Parcels.Sums;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Hands parcels to more couriers than a shard has lanes or alarms for, while the customs come and
 * go. Some parcels travel with a request that writes and is undone, so that the two share a batch.
 */
public final class Customer implements CallTransport {
  private static final int COURIERS = 60;
  private static final int DEPOTS = 4;
  private static final int PARCELS_MAX = 150;

  private final Internet internet;
  private final Dice dice;
  private final List<Errand> parcels = new ArrayList<>();

  /** What each object must show in the end, by its path. An object leaves once it has. */
  private final Map<String, Long> sums = new TreeMap<>();

  private boolean gone;
  private boolean customsClosed;

  public Customer(Internet internet, Dice dice) {
    this.internet = internet;
    this.dice = dice;
  }

  public void arrive() {
    if (gone || parcels.size() >= PARCELS_MAX) {
      return;
    }
    customsClosed ^= dice.chance(0.1);
    for (int left = dice.between(1, 8); left > 0; left--) {
      send(dice.chance(0.3) ? 0 : dice.below(COURIERS));
    }
    internet.scheduler().after(dice.between(0, millis(400)), this::arrive);
  }

  /** Sends no more parcels, and the customs stay open. */
  public void leave() {
    gone = true;
    customsClosed = false;
  }

  /**
   * Returns whether every parcel's timer, call and message have been handled.
   *
   * @param answer waits for the answer to a request
   */
  public boolean isServed(Function<Errand, Answer> answer) {
    for (Errand parcel : parcels) {
      var _ = answer.apply(parcel);
    }
    parcels.clear();
    sums.entrySet()
        .removeIf(due -> {
          var read = new Errand(internet, Internet.Request.get(due.getKey()), _ -> false, _ -> {});
          return isComplete(due.getKey(), due.getValue(), answer.apply(read));
        });
    return sums.isEmpty();
  }

  /** Returns what the objects that are not complete should show. */
  public String awaited() {
    return sums.toString();
  }

  /** The customs. */
  @Override
  public void send(Attempt attempt, Consumer<Outcome> answered) {
    Outcome outcome = customsClosed ? new Failed("closed") : new Answered(200, Json.write(0));
    internet.scheduler().after(dice.scaled(millis(1), millis(100)), () -> answered.accept(outcome));
  }

  private void send(int courier) {
    var parcel = new Parcel(parcels.size() + 1, dice.between(1, 6_000), "" + dice.below(DEPOTS));
    String path = "/couriers/" + courier;
    sums.merge(path, parcel.number(), Long::sum);
    sums.merge("/depots/" + parcel.depot(), parcel.number(), Long::sum);
    String body = new String(Json.write(parcel), UTF_8);
    var errand = post(path, body, "p" + parcel.number(), 200);
    parcels.add(errand);
    if (dice.chance(0.3)) {
      Machine machine = internet.anyMachine();
      errand.sendTo(machine);
      post(path + "/spoil?malformed=x", "", "s" + parcel.number(), 400).sendTo(machine);
    }
    errand.persist();
  }

  private Errand post(String target, String body, String key, int status) {
    return new Errand(
        internet,
        new Internet.Request("POST", target, body, key),
        _ -> true,
        answer ->
            EACH_EVENT_ONCE.check(answer.status() == status, () -> target + " got " + answer));
  }

  private static boolean isComplete(String path, long due, Answer answer) {
    byte[] body = answer.body().getBytes(UTF_8);
    boolean isSound;
    boolean isComplete;
    if (path.startsWith("/depots/")) {
      Stock stock = Json.read(body, Stock.class);
      isSound = stock.strays() == 0 && stock.sum() <= due;
      isComplete = stock.sum() == due;
    } else {
      Sums seen = Json.read(body, Sums.class);
      isSound = seen.taken() == due && seen.timed() <= due && seen.cleared() <= due;
      isComplete = seen.equals(new Sums(due, due, due));
    }
    EACH_EVENT_ONCE.check(isSound, () -> path + " has " + answer + " for parcels worth " + due);
    return isComplete;
  }
}
