package dev.holdfast.server.disk;

import static dev.holdfast.server.disk.Damage.noise;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Store.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogTest {
  private static final byte[] A = noise(1, 100);
  private static final byte[] B = noise(2, 9_000);
  private static final byte[] C = noise(3, 300);
  private static final byte[] FILLS_A_SEGMENT = noise(4, Segment.BODY_BYTES - RecordHeader.BYTES);

  @TempDir Path data;

  @Test
  void theNextRunReadsWhatWasSyncedAfterTheCheckpoint() throws IOException {
    byte[] largest = noise(5, Network.FRAME_BYTES_MAX);
    long checkpoint;
    long end;
    try (var run = new Run(data, 1)) {
      run.write(A);
      checkpoint = run.checkpoint().write(B, new byte[0], largest);
      run.write(C);
      end = run.log.end();
      run.log.append(A);
    }

    var found = Run.inspect(data);

    assertThat(found.checkpoint()).isEqualTo(new Checkpoint(1, checkpoint));
    assertThat(found.records()).containsExactly(B, new byte[0], largest, C);
    assertThat(found.logEnd()).isEqualTo(end);
    assertThat(found.damaged()).isFalse();
  }

  @Test
  void whatArrivesDuringASyncSharesTheNextAndCallbacksKeepOrder() throws IOException {
    List<Integer> order = new CopyOnWriteArrayList<>();
    var busy = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    try (var run = new Run(data, 1)) {
      run.log.sync(() -> {
        busy.complete(null);
        release.join();
      });
      busy.join();
      for (int i : IntStream.range(0, 100).toArray()) {
        run.log.append(A);
        run.log.sync(() -> order.add(i));
      }
      release.complete(null);
      run.write();

      assertThat(order).hasSize(100).isSorted();
      assertThat(run.log.counters().syncs()).isEqualTo(1);
      assertThat(run.log.counters().records()).isEqualTo(100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 5_000})
  void aTornLastWriteIsCutEvenIfItsLaterRecordsSurvived(int into) throws IOException {
    long torn;
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A);
      torn = run.write(B, C);
    }
    Damage.flipLog(data, 1, torn + into);

    var found = Run.inspect(data);

    assertThat(found.records()).containsExactly(A);
    assertThat(found.logEnd()).isEqualTo(torn);
    assertThat(found.damaged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 5_000})
  void aFlippedBitBeforeTheLastWriteIsDamage(int into) throws IOException {
    long flipped;
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A);
      flipped = run.write(B);
      run.write(C);
    }
    Damage.flipLog(data, 1, flipped + into);

    var found = Run.inspect(data);

    assertThat(found.records()).containsExactly(A);
    assertThat(found.damaged()).isTrue();
  }

  @Test
  void aSegmentMissingFromTheMiddleIsDamage() throws IOException {
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A);
      run.write(FILLS_A_SEGMENT, FILLS_A_SEGMENT);
      run.write(C);
    }
    Files.delete(Damage.segment(data, 1, Segment.BODY_BYTES));

    assertThat(Run.inspect(data).records()).containsExactly(A);
    assertThat(Run.inspect(data).damaged()).isTrue();
  }

  @Test
  void aFileCutThroughTheLastRecordIsDamageUntilANewRunCheckpoints() throws IOException {
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A, B);
    }
    Damage.cut(Damage.segment(data, 1, 0), 4096);

    new Run(data, 2).close();
    try (var run = new Run(data, 3)) {
      assertThat(run.found.records()).containsExactly(A);
      assertThat(run.found.damaged()).isTrue();
      run.checkpoint().write(FILLS_A_SEGMENT, FILLS_A_SEGMENT, FILLS_A_SEGMENT);
    }

    assertThat(Run.inspect(data).damaged()).isFalse();
  }

  @Test
  void anEmptyLogIsNotDamagedButAMissingOneIs() throws IOException {
    new Run(data, 1).checkpoint().close();
    assertThat(Run.inspect(data).damaged()).isFalse();

    Folders.deleteTree(data.resolve("wal"));
    assertThat(Run.inspect(data).damaged()).isTrue();
  }

  @Test
  void aLogThatEndsOnASegmentBoundaryIsNotTakenForMissing() throws IOException {
    try (var run = new Run(data, 1)) {
      run.write(FILLS_A_SEGMENT, FILLS_A_SEGMENT);
      run.checkpoint();
    }
    try (var run = new Run(data, 2)) {
      run.write(FILLS_A_SEGMENT, FILLS_A_SEGMENT, FILLS_A_SEGMENT);
    }

    assertThat(Run.inspect(data).damaged()).isFalse();
  }

  @Test
  void aRunThatDiesBeforeItsCheckpointLeavesThePreviousLogWhole() throws IOException {
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A, FILLS_A_SEGMENT, B);
    }
    try (var run = new Run(data, 2)) {
      run.write(FILLS_A_SEGMENT, FILLS_A_SEGMENT, FILLS_A_SEGMENT, C);
    }

    assertThat(Run.inspect(data).records()).containsExactly(A, FILLS_A_SEGMENT, B);
  }

  @Test
  void leftoversOfAnotherLogWithTheSameRunNumberDoNotPass(@TempDir Path other) throws IOException {
    try (var run = new Run(other, 1).checkpoint()) {
      run.write(A);
      run.write(B);
      run.write(C);
    }
    try (var run = new Run(data, 1).checkpoint()) {
      run.write(A);
    }
    int after = (int) Damage.positionInSegment(RecordHeader.BYTES + A.length);
    byte[] leftovers = Files.readAllBytes(Damage.segment(other, 1, 0));
    Damage.overwrite(
        Damage.segment(data, 1, 0), after, Arrays.copyOfRange(leftovers, after, leftovers.length));

    assertThat(Run.inspect(data).records()).containsExactly(A);
    assertThat(Run.inspect(data).damaged()).isFalse();
  }

  @Test
  void endlessWritingReusesTheSameFilesAndTheirOldRecordsDoNotPass() throws IOException {
    // Eight records fill a segment exactly, so old ones lie just where new ones would.
    byte[] record = noise(6, Segment.BODY_BYTES / 8 - RecordHeader.BYTES);
    try (var run = new Run(data, 1)) {
      for (int round = 0; round < 20; round++) {
        for (int i = 0; i < 24; i++) {
          run.write(record);
        }
        run.checkpoint();
      }
      run.write(record);
    }

    assertThat(Damage.files(data, Segment.SUFFIX))
        .hasSizeLessThanOrEqualTo(5 + SegmentPool.SPARES_WANTED_MAX);
    assertThat(Run.inspect(data).records()).containsExactly(record);
    assertThat(Run.inspect(data).damaged()).isFalse();
  }

  @Test
  void aLogThatIsPreparedForARushMakesNoFileInIt() throws IOException {
    try (var run = new Run(data, 1)) {
      run.folder.prepareForRush();
      await()
          .ignoreExceptions()
          .until(() -> Damage.files(data, Segment.SUFFIX).size() == SegmentPool.SPARES_KEPT_MAX);
      var files = Damage.files(data, Segment.SUFFIX);

      for (int round = 0; round < 3; round++) {
        for (int i = 0; i < SegmentPool.SPARES_KEPT_MAX / 2; i++) {
          run.write(FILLS_A_SEGMENT);
        }
        run.checkpoint();
      }

      assertThat(Damage.files(data, Segment.SUFFIX)).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  @Test
  void theFilesOfABurstAreGivenBack() throws IOException {
    try (var run = new Run(data, 1)) {
      for (int i = 0; i < SegmentPool.SPARES_KEPT_MAX + 20; i++) {
        run.write(FILLS_A_SEGMENT);
      }
      run.checkpoint();

      await()
          .ignoreExceptions()
          .until(
              () -> Damage.files(data, Segment.SUFFIX).size() <= SegmentPool.SPARES_KEPT_MAX + 2);
    }
  }

  @Test
  void anIdleNodeThatKeepsRestartingStaysSmall() throws IOException {
    for (int number = 1; number <= 8; number++) {
      try (var run = new Run(data, number).checkpoint()) {
        run.write(A);
      }
    }

    assertThat(Damage.files(data, Segment.SUFFIX)).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void aFailedWriteStopsTheNodeAndIsNeverReportedSynced() throws Exception {
    try (var run = new Run(data, 1)) {
      await().until(() -> run.log.counters().segmentBytes() == 2L * Segment.FILE_BYTES);
      Folders.deleteTree(data.resolve("wal"));

      assertThatThrownBy(() -> run.write(A, FILLS_A_SEGMENT)).hasCauseInstanceOf(IOException.class);
      assertThat(run.stopped.get(10, SECONDS)).isInstanceOf(IOException.class);
      assertThat(run.log.counters().syncs()).isZero();
    }
  }
}
