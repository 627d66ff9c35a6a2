package dev.holdfast.simulator.check;

import static dev.holdfast.simulator.core.Promise.NOBODY_SEES_A_LOST_WRITE;
import static dev.holdfast.simulator.core.Promise.ONE_ORDER_AND_FRESH_ANSWERS;
import static dev.holdfast.simulator.core.Promise.RIGHT_ANSWERS;
import static dev.holdfast.simulator.core.Promise.SAVED_WRITES_SURVIVE;
import static dev.holdfast.simulator.core.Promise.WATCHERS_FOLLOW;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * All that anyone has been told of one show. Each sighting is checked at once against the earlier
 * ones, and again at the end against the show's whole {@link Timeline}.
 */
public final class ShowHistory {
  private static final String FEED_NAME = "seats";

  /** Who was told. */
  public enum Observer {
    BUYER,
    PROVIDER,
    WATCHER,
    ACCOUNT
  }

  /** When a request was sent, and the newest version that anyone had seen by then. */
  public record Start(long time, long version) {}

  /** A request that was answered from some version. */
  public record Exchange(long sentAt, long answeredAt, long version) {}

  private record Seen(Observer by, long time, long version, Sighting sighting) {
    @Override
    public String toString() {
      return "at %s a %s saw version %d with %s"
          .formatted(Time.describe(time), by, version, sighting);
    }
  }

  private final ObjectAddress address;
  private final int seats;
  private final int idleSeats;
  private final long holdMillis;
  private final Scheduler scheduler;
  private final Insight insight;
  private final List<Seen> sightings = new ArrayList<>();
  private final Map<Long, Seen> changes = new HashMap<>();
  private final Map<String, Long> firstSeenEnded = new HashMap<>();
  private final List<String> holdIds = new ArrayList<>();
  private final NavigableMap<Long, Long> timesOfNewest = new TreeMap<>();
  private final NavigableMap<Long, List<Exchange>> exchangesBySending = new TreeMap<>();
  private long newest;

  public ShowHistory(
      String id, int seats, int idleSeats, long holdMillis, Scheduler scheduler, Insight insight) {
    this.address = new ObjectAddress("show", id);
    this.seats = seats;
    this.idleSeats = idleSeats;
    this.holdMillis = holdMillis;
    this.scheduler = scheduler;
    this.insight = insight;
    // An owner may inherit a hold before anyone has seen a version of its show.
    insight.releasedVersion(address, FEED_NAME, 0);
  }

  public ObjectAddress address() {
    return address;
  }

  public String id() {
    return address.id();
  }

  public int seats() {
    return seats;
  }

  /** How many more seats there are, which nobody asks for: they only make the show large. */
  public int idleSeats() {
    return idleSeats;
  }

  public long holdMillis() {
    return holdMillis;
  }

  public long newest() {
    return newest;
  }

  /** The holds that anyone has heard of, in the order of hearing. */
  public List<String> holdIds() {
    return holdIds;
  }

  public Start start() {
    return new Start(scheduler.now(), newest);
  }

  /** An answer to a request, which must be as fresh as anything seen before that was sent. */
  public void answered(Observer by, Start start, long version, Sighting sighting) {
    saw(by, version, sighting);
    ONE_ORDER_AND_FRESH_ANSWERS.check(
        version >= start.version(),
        () ->
            "%s was seen at version %d by %s, yet a request sent then got version %d: %s"
                .formatted(
                    address, start.version(), Time.describe(start.time()), version, sighting));
    insight.answered(address, start.time());
    exchangesBySending
        .computeIfAbsent(start.time(), _ -> new ArrayList<>())
        .add(new Exchange(start.time(), scheduler.now(), version));
  }

