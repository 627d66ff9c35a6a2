package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.process.HeapBudget;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomTest {
  private static final long SECOND = 1_000_000_000;
  private static final int VIEW = 1 << 20;
  private static final FeedLimits LIMITS = FeedLimits.within(10_000, new HeapBudget(2L << 30));
  private static final int VIEWS_MAX = (int) (LIMITS.pinnedBytesMax() / VIEW);

  /** How much the kernel takes at a time, at most. */
  private static final int STEP = 128 << 10;

  @Test
  void newcomersOfOneSecondWaitForItsEndUnlessTheViewIsSmall() {
    for (long cameAt : new long[] {-3 * SECOND, -2 * SECOND - 1}) {
      assertThat(Room.awaitsOthers(VIEW, cameAt, -2 * SECOND - 1)).isTrue();
      assertThat(Room.awaitsOthers(VIEW, cameAt, -2 * SECOND)).isFalse();
      assertThat(Room.awaitsOthers(1000, cameAt, cameAt)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {25_000, 32_000, 50_000})
  void aStreamOfSlowNewcomersNeverFillsTheRoom(int bytesASecond) {
    var readUntil = new ArrayDeque<Long>();
    long firstCameAt = 0;
    for (long now = 0; now < 600 * SECOND; now += SECOND / 10) {
      while (!readUntil.isEmpty() && readUntil.peek() <= now) {
        readUntil.remove();
      }
      Room room = holding(readUntil.size());
      assertThat(room.fits(VIEW)).isTrue();
      if (now - firstCameAt >= room.gatherNanos(VIEW)) {
        readUntil.add(now + VIEW * SECOND / bytesASecond);
        firstCameAt = now;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16_000, 32_000, 50_000})
  void aSlowReaderStaysThoughOthersWaitForRoom(int bytesASecond) {
    long stepNanos = STEP * SECOND / bytesASecond;
    for (int steps = 0; steps < VIEW / STEP; steps++) {
      assertThat(full().evicts((long) steps * STEP, (steps + 1) * stepNanos, stepNanos, true))
          .isFalse();
    }
  }

  @Test
  void oneThatTakesNothingGoesBeforeItCanKeepNewcomersGathering() {
    assertThat(holding(VIEWS_MAX / 2).gatherNanos(VIEW)).isZero();
    assertThat(holding(VIEWS_MAX / 2).evicts(0, 11 * SECOND, 11 * SECOND, false)).isFalse();
    assertThat(holding(VIEWS_MAX / 2 + 2).evicts(0, 11 * SECOND, 11 * SECOND, false)).isTrue();
  }

  @Test
  void oneHugeMessageKeepsOnlyItsLikeWaiting() {
    var room = new Room(LIMITS, LIMITS.pinnedBytesMax() + 1, 0);

    assertThat(room.fits(VIEW)).isTrue();
    assertThat(room.gatherNanos(VIEW)).isZero();
    assertThat(room.fits((int) room.pinnedBytes())).isFalse();
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aReaderOfFiveKilobytesASecondStaysToo() {
    assertThat(full().evicts(500_000, 100 * SECOND, 0, true)).as("the known bug is gone").isTrue();
    Assumptions.abort("known bug: journal/bugs/slow-watchers-were-closed.md");
  }

  private static Room full() {
    return holding(VIEWS_MAX + 1);
  }

  private static Room holding(long views) {
    return new Room(LIMITS, views * VIEW, Math.max(0, views - 1) * VIEW);
  }
}
