package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a fleet most shards are idle or nearly so, and what they cost is the packets they send. */
class ThriftStoriesTest extends Stories {
  private record Answered(long atNanos, long logEnd) {}

  @Test
  void anIdleNodeSendsOnlyAFewHeartbeatsHoweverManyShardsItHas() {
    shards = 50;
    givenReplicas(3);
    pass(seconds(2));

    List<Frame> sent = overhear(from(a).and(to(b)));
    pass(seconds(10));

    assertThat(sent).hasSizeBetween(40, 50).allMatch(any(Message.Heartbeat.class));
  }

  @Test
  void anIdleOwnerThatFallsSilentIsReplacedAsSoonAsABusyOne() {
    givenReplicas(3);
    pass(seconds(2));

    long began = world.scheduler.now();
    a.pause();
    awaitOwnerOtherThan(a);

    assertThat(world.scheduler.now() - began).isLessThan(settings.silenceNanos() + millis(50));
  }

  @Test
  void aPaymentThatNobodyIsWatchingRidesWithTheNextHold() {
    dice = dice.steady();
    givenReplicas(3);
    List<Frame> toB = overhear(any(Message.Append.class).and(to(b)));
    List<Frame> toC = overhear(any(Message.Append.class).and(to(c)));

    List<Answered> answers = holdAHundredSeats();

    // The follower that no majority needs may get two holds at once.
    assertThat(Math.max(toB.size(), toC.size())).isEqualTo(100);
    assertEachIsForAHold(toB, answers);
    assertEachIsForAHold(toC, answers);
    itEndsWell();
  }

  @Test
  void aPaymentAlsoRidesWithAHoldWhenSyncsAndHopsAreUneven() {
    givenReplicas(3);
    List<Frame> appends = overhear(any(Message.Append.class).and(to(b)));

    assertEachIsForAHold(appends, holdAHundredSeats());
    itEndsWell();
  }

  private List<Answered> holdAHundredSeats() {
    var answers = new ArrayList<Answered>();

    for (int seat = 0; seat < 100; seat++) {
      hold(a, seat);
      answers.add(new Answered(world.scheduler.now(), status(a).end().position()));
      pass(millis(25));
    }

    assertThat(status(a).end().position()).isGreaterThan(180);
    return answers;
  }

  /**
   * Each append must bring a new hold, unless a tick finds a hold waiting. That sends what has been
   * logged behind the hold, and hurries a follower that was to take its time.
   */
  private static void assertEachIsForAHold(List<Frame> appends, List<Answered> answers) {
    int holds = 0;
    long sent = 0;
    boolean wasAwaited = true;
    for (Frame frame : appends) {
      var append = (Message.Append) MessageCodec.decode(frame.bytes());
      assertThat(append.previous().position()).as("a repeat").isGreaterThanOrEqualTo(sent);
      sent = append.previous().position() + append.entries().size();
      int holdsBefore = holds;
      while (new String(frame.bytes(), ISO_8859_1).contains(Provider.APPROVED + (holds + 1))) {
        holds++;
      }
      if (holds == holdsBefore) {
        Answered hold = answers.get(holds - 1);
        assertThat(sent).as("the end of an append with no hold").isLessThanOrEqualTo(hold.logEnd);
        if (append.entries().isEmpty()) {
          assertThat(wasAwaited)
              .as("an empty append follows an awaited one, at hold %d", holds)
              .isFalse();
          assertThat(frame.sentAt()).as("the time of an empty append").isLessThan(hold.atNanos);
        }
      }
      wasAwaited = append.isAwaited();
    }
    assertThat(holds).isEqualTo(answers.size());
  }

  @Test
  void theFollowerThatNoMajorityNeedsGetsSeveralEntriesAtOnce() {
    givenReplicas(3);
    List<Frame> frames = overhear(any(Message.Append.class).or(any(Message.Ack.class)));

    for (int seat = 0; seat < 200; seat++) {
      hold(a, seat);
      pass(millis(4));
    }

    assertThat(frames.size()).as("appends and acknowledgments").isLessThan(3 * 200);
    itEndsWell();
  }

  @Test
  void aWriteWaitsAtMostATickForTheFollowerThatHasStopped() {
    dice = dice.steady();

    assertThat(judgeWritesBesideStoppedFollowers()).isLessThan(Settings.TICK_NANOS + millis(5));
  }

  @Test
  void andAmongUnevenSyncsOnlyTheOtherFollowersSyncAddsToThat() {
    judgeWritesBesideStoppedFollowers();
  }

  /** Returns the longest wait. */
  private long judgeWritesBesideStoppedFollowers() {
    givenReplicas(3);
    int seat = 0;
    long longestNanos = 0;

    for (Machine follower : List.of(b, c, b)) {
      follower.pause();
      Machine other = follower == b ? c : b;
      long position = status(a).end().position() + 1;
      List<Frame> appends = overhear(entries().and(to(other)));
      List<Frame> acks = overhear(acks(ack -> ack.position() >= position).and(from(other)));
      long began = world.scheduler.now();
      hold(a, seat++);

      long syncNanos = acks.getFirst().sentAt() - appends.getFirst().sentAt();
      assertThat(syncNanos).as("a hop and the drive's slowest sync").isLessThan(micros(6400));
      assertThat(world.scheduler.now() - began - syncNanos)
          .as("the wait, but for the other follower's sync")
          .isLessThan(Settings.TICK_NANOS + millis(4));
      longestNanos = Math.max(longestNanos, world.scheduler.now() - began);
      follower.resume();
      pass(millis(300));
    }
    return longestNanos;
  }

  @Test
  void aLastPaymentIsSavedEverywhereThoughNothingFollowsIt() {
    givenReplicas(3);
    hold(a, 1);
    long held = status(a).end().position();
    await(() -> status(a).end().position() > held);

    pass(millis(250));

    assertThat(status(b).committed()).isEqualTo(status(a).end().position());
  }
}
