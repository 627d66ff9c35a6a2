package dev.holdfast.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.LogRecord.Appended;
import dev.holdfast.replication.recovery.LogRecord.Committed;
import dev.holdfast.replication.recovery.LogRecord.Dropped;
import dev.holdfast.replication.recovery.LogRecord.Truncated;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReapplyTest {
  private final List<Byte> appliedEpochs = new ArrayList<>();

  @Test
  void whatTheLastRunKnewToBeCommittedIsAppliedAndNoMore() {
    assertThat(reapply(appended(0, 1, 1, 1, 1), new Committed(0, new LogPoint(1, 3))))
        .isEqualTo(new LogPoint(1, 3));
    assertThat(appliedEpochs).hasSize(3);
  }

  @Test
  void aBarrierIsCommittedOnceItsOwnerHasWrittenMore() {
    assertThat(reapply(appended(0, 1, 1, 1, 2, 2, 2, 3, 4))).isEqualTo(new LogPoint(2, 4));
  }

  @Test
  void nothingIsAppliedThatAnAcceptedLossCutsLater() {
    assertThat(reapply(appended(0, 1, 1, 2, 2), new Truncated(0, 1), appended(1, 3, 3)))
        .isEqualTo(new LogPoint(3, 2));
    assertThat(appliedEpochs).containsExactly((byte) 1, (byte) 3);
  }

  @Test
  void aBarrierThatWasCutProvesNothing() {
    assertThat(reapply(appended(0, 1, 1, 2), new Truncated(0, 2), appended(2, 1, 1)))
        .isEqualTo(new LogPoint(1, 1));
  }

  @Test
  void aCopyThatWasDroppedIsNotBroughtBack() {
    assertThat(reapply(appended(0, 1, 1), new Committed(0, new LogPoint(1, 2)), new Dropped(0)))
        .isEqualTo(LogPoint.ORIGIN);
  }

  @Test
  void nothingIsAppliedAcrossAGap() {
    assertThat(reapply(appended(5, 1, 1), new Committed(0, new LogPoint(1, 7))))
        .isEqualTo(LogPoint.ORIGIN);
  }

  private LogPoint reapply(LogRecord... records) {
    List<byte[]> log = Stream.of(records).map(LogRecord::encode).toList();
    var disk = new FoundDisk(new Store.Checkpoint(1, 0), new TreeMap<>(), log, 0, false);
    return Reapply.into(applies -> applies.forEach(this::apply), disk)
        .applied()
        .getOrDefault(0, LogPoint.ORIGIN);
  }

  private void apply(Store.Apply apply) {
    apply.changes().forEach(changes -> appliedEpochs.add(changes[0]));
  }

  private static Appended appended(long after, int... epochs) {
    return new Appended(
        0,
        after,
        Arrays.stream(epochs).mapToObj(it -> new Entry(it, new byte[] {(byte) it})).toList());
  }
}
