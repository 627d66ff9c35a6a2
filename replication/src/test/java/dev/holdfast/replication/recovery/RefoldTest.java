package dev.holdfast.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.LogRecord.Appended;
import dev.holdfast.replication.recovery.LogRecord.Dropped;
import dev.holdfast.replication.recovery.LogRecord.Durable;
import dev.holdfast.replication.recovery.LogRecord.Truncated;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RefoldTest {
  private final List<Byte> foldedEpochs = new ArrayList<>();

  @Test
  void whatTheLastRunKnewToBeDurableIsFoldedAndNoMore() {
    assertThat(refold(appended(0, 1, 1, 1, 1), new Durable(0, new LogPoint(1, 3))))
        .isEqualTo(new LogPoint(1, 3));
    assertThat(foldedEpochs).hasSize(3);
  }

  @Test
  void aBarrierIsDurableOnceItsOwnerHasWrittenMore() {
    assertThat(refold(appended(0, 1, 1, 1, 2, 2, 2, 3, 4))).isEqualTo(new LogPoint(2, 4));
  }

  @Test
  void nothingIsFoldedThatAnAcceptedLossCutsLater() {
    assertThat(refold(appended(0, 1, 1, 2, 2), new Truncated(0, 1), appended(1, 3, 3)))
        .isEqualTo(new LogPoint(3, 2));
    assertThat(foldedEpochs).containsExactly((byte) 1, (byte) 3);
  }

  @Test
  void aBarrierThatWasCutProvesNothing() {
    assertThat(refold(appended(0, 1, 1, 2), new Truncated(0, 2), appended(2, 1, 1)))
        .isEqualTo(new LogPoint(1, 1));
  }

  @Test
  void aCopyThatWasDroppedIsNotBroughtBack() {
    assertThat(refold(appended(0, 1, 1), new Durable(0, new LogPoint(1, 2)), new Dropped(0)))
        .isEqualTo(LogPoint.ORIGIN);
  }

  @Test
  void nothingIsFoldedAcrossAGap() {
    assertThat(refold(appended(5, 1, 1), new Durable(0, new LogPoint(1, 7))))
        .isEqualTo(LogPoint.ORIGIN);
  }

  private LogPoint refold(LogRecord... records) {
    List<byte[]> log = Stream.of(records).map(LogRecord::encode).toList();
    var disk = new FoundDisk(new Store.Checkpoint(1, 0), new TreeMap<>(), log, 0, false);
    return Refold.into(folds -> folds.forEach(this::fold), disk)
        .folded()
        .getOrDefault(0, LogPoint.ORIGIN);
  }

  private void fold(Store.Fold fold) {
    fold.changes().forEach(changes -> foldedEpochs.add(changes[0]));
  }

  private static Appended appended(long after, int... epochs) {
    return new Appended(
        0,
        after,
        Arrays.stream(epochs).mapToObj(it -> new Entry(it, new byte[] {(byte) it})).toList());
  }
}
