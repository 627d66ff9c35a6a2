package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many nodes each send one owner a few requests. No buyer tries a second time. */
class GatheringStoriesTest extends Stories {
  private static final int ENTRY_NODES = 12;

  /** With a fan-out of 4, a thousand frames a second are a crowd. */
  private static final long CROWD_GAP = micros(500);

  private static final int REQUESTS_PER_HOLD = 13;

  enum Mishap {
    KILLED,
    POWERLESS,
    PAUSED,
    CUT_OFF_FROM_THE_OWNER,
    CUT_OFF_FROM_THE_OTHERS,
    DEAF_TO_THE_OTHERS
  }

  private final List<Errand> errands = new ArrayList<>();
  private List<Machine> entries;
  private int seatsSold;

  @BeforeEach
  void givenAFleet() {
    limits = Tuning.with(limits, "feedFanOut", 4);
    givenReplicasAndSpares(3, ENTRY_NODES);
    entries = new ArrayList<>(machines().subList(3, 3 + ENTRY_NODES));
  }

  @Test
  void aCrowdReachesItsOwnerThroughAFewNodesInBundles() {
    sellFor(millis(500), CROWD_GAP);

    var packets = new HashSet<String>();
    List<Frame> frames =
        overhear(frame -> {
          boolean counts = to(a).test(frame) && isForwarded(frame);
          if (counts) {
            packets.add(frame.from() + " " + world.scheduler.now());
          }
          return counts;
        });
    sellFor(millis(500), CROWD_GAP);

    assertThat(frames.stream().map(Frame::from).distinct()).hasSize(ENTRY_NODES / 4);
    assertThat(packets).as("for 1,000 requests").hasSizeLessThan(500);
    assertAllAnsweredWithin(millis(20));
  }

  @Test
  void aTrickleIsNotGatheredAndNeitherIsWhatFollowsACrowd() {
    List<Frame> gathered = overhear(frame -> frame.bytes()[0] == Forwarder.GATHERED_PROTOCOL);
    sellFor(seconds(1), 5 * CROWD_GAP);
    assertThat(gathered).isEmpty();

    sellFor(millis(500), CROWD_GAP);
    sellFor(seconds(2), 20 * CROWD_GAP);
    assertThat(gathered).isNotEmpty();
    gathered.clear();
    sellFor(seconds(1), 20 * CROWD_GAP);

    assertThat(gathered).isEmpty();
    assertAllAnsweredWithin(millis(20));
  }

  @ParameterizedTest
  @EnumSource
  void everyRequestIsAnsweredAndRunsOnceWhenAGathererIs(Mishap mishap) {
    Machine victim = aGatherer();
    entries.remove(victim);
    sellFor(millis(50), CROWD_GAP);

    strike(mishap, victim);
    sellFor(millis(700), CROWD_GAP);

    assertAllAnsweredWithin(millis(20));
  }

  @Test
  void aTakeoverIsFollowedThroughGatherers() {
    aGatherer();

    a.kill();
    sellFor(seconds(1), CROWD_GAP);

    assertAllAnsweredWithin(millis(20));
  }

  private Machine aGatherer() {
    sellFor(millis(400), CROWD_GAP);
    List<Frame> frames =
        overhear(to(a).and(frame -> frame.bytes()[0] == Forwarder.GATHERED_PROTOCOL));
    sellFor(millis(50), CROWD_GAP);
    return world.cluster.machine(frames.getFirst().from().node());
  }

  private void strike(Mishap mishap, Machine victim) {
    switch (mishap) {
      case KILLED -> victim.kill();
      case POWERLESS -> victim.cutPower();
      case PAUSED -> victim.pause();
      case CUT_OFF_FROM_THE_OWNER -> cut(victim, a);
      case CUT_OFF_FROM_THE_OTHERS -> entries.forEach(other -> cut(victim, other));
      case DEAF_TO_THE_OTHERS -> entries.forEach(other -> cut(other, victim));
    }
  }

  private void cut(Machine from, Machine to) {
    world.cluster.network().cut(from.id(), to.id(), Cut.DROPS);
  }

  private void sellFor(long nanos, long gapNanos) {
    for (long until = world.scheduler.now() + nanos; world.scheduler.now() < until; ) {
      Machine entry = entries.get(errands.size() % entries.size());
      boolean holds = errands.size() % REQUESTS_PER_HOLD == 0;
      errands.add(holds ? ask(entry, seatsSold++) : read(entry, 0));
      pass(gapNanos);
    }
  }

  /** The audit then finds any hold that ran twice, or was told of and lost. */
  private void assertAllAnsweredWithin(long nanos) {
    pass(nanos);
    assertThat(errands)
        .filteredOn(errand -> errand.outcome().filter(it -> it.status() < 300).isEmpty())
        .isEmpty();
    itEndsWell();
  }

  private static boolean isForwarded(Frame frame) {
    return frame.bytes()[0] == Forwarder.PROTOCOL
        || frame.bytes()[0] == Forwarder.GATHERED_PROTOCOL;
  }
}