  public void saw(Observer by, long version, Sighting sighting) {
    sightings.add(new Seen(by, scheduler.now(), version, sighting));
    newest = Math.max(newest, version);
    timesOfNewest.putIfAbsent(newest, scheduler.now());
    forEachChange(
        version, sighting, (at, change) -> learn(new Seen(by, scheduler.now(), at, change)));
    if (sighting instanceof Sighting.NoSuchHold(String id) && holdIds.contains(id)) {
      changes.values().stream()
          .filter(seen -> seen.version() <= version && isGrantOf(id, seen.sighting()))
          .forEach(seen -> failLost(seen, "at version " + version + " there is no such hold"));
    }
    insight.releasedVersion(address, FEED_NAME, version);
  }

  /** When anyone first saw this version or a later one, or the present if nobody has. */
  public long firstSeen(long version) {
    var first = timesOfNewest.ceilingEntry(version);
    return first == null ? scheduler.now() : first.getValue();
  }

  /** The requests sent after a time that were answered from below a version, as they were sent. */
  public Stream<Exchange> exchangesBelow(long version, long sentAfter) {
    // Any that was sent later than this has been checked to be as fresh as that version.
    long sentBy = Math.max(sentAfter, firstSeen(version));
    return exchangesBySending.subMap(sentAfter, false, sentBy, true).values().stream()
        .flatMap(List::stream)
        .filter(exchange -> exchange.version() < version);
  }

  /** When anyone first knew that the hold had ended. */
  public long firstSeenEnded(String hold) {
    return firstSeenEnded.getOrDefault(hold, scheduler.now());
  }

  /** Checks every sighting against the show's final holds. */
  public void audit(List<Hold> holds, long version) {
    var timeline = new Timeline(id(), seats, holds, version);
    for (Seen seen : changes.values()) {
      if (!timeline.agreesWith(seen.sighting(), seen.version())) {
        failLost(seen, "in the end that change is missing");
      }
    }
    for (Seen seen : sightings) {
      Promise promise = seen.by() == Observer.WATCHER ? WATCHERS_FOLLOW : RIGHT_ANSWERS;
      promise.check(
          timeline.agreesWith(seen.sighting(), seen.version()),
          () -> address + " was never as it was said to be: " + seen);
    }
  }

  private void learn(Seen change) {
    Seen earlier = changes.putIfAbsent(change.version(), change);
    if (earlier != null && !earlier.sighting().equals(change.sighting())) {
      failLost(earlier, change.toString());
    }
    if (earlier == null && change.sighting() instanceof Sighting.OfHold(Hold hold)) {
      holdIds.add(hold.id());
    }
    if (change.sighting() instanceof Sighting.Ended(String id)) {
      firstSeenEnded.putIfAbsent(id, scheduler.now());
    }
  }

  private void failLost(Seen seen, String yet) {
    Promise promise = seen.by() == Observer.BUYER ? SAVED_WRITES_SURVIVE : NOBODY_SEES_A_LOST_WRITE;
    throw promise.broken("of " + address + ", " + seen + ", yet " + yet);
  }

  private static boolean isGrantOf(String id, Sighting change) {
    return change instanceof Sighting.OfHold(Hold hold) && hold.id().equals(id);
  }

  /** Says what each version was, as far as a sighting reveals it. */
  private static void forEachChange(
      long version, Sighting sighting, BiConsumer<Long, Sighting> to) {
    switch (sighting) {
      case Sighting.OfHold(Hold hold) -> {
        to.accept(hold.heldAt(), new Sighting.OfHold(hold.asOf(hold.heldAt())));
        if (hold.paidAt() != null) {
          to.accept(hold.paidAt(), new Sighting.Paid(hold.id()));
        }
        if (hold.endedAt() != null) {
          to.accept(hold.endedAt(), new Sighting.Ended(hold.id()));
        }
      }
      case Sighting.Page page ->
          page.holds().forEach(hold -> forEachChange(version, new Sighting.OfHold(hold), to));
      case Sighting.Paid _, Sighting.Ended _ -> to.accept(version, sighting);
      default -> {}
    }
  }
}
