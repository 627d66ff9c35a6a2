package dev.holdfast.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairRoomTest {
  private static final long PART_BYTES = 4 << 20;
  private static final NodeId STALLED = new NodeId("stalled");

  private final RepairRoom room = new RepairRoom(Settings.DEFAULTS);
  private final List<Integer> read = new ArrayList<>();

  @Test
  void aReceiverThatConfirmsNothingStopsNoOther() {
    IntStream.range(0, 100).forEach(transfer -> ask(transfer, STALLED, true));

    ask(100, new NodeId("well"), false);

    assertThat(read).containsExactly(0, 1, 2, 3, 100);
  }

  @Test
  void partsThatWaitForCreditHoldUpNoUrgentOne() {
    IntStream.range(0, 100).forEach(transfer -> ask(transfer, STALLED, false));

    ask(100, STALLED, true);

    assertThat(read).containsExactly(0, 1, 100);
  }

  @Test
  void theRoomIsBoundedHoweverManyReceiversAndSendersThereAre() {
    IntStream.range(0, 100).forEach(transfer -> ask(transfer, new NodeId("n" + transfer), true));

    assertThat(read).hasSize(8);
    assertThat(IntStream.range(0, 100).filter(_ -> room.tryStage(PART_BYTES))).hasSize(4);
  }

  private void ask(int transfer, NodeId to, boolean urgent) {
    room.ask(
        transfer,
        to,
        () -> urgent,
        () -> {
          read.add(transfer);
          room.onRead(to, PART_BYTES);
        });
  }
}
