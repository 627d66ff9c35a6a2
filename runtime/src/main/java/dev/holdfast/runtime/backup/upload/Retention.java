package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.LogName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds where the retention begins. Only time that a node has seen pass counts: that in which files
 * were written, and that for which a full place has refused the next. An outage cannot be told from
 * clocks that leapt, and those must not age the past. It blocks.
 */
final class Retention {
  private static final long NEVER = Long.MAX_VALUE;

  private final Bucket bucket;
  private final Deque<String> runs;
  private final long strideMillis;

  /** An idle node's next roll comes within so long. */
  private final long silenceMillisMax;

  private Retention(Bucket bucket, BackupSettings settings) throws IOException {
    this.bucket = bucket;
    runs = new ArrayDeque<>(bucket.folders(LogName.FOLDER));
    strideMillis = settings.rollMillis() / 2 + 1;
    silenceMillisMax =
        settings.rollMillis() + TimeUnit.NANOSECONDS.toMillis(settings.silenceNanos());
  }

  /**
   * Returns 0 while the backup is younger than that. The place has been full since its newest file,
   * for {@code sinceMillis}.
   */
  static long beginningAt(long fileMillis, long sinceMillis, Bucket bucket, BackupSettings settings)
      throws IOException {
    long leftMillis = settings.retentionMillis() - sinceMillis;
    if (leftMillis <= 0) {
      return fileMillis;
    }
    var retention = new Retention(bucket, settings);
    List<Long> times = retention.sampleUpTo(fileMillis);
    for (int i = times.size() - 1; i > 0; i--) {
      long spanMillis = times.get(i) - times.get(i - 1);
      if (spanMillis <= retention.strideMillis + retention.silenceMillisMax) {
        if (spanMillis >= leftMillis) {
          return times.get(i) - leftMillis;
        }
        leftMillis -= spanMillis;
      }
    }
    return 0;
  }

  private List<Long> sampleUpTo(long lastMillis) throws IOException {
    var times = new ArrayList<Long>();
    for (long next = fileFrom(0); next < lastMillis; next = fileFrom(next + strideMillis)) {
      times.add(next);
    }
    times.add(lastMillis);
    return times;
  }

  /**
   * Returns the time of any file that comes soon, or else of the next. One request usually does.
   */
  private long fileFrom(long millis) throws IOException {
    long earliest = NEVER;
    for (int left = runs.size(); left > 0; left--) {
      String run = runs.removeFirst();
      Optional<Long> first = LogName.first(bucket, run, millis).map(LogName::millis);
      if (first.isPresent() && first.get() - millis <= silenceMillisMax) {
        runs.addFirst(run);
        return first.get();
      } else if (first.isPresent()) {
        runs.addLast(run);
        earliest = Math.min(earliest, first.get());
      }
    }
    return earliest;
  }
}
