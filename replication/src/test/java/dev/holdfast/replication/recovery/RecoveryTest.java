package dev.holdfast.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.MarkFile.Mark;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.LogRecord.Appended;
import dev.holdfast.replication.recovery.LogRecord.Installed;
import dev.holdfast.replication.recovery.LogRecord.Truncated;
import dev.holdfast.replication.recovery.LogRecord.TrustChanged;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private static final long LAST_RUN = 4;
  private static final long LOG_END = 500;
  private static final Peer SELF = new Peer(new NodeId("a"), 1, LAST_RUN + 1);
  private static final Optional<Mark> PROOF = Optional.of(new Mark(LAST_RUN, LOG_END));
  private static final LogRecord WAS_TRUSTED = new TrustChanged(0, Trust.TRUSTED);

  @Test
  void aKilledNodeIsTrustedOnItsMark() {
    assertThat(recover(PROOF, WAS_TRUSTED).trust()).isEqualTo(Trust.TRUSTED);
  }

  @Test
  void aRebootLeavesNoProof() {
    assertThat(recover(Optional.empty(), WAS_TRUSTED).trust()).isEqualTo(Trust.UNPROVEN);
  }

  @Test
  void aDiskBehindItsMarkIsLost() {
    assertThat(recover(Optional.of(new Mark(LAST_RUN, LOG_END + 1)), WAS_TRUSTED).trust())
        .isEqualTo(Trust.LOST);
    assertThat(recover(Optional.of(new Mark(LAST_RUN + 1, 0)), WAS_TRUSTED).trust())
        .isEqualTo(Trust.LOST);
  }

  @Test
  void aMarkThatMayBeOldItselfProvesNothingButStillGivesAnOlderDiskAway() {
    assertThat(recover(Optional.of(new Mark(LAST_RUN, LOG_END, false)), WAS_TRUSTED).trust())
        .isEqualTo(Trust.UNPROVEN);
    assertThat(recover(Optional.of(new Mark(LAST_RUN, LOG_END + 1, false)), WAS_TRUSTED).trust())
        .isEqualTo(Trust.LOST);
  }

  @Test
  void distrustOutlivesARestart() {
    assertThat(recover(PROOF, new TrustChanged(0, Trust.UNPROVEN)).trust())
        .isEqualTo(Trust.UNPROVEN);
  }

  @Test
  void aStoreThatIsOlderThanItsLogIsLost() {
    assertThat(recover(PROOF, new Appended(0, 11, entries(1)), WAS_TRUSTED).trust())
        .isEqualTo(Trust.LOST);
    assertThat(recover(PROOF, new Installed(0, 11), WAS_TRUSTED).trust()).isEqualTo(Trust.LOST);
  }

  @Test
  void entriesThatACheckpointRepeatsCutNothing() {
    var recovered =
        recover(PROOF, new Appended(0, 8, entries(1, 1, 1, 1, 1)), new Appended(0, 10, entries(1)));

    assertThat(recovered.log().endPoint()).isEqualTo(new LogPoint(1, 13));
  }

  @Test
  void aTruncationBelowTheStoreStillCutsWhatIsAboveIt() {
    var recovered = recover(PROOF, new Appended(0, 8, entries(2, 2, 2, 2)), new Truncated(0, 8));

    assertThat(recovered.log().endPoint()).isEqualTo(new LogPoint(1, 10));
  }

  @Test
  void anEmptyDiskIsTrustedOnlyOnANamesFirstRun() {
    var record = claimedTwice();

    assertThat(recovery(0, FoundDisk.empty(), Optional.empty()).recover(record).trust())
        .isEqualTo(Trust.TRUSTED);
    assertThat(recovery(1, FoundDisk.empty(), Optional.empty()).recover(record).trust())
        .isEqualTo(Trust.LOST);
  }

  @Test
  void aRecordOlderThanTheLogIsRefused() {
    assertThatThrownBy(() -> recover(PROOF, new Appended(0, 10, entries(3))))
        .hasMessageContaining("older than this node's log");
  }

  @Test
  void aRecordOlderThanARememberedOneOfTheSameEpochIsRefused() {
    var newer = new LogRecord.RecordSeen(claimedTwice().planning(List.of()));

    assertThatThrownBy(() -> recover(PROOF, newer)).hasMessageContaining("rebuild-coordinator");
  }

  /** Recovers from a store that has applied through position 10. */
  private static Recovery.Recovered recover(Optional<Mark> mark, LogRecord... records) {
    var disk =
        new FoundDisk(
            new Store.Checkpoint(LAST_RUN, 0),
            new TreeMap<>(Map.of(0, new LogPoint(1, 10))),
            Stream.of(records).map(LogRecord::encode).toList(),
            LOG_END,
            false);
    return recovery(LAST_RUN, disk, mark).recover(claimedTwice());
  }

  private static Recovery recovery(long previousRun, FoundDisk disk, Optional<Mark> mark) {
    var registration =
        new Registration(
            SELF,
            previousRun,
            previousRun,
            previousRun == 0,
            Generation.FIRST,
            1,
            Roster.of(List.of()),
            List.of());
    return new Recovery(registration, disk, mark);
  }

  private static ShardMetadata claimedTwice() {
    return ShardMetadata.initial(0, List.of(SELF.replica())).claimedBy(SELF).claimedBy(SELF);
  }

  private static List<Entry> entries(long... epochs) {
    return Arrays.stream(epochs).mapToObj(epoch -> new Entry(epoch, new byte[0])).toList();
  }
}
