package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;

import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Buyers who come at a steady rate whatever happens, and come back until they are served. */
final class SteadySale {
  private static final long STEP = millis(5);
  private static final long TIME_OUT = seconds(2);
  private static final long BACK_OFF = millis(500);

  private final World world;
  private final BoxOffice office;
  private final int buyersPerSecond;
  private final List<Buyer> buyers = new ArrayList<>();
  private final List<Buyer> waiting = new ArrayList<>();
  private int attempts;

  SteadySale(World world, BoxOffice office, int buyersPerSecond) {
    this.world = world;
    this.office = office;
    this.buyersPerSecond = buyersPerSecond;
  }

  void runFor(long nanos) {
    for (long passed = 0; passed < nanos; passed += STEP) {
      for (long i = 0; i < buyersPerSecond * STEP / seconds(1); i++) {
        buyers.add(new Buyer(buyers.size()));
        waiting.add(buyers.getLast());
      }
      world.scheduler.runFor(STEP);
      waiting.removeIf(Buyer::hasBeenServed);
      waiting.forEach(Buyer::askAgainIfDue);
    }
  }

  Stream<Buyer> buyers() {
    return buyers.stream();
  }

  /** Every node must be running, and the sale goes on while they are asked. */
  long openCallsAndRunFor(long nanos) {
    var calls = new AtomicLong();
    for (Machine machine : world.cluster.machines()) {
      machine.node().orElseThrow().post(node -> calls.addAndGet(node.stats().pendingCalls()));
    }
    runFor(nanos);
    return calls.get();
  }

  final class Buyer {
    final long cameAt = world.scheduler.now();
    long askedAt;
    long servedAt = Provider.NEVER;
    private final Errand hold;
    private Machine door;
    private @Nullable Answer lastRefusal;

    private Buyer(int seat) {
      hold = office.hold(Provider.APPROVED + seat, List.of(seat), null, true);
      ask();
    }

    /** For one who has been served. */
    long chargeLag() {
      String id = hold.outcome().orElseThrow().json().required("hold").stringValue();
      return Math.min(world.provider.chargedAt(office.show().id(), id), world.scheduler.now())
          - servedAt;
    }

    private boolean hasBeenServed() {
      hold.outcome().ifPresent(_ -> servedAt = world.scheduler.now());
      return hold.outcome().isPresent();
    }

    @SuppressWarnings("ReferenceEquality") // Two refusals are equal, and each must be heeded.
    private void askAgainIfDue() {
      boolean isRefused = hold.latest().orElse(null) != lastRefusal;
      if (!door.isRunning()
          || world.scheduler.now() - askedAt >= (isRefused ? BACK_OFF : TIME_OUT)) {
        ask();
      }
    }

    private void ask() {
      askedAt = world.scheduler.now();
      lastRefusal = hold.latest().orElse(null);
      door = world.cluster.machines().get(attempts++ % world.cluster.machines().size());
      hold.sendTo(door);
    }
  }
}
