package dev.holdfast.runtime.backup.upload;

import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Notes the times that a node has seen pass while its frontier stood still, as when the place was
 * away. Readers could not otherwise tell them from dates that the clocks left out. Its files are
 * those of a run that has no shards. One that is no roll says that the time leapt from its frontier
 * to its name, since nodes that started took a step of the clocks for an outage. For the loop only.
 */
final class Witness {
  /** Enough for three weeks. */
  private static final int FILES_MAX = 1_000;

  /** No moment takes its jars or its format from such a file. */
  private static final long NEVER = Eras.timeOf(Eras.LAST + 1, 0);

  private final String run;
  private final long usualMillis;
  private final List<FileSeries.Draft> unsent = new ArrayList<>();
  private long files;
  private int format;
  private long fromMillis;
  private long throughMillis;
  private long throughNanos;

  Witness(String ofRun, BackupSettings settings) {
    run = LogName.witnessOf(ofRun);
    usualMillis = TimeUnit.NANOSECONDS.toMillis(settings.idleNanos() + 4 * settings.periodNanos());
  }

  /** Takes the present time, whenever the node knows it to be the cluster's. */
  void see(long millis, long nanos, int nowFormat) {
    long passedMillis = TimeUnit.NANOSECONDS.toMillis(nanos - throughNanos);
    boolean hasLeapt = millis - throughMillis - passedMillis > Eras.STEP_MILLIS;
    boolean goesOn = throughMillis > 0 && passedMillis <= Eras.STEP_MILLIS && !hasLeapt;
    if (!goesOn || millis - fromMillis > LogName.ROLL_MILLIS_MAX) {
      close();
      fromMillis = goesOn ? fromMillis : millis;
    }
    if (throughMillis > 0 && hasLeapt && Eras.of(millis) == Eras.of(throughMillis)) {
      add(millis, false);
    }
    throughMillis = millis;
    throughNanos = nanos;
    format = nowFormat;
  }

  /**
   * Returns what must be uploaded ahead of a file, until that has {@linkplain #onUploaded arrived}.
   */
  List<FileSeries.Draft> aheadOf(FileSeries.Draft file) {
    if (file.header().frontierMillis() > fromMillis) {
      close();
    }
    return List.copyOf(unsent);
  }

  void onUploaded(List<FileSeries.Draft> sent, long frontierMillis) {
    unsent.subList(0, sent.size()).clear();
    fromMillis = Math.clamp(frontierMillis, fromMillis, throughMillis);
  }

  /** The second file keeps the first for as long as any of its time is retained. */
  private void close() {
    if (throughMillis - fromMillis > usualMillis) {
      add(fromMillis, true);
      add(throughMillis, true);
      fromMillis = throughMillis;
    }
  }

  private void add(long millis, boolean isRoll) {
    if (unsent.size() < FILES_MAX) {
      var header =
          new LogFile.Header(
              throughMillis, format, new byte[0], NEVER, List.of(), List.of(), List.of());
      unsent.add(
          new FileSeries.Draft(new LogName(run, millis, files++, isRoll), header, List.of()));
    }
  }
}
