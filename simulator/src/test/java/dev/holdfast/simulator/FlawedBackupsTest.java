package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Span;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.read.Calendar;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.read.NoSuchMomentException;
import dev.holdfast.runtime.backup.read.ReadBack;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.simulator.backup.MemoryBucket;
import dev.holdfast.simulator.backup.Restored;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes of format 11 left files like these. A moment of them is given rightly, or refused. */
class FlawedBackupsTest {
  private static final Marker MARKER = new Marker(Marker.LAYOUT, "cluster", 1, 7);
  private static final Base EMPTY = new Base(1, 0, 1_000, 0, 0);
  private static final byte[] ROW = Layout.CELLS.name("n").bytes();
  private static final byte[] EMPTYING = Origin.deletingAll().toBytes();
  private static final byte[] OPENING = new Origin("backup", "cluster", 1, 0).toEntry();

  private final MemoryBucket bucket = new MemoryBucket();

  @BeforeEach
  void mark() throws IOException {
    MARKER.settleIn(bucket);
  }

  @Test
  void restoredRowsThatBeginWithTheOldClustersClockAreNotTakenForLateOnes() throws IOException {
    byte[] rows =
        new Changes()
            .put(Layout.BACKUP_CLOCK.bytes(), new Encoder().number(9_000_000).toBytes())
            .put(ROW, new byte[] {1})
            .toBytes();
    upload(
        "a",
        0,
        2_000,
        List.of(),
        claim(1, 5),
        span(0, 2, EMPTYING, rows, OPENING, write(1_500, 2)));

    assertThat(valueAt(1_200)).containsExactly(1);
    assertThat(valueAt(2_000)).containsExactly(2);
  }

  @Test
  void restoredRowsThatWereLeftOutAreMissed() {
    upload("a", 0, 2_000, List.of(), claim(1, 4), span(0, 2, EMPTYING), span(2, 4, OPENING));

    assertThatThrownBy(() -> valueAt(2_000))
        .isInstanceOf(NoSuchMomentException.class)
        .hasMessageContaining("some were never uploaded");
  }

