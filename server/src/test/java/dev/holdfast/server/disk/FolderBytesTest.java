package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the release 0.1.0 writes in a data folder, besides rows. Other bytes need a new format. */
class FolderBytesTest {
  @Test
  void theLogsRecordsOfFormatSixDoNotChange() {
    byte[] changes =
        new Changes()
            .section(new byte[] {9})
            .put(new byte[] {1}, new byte[] {2})
            .delete(new byte[] {3})
            .deleteRange(new byte[] {4}, new byte[] {5})
            .toBytes();

    Stream<LogRecord> records =
        Stream.of(
            new LogRecord.Appended(1, 2, List.of(new Entry(3, changes))),
            new LogRecord.Truncated(1, 2),
            new LogRecord.TrustChanged(1, Trust.UNPROVEN),
            new LogRecord.TrustChanged(1, Trust.LOST),
            new LogRecord.Installed(1, 2),
            new LogRecord.Dropped(1),
            new LogRecord.Committed(1, new LogPoint(2, 3)),
            new LogRecord.RecordSeen(ShardMetadata.initial(1, List.of(Run.DISK))),
            new LogRecord.RosterSeen(List.of(new Member(Run.DISK, "z", 4, Member.State.BARRED))));

    assertThat(linesOf(records.map(LogRecord::encode)))
        .isEqualTo(
            """
            00010201031003010900010101020101030201040105
            010102
            020101
            020102
            030102
            0401
            07010203
            050100000001026e31070000000000
            0601026e3107017a0402
            """);
  }

  @Test
  void norDoItsSmallFiles(@TempDir Path data) throws IOException {
    var generation = new Generation(2, 3);
    try (var folder = DataFolder.open(data, "c", Run.NODE, Runnable::run, _ -> {})) {
      folder.promise(generation);
      folder.noteRun(4);
    }
    new ReceiptFile(data, "c", generation, Run.NODE).write(5);
    new RestoreFile(data, "c").write(List.of(6L, 7L));

    Stream.Builder<byte[]> files = Stream.builder();
    for (String name : List.of("promise", "last-run", "receipt", "restored")) {
      files.add(Files.readAllBytes(data.resolve(name)));
    }
    assertThat(linesOf(files.build()))
        .isEqualTo(
            """
            0203c574b4c8
            0495e7c44e
            08632d322d332f6e310524526321
            016302060791a8bc18
            """);
  }

  private static String linesOf(Stream<byte[]> samples) {
    return samples.map(it -> HexFormat.of().formatHex(it) + "\n").collect(Collectors.joining());
  }
}
