package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.serving.feed.Feeds;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A relay that passes pushes on fails during a sale. Every watcher keeps to its own relay, and
 * checks each message for a gap and each map against the show's history.
 */
class RelayStoriesTest extends Stories {
  /** More than twice the shipped fan-out, so that every head has relays below it. */
  private static final int RELAYS = 45;

  /** Well within a lease, after which the owner would forget a silent relay anyway. */
  private static final long MENDING = seconds(2);

  /** The slowest watcher looks this often. */
  private static final long A_LOOK = seconds(1);

  enum Mishap {
    KILLED,
    POWERLESS,
    PAUSED,
    CUT_OFF,
    /** It still probes, so its lease never ends. */
    CUT_OFF_FROM_OTHER_RELAYS
  }

  private final Map<Machine, Watcher> watchers = new LinkedHashMap<>();
  private final Map<Machine, Machine> pushedBy = new HashMap<>();
  private int seatsSold;

  @ParameterizedTest
  @EnumSource
  void thoseBelowAHeadAreSoonPushedAgainAndMissNothingWhenItIs(Mishap mishap) {
    givenATree(Limits.DEFAULTS.feedFanOut());

    survive(mishap, relayWithOthersBelow(1));
  }

  /** With the shipped fan-out, a tree this deep would take over 420 relays. */
  @ParameterizedTest
  @EnumSource
  void soAreThoseBelowARelayThatTheOwnerNeverPushesTo(Mishap mishap) {
    givenATree(3);

    survive(mishap, relayWithOthersBelow(2));
  }

  private void givenATree(int fanOut) {
    limits = Tuning.with(limits, "feedFanOut", fanOut);
    givenReplicasAndSpares(3, RELAYS);
    for (Machine relay : machines().subList(3, 3 + RELAYS)) {
      watchers.put(relay, world.addWatcher(show, relay).insistOn(relay));
    }
    List<Frame> hops = overhear(frame -> frame.bytes()[0] == Feeds.PROTOCOL);
    sellFor(seconds(1));
    for (Frame hop : hops) {
      pushedBy.put(world.cluster.machine(hop.to()), senderOf(hop));
    }
    assertThat(pushedBy).containsOnlyKeys(watchers.keySet());
  }

  private void survive(Mishap mishap, Machine victim) {
    strike(mishap, victim);
    sellFor(MENDING);

    // So that no probe can bring what a push did not.
    Withheld probes =
        withhold(to(a).or(to(b)).or(to(c)).and(frame -> watchers.containsKey(senderOf(frame))));
    sellFor(millis(200));
    long sold = show.show().newest();
    pass(A_LOOK + millis(100));

    assertThat(watchers.keySet())
        .filteredOn(relay -> relay != victim && watchers.get(relay).version() < sold)
        .as("relays that are behind")
        .isEmpty();
    probes.release();
    itEndsWell();
  }

  private void strike(Mishap mishap, Machine victim) {
    switch (mishap) {
      case KILLED -> victim.kill();
      case POWERLESS -> victim.cutPower();
      case PAUSED -> victim.pause();
      case CUT_OFF -> partition(victim);
      case CUT_OFF_FROM_OTHER_RELAYS ->
          watchers
              .keySet()
              .forEach(other -> world.cluster.network().cut(victim.id(), other.id(), Cut.DROPS));
    }
  }

  private Machine relayWithOthersBelow(int hopsFromOwner) {
    return watchers.keySet().stream()
        .filter(relay -> hopsTo(relay) == hopsFromOwner && pushedBy.containsValue(relay))
        .findFirst()
        .orElseThrow();
  }

  private int hopsTo(Machine node) {
    return node == a ? 0 : 1 + hopsTo(pushedBy.get(node));
  }

  private Machine senderOf(Frame frame) {
    return world.cluster.machine(frame.from().node());
  }

  private void sellFor(long nanos) {
    for (long until = world.scheduler.now() + nanos; world.scheduler.now() < until; ) {
      hold(a, seatsSold++);
      pass(millis(20));
    }
  }
}
