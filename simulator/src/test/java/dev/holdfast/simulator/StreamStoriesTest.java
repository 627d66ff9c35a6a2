package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.read.BrokenTailException;
import dev.holdfast.runtime.backup.read.Tail;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.simulator.backup.FakeSite.Trouble;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamStoriesTest extends BackupStory {
  /** Its steps grow while it finds nothing, until one spans more than a page of a run's files. */
  @Test
  void aReaderFindsNoGapInAWholeBackupAfterAQuietSpell() throws IOException {
    start(Layout.ordinary(4), new BackupSettings(DAY_MILLIS, millis(10), 1 << 20, 1 << 20, 60_000));
    write(seconds(2));
    scheduler.runFor(seconds(8));
    Tail tail = newest().tail();
    scheduler.runFor(seconds(155));
    write(seconds(40));
    for (Machine machine : cluster.machines()) {
      machine.kill();
      machine.start();
      write(seconds(3));
    }
    scheduler.runFor(seconds(8));

    do {
      tail.advance((_, _, _) -> {});
    } while (tail.hasMore());

    assertThat(tail.cursor()).isEqualTo(newest().tail().cursor());
  }

  @Test
  void aNodeThatWroteNoFileWhileAnEraBeganIsNotTakenForLost() throws IOException {
    start(Layout.ordinary(1), BackupSettings.keeping(DAY_MILLIS));
    Tail tail = newest().tail();
    Machine owner = ownerOf("m0");
    setAll(Trouble.AWAY);
    site.set(owner.id(), Trouble.NONE);
    cluster.machines().forEach(it -> clocks.set(it, 60_000));
    scheduler.runFor(seconds(30));
    for (int i = 0; i < 5; i++) {
      tail.advance((_, _, _) -> {});
    }
    setAll(Trouble.NONE);
    owner.kill();
    write(seconds(3));
    scheduler.runFor(seconds(15));

    long dueMillis = tail.dueMillis();
    do {
      tail.advance((_, _, _) -> {});
    } while (tail.hasMore());
    assertThat(tail.lossBefore(dueMillis)).isEmpty();
  }

  @Test
  void aGapInTheNextEraIsReportedThoughSomeRunsHaveEnded() throws IOException {
    start(Layout.ordinary(1), BackupSettings.keeping(DAY_MILLIS));
    Machine restarted = cluster.machines().getFirst();
    restarted.kill();
    restarted.start();
    cluster.machines().forEach(it -> clocks.set(it, 60_000));
    scheduler.runFor(seconds(40));
    Tail tail = newest().tail();
    scheduler.runFor(seconds(60));
    for (int i = 0; i < 12; i++) {
      tail.advance((_, _, _) -> {});
    }
    cluster.machines().forEach(it -> clocks.set(it, 120_000));
    scheduler.runFor(seconds(60));
    List<String> before = filesIn(LogName.FOLDER);
    write(seconds(3));
    List<String> lost =
        filesIn(LogName.FOLDER).stream().filter(it -> !before.contains(it)).toList();
    lost.forEach(site.bucket()::lose);
    scheduler.runFor(seconds(60));

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 15; i++) {
                write(millis(600));
                tail.advance((_, _, _) -> {});
              }
            })
        .isInstanceOf(BrokenTailException.class)
        .hasMessageContaining("lacks changes");
  }
}
