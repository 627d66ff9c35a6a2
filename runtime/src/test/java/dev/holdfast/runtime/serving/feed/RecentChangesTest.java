package dev.holdfast.runtime.serving.feed;

import static dev.holdfast.runtime.serving.feed.RecentChanges.CHUNKS;
import static dev.holdfast.runtime.serving.feed.RecentChanges.SLOTS;
import static dev.holdfast.runtime.serving.feed.RecentChanges.VIEW_BYTES_MIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
  private static final Topic TOPIC = new Topic(Newsroom.OBJECT, "words");

  private final StoredRuns runs = new StoredRuns();
  private RecentChanges recent = new RecentChanges(runs, new FixedNumber(0));
  private long version;

  @Test
  void nothingIsStoredForAFeedThatIsUnwatchedOrSmall() {
    add(100);
    recent.watched(version, VIEW_BYTES_MIN - 1);
    add(100);

    assertThat(runs.stored).isEmpty();
  }

  @Test
  void anyGapIsFilledExactlyThoughEachChangeHasANewInstance() {
    recent.watched(0, VIEW_BYTES_MIN);
    while (version < 3 * SLOTS + 5) {
      add(1);
      recent = new RecentChanges(runs, new FixedNumber(0));
      for (long have = 0; have <= version; have++) {
        assertBringsUpFrom(have);
      }
    }
  }

  @Test
  void theRingIsBoundedAndNeverPassesOffANewChunkAsAnOldOne() {
    recent.watched(0, VIEW_BYTES_MIN);
    for (int round = 0; round < 3; round++) {
      add(RecentChanges.CHANGES_PER_PROBE / 2);
      recent.watched(version, 0);
    }

    assertThat(runs.stored).hasSize(1 + CHUNKS);
    assertBringsUpFrom(version - SLOTS * CHUNKS);
    assertThat(after(version - SLOTS * CHUNKS - 1)).isEmpty();
  }

  @Test
  void changesThatWereStoredWithAnotherSchemaAreNotPushed() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(SLOTS + 2);
    recent = new RecentChanges(runs, new FixedNumber(1));
    add(SLOTS);

    assertBringsUpFrom(2 * SLOTS);
    assertThat(after(SLOTS + 1)).isEmpty();
    assertThat(after(1)).isEmpty();
  }

  @Test
  void recordingStopsWhenTheProbesDo() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(RecentChanges.CHANGES_PER_PROBE + 1);

    assertThat(after(version - 1)).isEmpty();
  }

  @Test
  void aChangeTooLargeToKeepLeavesAHoleThatIsNotPaperedOver() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(SLOTS + 3);
    recent.add(++version, new byte[1_000]);
    add(1);
    assertThat(after(SLOTS)).isEmpty();

    add(2 * SLOTS);

    assertThat(after(SLOTS)).isEmpty();
    assertBringsUpFrom(2 * SLOTS);
  }

  @Test
  void aBatchOfChangesTakesOneSlot() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(1);
    int rows = runs.stored.size();

    add(SLOTS - 2);

    assertThat(runs.stored).hasSize(rows + 1);
  }

  @Test
  void anyGapIsFilledExactlyWhateverTheBatchesAndThoughTheLastIsStillOpen() {
    recent.watched(0, VIEW_BYTES_MIN);
    for (int batch = 1; batch <= 70; batch += 3) {
      publish(batch);
      for (long have = 0; have <= version; have++) {
        assertBringsUpFrom(have);
      }
      recent.store();
    }
  }

  @Test
  void aBatchThatWasNotStoredLeavesAHoleAndRecordingGoesOn() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(3);
    publish(2);
    recent = new RecentChanges(runs, new FixedNumber(0));

    add(4);

    assertThat(after(4)).isEmpty();
    assertBringsUpFrom(5);
  }

  /** Makes one batch. */
  private void add(int count) {
    publish(count);
    recent.store();
  }

  /** Each change is its own version. */
  private void publish(int count) {
    for (int i = 0; i < count; i++) {
      recent.add(++version, new Encoder().number(version).toBytes());
    }
  }

  private Optional<Push> after(long have) {
    return recent.after(TOPIC, new Stamp(Newsroom.FIRST_LINEAGE, 0), have, version);
  }

  private void assertBringsUpFrom(long have) {
    Push push = after(have).orElseThrow();
    assertThat(push.from()).isLessThanOrEqualTo(have);
    var in = new Decoder(push.changes());
    for (long made = push.from() + 1; made <= version; made++) {
      assertThat(new Decoder(in.bytes()).number()).isEqualTo(made);
    }
    in.expectEnd();
  }
}
