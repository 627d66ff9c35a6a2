package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.CHARGED_ONCE;
import static dev.holdfast.simulator.core.Promise.HOLDS_EXPIRE_ON_TIME;
import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Promise.TICKETS_ONCE_IN_ORDER;
import static dev.holdfast.simulator.core.Promise.WATCHERS_FOLLOW;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.check.Hold;
import dev.holdfast.simulator.check.Spread;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.users.Account;
import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Crowd;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.users.Watcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Once nothing is broken any more: does the cluster recover, and do all the books agree? */
final class Reckoning {
  /** Longer than the longest back-off, and than a repair's grace period. */
  private static final long TIMEOUT = seconds(90);

  private static final long STANDSTILL = seconds(45);
  private static final long POLL = millis(100);

  private record FinalShow(BoxOffice office, List<Hold> holds, long version) {
    String id() {
      return office.show().id();
    }
  }

  private final World world;
  private int timedHolds;

  Reckoning(World world) {
    this.world = world;
  }

  void awaitFullStrength() {
    await(
        PROGRESS,
        world.cluster::isAtFullStrength,
        () -> "the cluster is not back at full strength:" + world.cluster.describe());
  }

  void awaitSpread() {
    await(
        Promise.COPIES_SPREAD_OUT,
        () -> Spread.isWidest(world.cluster),
        () ->
            "copies share a zone or a machine, though one could move:" + world.cluster.describe());
  }

  void awaitServed(Crowd crowd) {
    await(
        PROGRESS,
        () -> crowd.waiting().isEmpty(),
        () -> "buyers are still waiting: " + crowd.waiting().stream().limit(3).toList());
  }

  /** A copy that never hears of it holds its tail in memory, at the cost of the node's shards. */
  void awaitCommittedMarks() {
    await(
        PROGRESS,
        world.cluster::hasNoUndecidedEntries,
        () -> "a copy was never told that its log is durable:" + world.cluster.describe());
  }

  /** Times an expiry at once, beside any backlog and holds in doubt, and then another with none. */
  void timeExpiries(BoxOffice office) {
    requireTimelyExpiry(office);
    awaitNoHolds();
    awaitCalls(world.offices.stream().map(this::list).toList());
    requireTimelyExpiry(office);
  }

  /** A handover that was already under way may put one hold in doubt, so then another is timed. */
  void requireTimelyExpiry(BoxOffice office) {
    Optional<Long> epoch = servedEpochOf(office);
    String hold = holdUndecided(office);
    if (expiresWithinASecond(office, hold)) {
      return;
    }
    HOLDS_EXPIRE_ON_TIME.check(
        !servedEpochOf(office).equals(epoch), () -> hold + " took over a second to expire");
    // Once a read has found the hold late, the audit demands that it really was inherited.
    world.scheduler.runFor(POLL);
    HOLDS_EXPIRE_ON_TIME.check(
        isOpen(answer(office.readHold(hold))), () -> hold + " was in no doubt, and expired late");
    answer(office.release(hold));
    requireTimelyExpiry(office);
  }

  /** A read waits for a late timer (A3), so here it is the answer that must come in time. */
  private boolean expiresWithinASecond(BoxOffice office, String hold) {
    long deadline = world.scheduler.now() + seconds(1);
    var reads = new ArrayList<Errand>();
    while (reads.stream().flatMap(read -> read.outcome().stream()).allMatch(Reckoning::isOpen)) {
      if (world.scheduler.now() >= deadline) {
        return false;
      }
      world.cluster.machines().forEach(node -> reads.add(office.readHold(hold).sendTo(node)));
      world.scheduler.runFor(POLL);
    }
    return true;
  }

  private Optional<Long> servedEpochOf(BoxOffice office) {
    int shard = world.cluster.shardOf(office.show().address());
    return world.cluster.service(shard).map(status -> status.record().epoch());
  }

