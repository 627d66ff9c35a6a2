package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class NewHoldersTest {
  @Test
  void aSeatBelongsToTheLastHoldThatWasSeenToTakeIt() {
    NewHolders holders =
        NewHolders.none("", 40)
            .after(change(SeatState.SOLD, 1))
            .after(change(SeatState.HELD, 255, 256))
            .after(change(SeatState.HELD, 7))
            .after(change(SeatState.SOLD, 255, 256))
            .after(change(SeatState.FREE, 7))
            .after(change(SeatState.HELD, 7));

    assertThat(holders.of(255)).contains("h42");
    assertThat(holders.of(256)).contains("h42");
    assertThat(holders.of(7)).contains("h46");
    assertThat(holders.of(1)).isEmpty();
    assertThat(holders.of(9_000)).isEmpty();
  }

  @Test
  void aHoldAfterARestoreIsNamedWithItsTimeline() {
    assertThat(NewHolders.none("r1", 2).after(change(SeatState.HELD, 0)).of(0)).contains("h3-r1");
  }

  @Test
  void aHoldThatIsTooLateToBeNotedStillReplacesTheOneBefore() {
    var holders = new NewHolders("", 0, 0, Map.of()).after(change(SeatState.HELD, 0));
    var later = new NewHolders("", 0, Integer.MAX_VALUE, holders.pages());

    assertThat(later.after(change(SeatState.HELD, 0)).of(0)).isEmpty();
  }

  private static SeatFeed.Change change(SeatState state, int... seats) {
    return SeatFeed.Change.of(seats, state);
  }
}
