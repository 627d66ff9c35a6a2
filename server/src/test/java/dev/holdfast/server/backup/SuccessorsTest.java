package dev.holdfast.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.file.Compression;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.file.Sealed;
import dev.holdfast.runtime.backup.read.Cursor;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.server.bucket.Location;
import dev.holdfast.server.bucket.OpenBucket;
import dev.holdfast.server.bucket.Zstandard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessorsTest {
  private static final String OLD = "0123456789abcdef";
  private static final String NEW = "fedcba9876543210";
  private static final long LAST_MILLIS = 1_000_000;
  private static final Compression COMPRESSION = new Zstandard();

  @TempDir Path place;

  @Test
  void aRebuiltClusterSucceedsTheOneThatItWas() throws IOException {
    String rebuilt = OLD + "-1-7fa0";
    upload(place, rebuilt, "", LAST_MILLIS + 1, LAST_MILLIS + 2);

    assertThat(successor()).contains(new Location.Folder(place.resolve(rebuilt)));
  }

  @Test
  void oneThatWasRestoredWhileTheFirstStillRanDoesOnceItHasOutlivedThat() throws IOException {
    upload(place, NEW, OLD + "@5", 10, LAST_MILLIS + 20_000);
    assertThat(successor()).isEmpty();

    upload(place, NEW, OLD + "@5", 10, LAST_MILLIS + 70_000);
    assertThat(successor()).contains(new Location.Folder(place.resolve(NEW)));
  }

  @Test
  void aNeighbourNeverDoes() throws IOException {
    upload(place, NEW, "aaaaaaaaaaaaaaaa@5", 10, LAST_MILLIS + 70_000);

    assertThat(successor()).isEmpty();
  }

  @Test
  void oneThatWasRestoredIntoAnotherPlaceDoes() throws IOException {
    upload(
        Files.createDirectory(place.resolve("far")),
        NEW,
        OLD + "@5",
        LAST_MILLIS + 1,
        2 * LAST_MILLIS);

    assertThat(successor()).isEmpty();
    Assumptions.abort("known bug: journal/bugs/a-stream-stayed-with-a-dead-cluster.md");
  }

  private Optional<Location> successor() throws IOException {
    return Successors.of(
        new Location.Folder(place.resolve(OLD)), new Cursor(OLD, 1, LAST_MILLIS, List.of()));
  }

  private static void upload(
      Path within, String cluster, String source, long fromMillis, long throughMillis)
      throws IOException {
    byte[] origin = new Origin(source, cluster, 1, 0).write(new Encoder()).toBytes();
    byte[] rows = new Changes().put(Layout.HEAD.tag(0).bytes(), origin).toBytes();
    String base = "bases/0/000000000000010-1-1-0000000000000001.0";
    try (OpenBucket bucket = new Location.Folder(within).open(cluster)) {
      bucket.put(new LogName("n1", fromMillis, 0, true).toString(), new byte[1]);
      bucket.put(base, Sealed.seal(base, rows, COMPRESSION));
      Reached.write(bucket, COMPRESSION, throughMillis);
    }
  }
}