  /** Takes the show's last seat with a card that gets no verdict, and lets the hold's time pass. */
  private String holdUndecided(BoxOffice office) {
    List<Integer> lastSeat = List.of(office.show().seats() - 1);
    String buyer = Provider.UNDECIDED + "last" + ++timedHolds;
    Answer granted = answer(office.hold(buyer, lastSeat, null, true));
    PROGRESS.check(granted.status() == 201, () -> "a free seat could not be held: " + granted);
    world.scheduler.runFor(millis(office.show().holdMillis()));
    return granted.json().required("hold").stringValue();
  }

  private static boolean isOpen(Answer hold) {
    return hold.json().required("endedAt").isNull();
  }

  /**
   * Undecided charges get their verdicts only once a read has found their holds over a second late.
   * So each of those holds must either have expired, or show its cause of doubt in the audit.
   */
  private void awaitNoHolds() {
    for (BoxOffice office : world.offices) {
      long version = answer(office.readCounts()).json().required("version").longValue();
      long lateAfter =
          world.scheduler.now() + millis(office.show().holdMillis()) + Expiries.LATENESS_MAX;
      await(
          HOLDS_EXPIRE_ON_TIME,
          () -> {
            boolean late = world.scheduler.now() > lateAfter;
            int held = answer(office.readCounts()).json().required("held").intValue();
            if (late) {
              world.provider.decide(office.show().id(), version);
            }
            return held == 0;
          },
          () -> "some holds of " + office.show().id() + " are neither answered nor expired");
    }
  }

  void audit() {
    awaitNoHolds();
    await(
        WATCHERS_FOLLOW,
        () -> world.watchers.stream().allMatch(Watcher::isUpToDate),
        () -> "a watcher never reached the newest version");
    List<FinalShow> shows = world.offices.stream().map(this::list).toList();
    awaitCalls(shows);
    shows.forEach(this::audit);
  }

  private FinalShow list(BoxOffice office) {
    var holds = new ArrayList<Hold>();
    JsonNode page;
    do {
      page = answer(office.readPage(holds.isEmpty() ? 0 : holds.getLast().heldAt(), 200)).json();
    } while (holds.addAll(BoxOffice.holdsOf(page)));
    return new FinalShow(office, holds, page.required("version").longValue());
  }

  /** An outbox with room for two calls takes long over a backlog, but it must never stand still. */
  private void awaitCalls(List<FinalShow> shows) {
    LongSupplier awaited =
        () ->
            shows.stream().mapToLong(show -> world.provider.awaited(show.id(), show.holds())).sum();
    for (long left = awaited.getAsLong(); left > 0; left = awaited.getAsLong()) {
      long before = left;
      await(
          CHARGED_ONCE,
          STANDSTILL,
          () -> awaited.getAsLong() < before,
          () -> before + " charges and refunds are not reaching the provider");
    }
  }

  private void audit(FinalShow show) {
    BoxOffice office = show.office();
    List<Hold> holds = show.holds();
    for (Account account : world.accounts) {
      await(
          TICKETS_ONCE_IN_ORDER,
          () -> answer(account.read()).isDefinite() && account.matches(office, holds),
          () -> account.id() + " does not have the tickets of " + show.id() + "'s paid holds");
    }
    office.show().audit(holds, show.version());
    office.audit(holds, world.clocks);
    world.provider.audit(show.id(), holds);
    holds.forEach(new Expiries(world, office)::judge);
  }

  Answer answer(Errand errand) {
    errand.persist();
    world.scheduler.runUntil(() -> errand.outcome().isPresent(), TIMEOUT);
    return errand
        .outcome()
        .orElseThrow(() -> PROGRESS.broken("no answer to " + errand + world.cluster.describe()));
  }

  void await(Promise promise, BooleanSupplier done, Supplier<String> otherwise) {
    await(promise, TIMEOUT, done, otherwise);
  }

  private void await(
      Promise promise, long timeout, BooleanSupplier done, Supplier<String> otherwise) {
    long deadline = world.scheduler.now() + timeout;
    while (!done.getAsBoolean()) {
      promise.check(world.scheduler.now() < deadline, otherwise);
      world.scheduler.runFor(POLL);
    }
  }
}
