package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Registration;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Recovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A process with a heap of 48 MB recovers from a log of 100 MB. */
@Timeout(120)
class LongLogTest {
  private static final int ENTRIES = 400;
  private static final Entry ENTRY =
      new Entry(1, new Changes().put(new byte[] {1}, new byte[250_000]).toBytes());

  @TempDir Path data;

  @Test
  void aLogThatIsLongerThanTheHeapIsAppliedAsItIsRead() throws Exception {
    try (var run = new Run(data, 1).checkpoint()) {
      for (int after = 0; after < ENTRIES; after++) {
        run.write(
            new LogRecord.Committed(0, new LogPoint(1, after)).encode(),
            new LogRecord.Appended(0, after, List.of(ENTRY)).encode());
      }
    }

    assertThat(recoverInASmallHeap()).contains("folded 399 of 400");
  }

  @Test
  void entriesThatNothingShowsToBeDurableWaitOnTheShelf() throws Exception {
    try (var run = new Run(data, 1).checkpoint()) {
      for (int after = 0; after < ENTRIES; after++) {
        run.write(new LogRecord.Appended(0, after, List.of(ENTRY)).encode());
      }
    }

    assertThat(recoverInASmallHeap()).contains("folded 1 of 400");
  }

  /** Recovers shard 0 of DATA_FOLDER. */
  public static void main(String[] arguments) throws IOException {
    try (var run = new Run(Path.of(arguments[0]), 2)) {
      FoundDisk found = run.folder.reapply(run.found);
      var self = new Peer(Run.NODE, run.folder.disk(), 2);
      var registration =
          new Registration(self, 1, 1, false, Generation.FIRST, 1, Roster.of(List.of()), List.of());
      var record = ShardMetadata.initial(0, List.of(self.replica())).claimedBy(self);
      ShardLog log = new Recovery(registration, found, Optional.empty()).recover(record).log();
      for (long after = log.base().position(); after < log.end(); after++) {
        assertThat(log.slice(after, log.end(), 1).getFirst().changes()).isEqualTo(ENTRY.changes());
      }
      System.out.println("folded " + log.base().position() + " of " + log.end());
    }
  }

  private List<String> recoverInASmallHeap() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx48m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                LongLogTest.class.getName(),
                data.toString())
            .redirectErrorStream(true)
            .start();
    try (var out = process.inputReader()) {
      return out.lines().toList();
    }
  }
}