  @Test
  void aDeposedOwnersClaimEndsWhereTheLogWentOnThoughNoNoticeSaysSo() throws IOException {
    upload("a", 0, 5_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload(
        "c", 0, 7_000, List.of(new Notice(0, 3, 6_000)), claim(3, 4), span(2, 4, write(3_000, 2)));

    assertThat(valueAt(2_999)).containsExactly(1);
    assertThat(valueAt(4_000)).containsExactly(2);
  }

  @Test
  void soItDoesIfThatWasUploadedAnHourLater() throws IOException {
    upload("a", 0, 5_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload(
        "c",
        0,
        3_600_000,
        List.of(new Notice(0, 3, 6_000)),
        claim(3, 4),
        span(2, 4, write(3_000, 2)));

    assertThat(valueAt(4_000)).containsExactly(2);
  }

  @Test
  void andIfAGapHidesWhereTheLogWentOnItsLastSecondsAreRefused() throws IOException {
    upload("a", 0, 2_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload("a", 1, 60_000, List.of(), claim(1, 2));
    upload("a", 2, 61_000, List.of(), claim(1, 2));
    upload("c", 0, 63_000, List.of(new Notice(0, 3, 62_000)), claim(3, 9));

    assertThat(valueAt(2_000)).containsExactly(1);
    assertThatThrownBy(() -> valueAt(30_000)).isInstanceOf(NoSuchMomentException.class);
  }

  @Test
  void filesCountThoughTheirRunLaterBeganItsNumbersAgain() throws IOException {
    upload("a", 0, 2_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload("a", 1, 3_000, List.of(), claim(1, 3), span(2, 3, write(2_500, 2)));
    upload("a", 0, 9_000, List.of(), claim(1, 3));

    assertThat(valueAt(2_700)).containsExactly(2);
  }

  @Test
  void datesThatAFastClockLeaptOverAreRefusedEvenOnceItsTimeHasCome() throws IOException {
    upload("a", 0, 2_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload("a", 1, 90_000, List.of(), claim(1, 3), span(2, 3, write(90_000, 2)));
    Moments moments = Moments.of(bucket.open().orElseThrow());
    assertThatThrownBy(() -> moments.dated(10_000, 20_000)).hasMessageContaining("clocks");
    assertThatThrownBy(() -> moments.dated(10_000, 100_000))
        .as("though it looks like an outage")
        .hasMessageContainingAll(
            "clocks", Instant.ofEpochMilli(Calendar.nameOf(10_000)).toString());
    assertThat(moments.dated(Calendar.nameOf(10_000), 100_000).millis()).isEqualTo(10_000);
    assertThat(moments.dated(1_800, 100_000).millis()).isEqualTo(1_800);
  }

  @Test
  void soAreThoseBetweenAShardsBeginningAndTheFirstFile() throws IOException {
    upload("a", 0, 900_000, List.of(), claim(1, 2), span(0, 2, write(900_000, 1)));
    var next = new LogName("a" + MARKER.suffix(), Eras.timeOf(1, 60_000), 1, true);
    upload(next, next.millis(), 13, List.of(), claim(1, 2));
    Moments moments = Moments.of(bucket.open().orElseThrow());

    assertThatThrownBy(() -> moments.dated(10_000, 100_000)).hasMessageContaining("clocks were");
  }

  @Test
  void anEraThatNoNodeVouchedForRefusesNoDate() throws IOException {
    upload("a", 0, 2_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    var last = new LogName("a" + MARKER.suffix(), Eras.timeOf(1, 900_000), 1, true);
    upload(last, 2_000, 13, List.of(), claim(1, 2));
    upload("b", 0, 4_000, List.of(new Notice(0, 2, 2_500)), claim(2, 2));

    assertThat(Moments.of(bucket.open().orElseThrow()).dated(3_000, 5_000).millis())
        .isEqualTo(3_000);
  }

  @Test
  void aRecentDateIsRefusedWhileTheBackupIsAheadOfTheReadersClock() throws IOException {
    upload("a", 0, 40_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));
    upload("a", 1, 90_000, List.of(), claim(1, 2));
    Moments moments = Moments.of(bucket.open().orElseThrow());

    assertThat(moments.dated(40_000, 91_000).millis()).isEqualTo(40_000);
    assertThatThrownBy(() -> moments.dated(40_000, 45_000)).hasMessageContaining("clocks were");
  }

  @Test
  void aLostBaseIsMissedThoughItsOwnersEarlierRunIsReadLast() throws IOException {
    var lost = new Base(1, 2, 3_000, 1, 10);
    upload("a-1.1", 0, 3_000, List.of(), new Claim(0, 0, 1, 1, 2, lost, 0, 3_000));
    var reader = new ReadBack(bucket.open().orElseThrow(), 1_000);
    var _ = reader.look(4_000, false);
    upload("a-1", 0, 2_000, List.of(), new Claim(0, 0, 1, 1, 0, EMPTY, 0, 1_000));

    var holes = new HashSet<ReadBack.Hole>();
    for (int i = 0; i < 6; i++) {
      reader.look(4_000, true).ifPresent(it -> holes.addAll(it.holes()));
    }

    assertThat(holes).contains(new ReadBack.Hole(0, lost.millis()));
  }

  /** Its successor wrote 2 at 3,000. */
  @Test
  @KnownBug("a-moment-lacked-a-successors-writes")
  void aDeposedOwnersClaimIsRefusedThoughNoSuccessorEverUploaded() throws IOException {
    upload("a", 0, 5_000, List.of(), claim(1, 2), span(0, 2, write(1_500, 1)));

    assertThatThrownBy(() -> valueAt(4_000)).isInstanceOf(NoSuchMomentException.class);
  }

  /** The write of 2 was made at 2,500, and the time then stood still until 100,000 had come. */
  @Test
  @KnownBug("a-fast-clock-at-a-start-dated-the-backup-late")
  void soIsADateThatAFastClockShowedBeforeItCameTrue() throws IOException {
    upload("a", 0, 90_000, List.of(), claim(1, 2), span(0, 2, write(90_000, 1)));
    upload("a", 1, 94_000, List.of(), claim(1, 2));
    upload("a", 2, 100_000, List.of(), claim(1, 3), span(2, 3, write(100_000, 2)));
    Moments moments = Moments.of(bucket.open().orElseThrow());

    assertThatThrownBy(() -> moments.dated(93_000, 200_000))
        .isInstanceOf(NoSuchMomentException.class);
  }

  private byte[] valueAt(long millis) throws IOException {
    Moments moments = Moments.of(bucket.open().orElseThrow());
    return Restored.despiteDamage(moments, moments.at(millis)).stateOf(0).get(ROW);
  }

  private void upload(
      String node,
      long number,
      long millis,
      List<Notice> notices,
      Claim claim,
      LogFile.Filled... spans) {
    var name = new LogName(node + MARKER.suffix(), millis, number, number == 0);
    upload(name, millis, 11, notices, claim, spans);
  }

  private void upload(
      LogName name,
      long frontierMillis,
      int format,
      List<Notice> notices,
      Claim claim,
      LogFile.Filled... spans) {
    var header =
        new LogFile.Header(
            frontierMillis, format, new byte[0], 0, notices, List.of(), List.of(claim));
    bucket.put(name.toString(), LogFile.encode(name, header, List.of(spans), MemoryBucket.PLAIN));
  }

  private static Claim claim(long epoch, long position) {
    return new Claim(0, 0, epoch, epoch, position, EMPTY, EMPTY.millis(), EMPTY.millis());
  }

  private static LogFile.Filled span(long after, long first, byte[]... entries) {
    return new LogFile.Filled(new Span(0, 0, after, first, entries.length), List.of(entries));
  }

  private static byte[] write(long millis, int value) {
    return Stamps.of(millis).put(ROW, new byte[] {(byte) value}).toBytes();
  }
}
