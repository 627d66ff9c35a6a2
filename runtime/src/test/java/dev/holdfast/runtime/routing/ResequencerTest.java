package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.routing.Channel.Reading;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResequencerTest {
  private static final long MILLI = 1_000_000;
  private static final NodeId SENDER = new NodeId("sender");
  private static final NodeId GATHERER = new NodeId("gatherer");

  private final Channels channels = new Channels(1, new Rig().a);
  private final List<Long> taken = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();
  private final Resequencer resequencer =
      new Resequencer(
          channels,
          frame -> {
            taken.add(frame.header().number());
            readings.add(channels.to(SENDER).receive(frame.from().run(), frame.header()));
          });

  @Test
  void framesThatPassOthersAsTheWayChangesWaitForThem() {
    arrive(GATHERER, 1);
    arrive(SENDER, 4, 5);
    arrive(GATHERER, 2, 3);
    arrive(SENDER, 6);

    assertThat(taken).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(readings).containsOnly(Reading.IN_ORDER);
    assertThat(resequencer.isEmpty()).isTrue();
  }

  @Test
  void aGapOnOneWayIsALossAtOnce() {
    arrive(SENDER, 1, 3);

    assertThat(readings).containsExactly(Reading.IN_ORDER, Reading.AFTER_LOSS);
  }

  @Test
  void framesThatAGathererKeepsAreSoonALossAndNeverRunAfterIt() {
    arrive(GATHERER, 1);
    arrive(SENDER, 3);
    resequencer.tick(100 * MILLI);
    assertThat(taken).containsExactly(1L);

    resequencer.tick(150 * MILLI);
    arrive(GATHERER, 2);

    assertThat(readings).containsExactly(Reading.IN_ORDER, Reading.AFTER_LOSS, Reading.STALE);
  }

  @Test
  void aSenderThatHasRestartedWaitsForNothingOfItsLastRun() {
    arrive(GATHERER, 1);
    arrive(SENDER, 3);

    resequencer.add(frame(2, SENDER, 1), 0);

    assertThat(readings).containsExactly(Reading.IN_ORDER, Reading.AFTER_LOSS, Reading.STALE);
    assertThat(resequencer.isEmpty()).isTrue();
  }

  private void arrive(NodeId via, int... numbers) {
    for (int number : numbers) {
      resequencer.add(frame(1, via, number), 0);
    }
  }

  private static Resequencer.Frame frame(long run, NodeId via, int number) {
    var header = new Channel.Header(number, 0, 0);
    return new Resequencer.Frame(new Peer(SENDER, 1, run), via, header, List.of(), 100);
  }
}
