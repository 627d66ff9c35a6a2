package dev.holdfast.runtime.feed;

import static dev.holdfast.runtime.feed.RecentChanges.CHANGES_PER_CHUNK;
import static dev.holdfast.runtime.feed.RecentChanges.CHUNKS;
import static dev.holdfast.runtime.feed.RecentChanges.VIEW_BYTES_MIN;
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
    while (version < 3 * CHANGES_PER_CHUNK + 5) {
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

    assertThat(runs.stored).hasSize(CHUNKS);
    assertBringsUpFrom(version - CHANGES_PER_CHUNK * CHUNKS);
    assertThat(after(version - CHANGES_PER_CHUNK * CHUNKS - 1)).isEmpty();
  }

  @Test
  void changesThatWereStoredWithAnotherSchemaAreNotPushed() {
    recent.watched(0, VIEW_BYTES_MIN);
    add(CHANGES_PER_CHUNK + 2);
    recent = new RecentChanges(runs, new FixedNumber(1));
    add(CHANGES_PER_CHUNK);

    assertBringsUpFrom(CHANGES_PER_CHUNK + 2);
    assertThat(after(CHANGES_PER_CHUNK + 1)).isEmpty();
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
    add(CHANGES_PER_CHUNK + 3);
    recent.add(++version, new byte[1_000]);
    add(1);
    assertThat(after(CHANGES_PER_CHUNK)).isEmpty();

    add(2 * CHANGES_PER_CHUNK);

    assertThat(after(CHANGES_PER_CHUNK)).isEmpty();
    assertBringsUpFrom(2 * CHANGES_PER_CHUNK);
  }

  /** Each change is its own version. */
  private void add(int count) {
    for (int i = 0; i < count; i++) {
      recent.add(++version, new Encoder().number(version).toBytes());
    }
  }

  private Optional<Push> after(long have) {
    return recent.after(TOPIC, new Stamp(Newsroom.FIRST_LINEAGE, 0), have, version);
  }

  private void assertBringsUpFrom(long have) {
    Push push = after(have).orElseThrow();
    assertThat(push.from()).isEqualTo(have);
    var in = new Decoder(push.changes());
    for (long made = push.from() + 1; made <= version; made++) {
      assertThat(new Decoder(in.bytes()).number()).isEqualTo(made);
    }
    in.expectEnd();
  }
}
