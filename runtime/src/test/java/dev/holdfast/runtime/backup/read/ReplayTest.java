package dev.holdfast.runtime.backup.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Compression;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Span;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayTest {
  private static final int ENTRY_BYTES = 2 << 20;
  private static final int ENTRIES = 30;

  private long fetchedBytes;
  private int expanded;

  private final Compression counting =
      new Compression() {
        @Override
        public byte[] compress(byte[] plain) {
          return plain;
        }

        @Override
        public byte[] expand(byte[] compressed, int plainBytes) {
          expanded++;
          return compressed;
        }
      };

  @Test
  void whatIsReadAheadIsBoundedInBytesAndNotExpanded() throws IOException {
    var name = new LogName("run", 1, 1, true);
    byte[] entry = new Changes().put(new byte[] {8}, new byte[ENTRY_BYTES]).toBytes();
    var spans = new ArrayList<LogFile.Filled>();
    for (int position = 1; position <= ENTRIES; position++) {
      spans.add(new LogFile.Filled(new Span(0, 0, position - 1, position, 1), List.of(entry)));
    }
    var header = new LogFile.Header(1, 1, new byte[0], 0, List.of(), List.of(), List.of());
    Bucket bucket = bucketOf(LogFile.encode(name, header, spans, counting));
    var replay =
        new Replay(
            new Archive(bucket, new Marker(1, "c", 1, 1), counting, Runnable::run), Long.MAX_VALUE);
    replay.add(
        0,
        0,
        ENTRIES,
        LogFile.read(bucket, name, counting).blocks().stream()
            .map(it -> new ShardChain.Piece(it, 0))
            .toList());
    fetchedBytes = 0;
    expanded = 0;

    var reached =
        replay.run((_, first, _) -> {
          assertThat(fetchedBytes - first * ENTRY_BYTES).isLessThan(Archive.AHEAD_BYTES);
          assertThat(expanded).isEqualTo(first);
        });

    assertThat(reached.get(0)).isEqualTo(ENTRIES);
  }

  private Bucket bucketOf(byte[] file) {
    return (Bucket)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Bucket.class},
            (_, _, range) -> {
              int from = Math.toIntExact((long) range[1]);
              fetchedBytes += (int) range[2];
              return Arrays.copyOfRange(file, from, from + (int) range[2]);
            });
  }
}
