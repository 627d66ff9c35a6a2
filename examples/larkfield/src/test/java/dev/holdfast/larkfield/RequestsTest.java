package dev.holdfast.larkfield;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestsTest {
  @ParameterizedTest
  @CsvSource({"0,100", "4000001,100", "1,99", "1,86400001"})
  void aShowOutsideTheLimitsIsRefused(int seats, long holdMillis) {
    assertThatIllegalArgumentException().isThrownBy(() -> new Requests.NewShow(seats, holdMillis));
  }

  @Test
  void leavingOutTheHoldTimeIsTheSameAsAskingForTwoMinutes() {
    assertThat(new Requests.NewShow(4_000_000, null).settings())
        .isEqualTo(new Requests.NewShow(4_000_000, 120_000L).settings())
        .isEqualTo(new Show.Settings(4_000_000, Duration.ofMinutes(2)));
  }

  @Test
  void aHoldIsOfOneToSixteenDifferentSeats() {
    assertThat(new Requests.NewHold("b", IntStream.range(0, 16).toArray(), null).seats())
        .hasSize(16);
    for (int[] seats : new int[][] {null, {}, {1, 2, 1}, IntStream.range(0, 17).toArray()}) {
      assertThatIllegalArgumentException().isThrownBy(() -> new Requests.NewHold("b", seats, null));
    }
  }

  @ParameterizedTest
  @NullAndEmptySource
  @ValueSource(strings = {".", "..", "a b", "a/b", "é", "b\n"})
  void aBuyerNeedsAnId(String buyer) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Requests.NewHold(buyer, new int[] {1}, null));
  }

  @Test
  void aSeatTooLargeForAnIntDoesNotWrapRoundToARealOne() {
    assertThat(Requests.seat("4294967297")).contains(-1);
    assertThat(Requests.seat("1402")).contains(1402);
    assertThat(Requests.seat("14C")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"h", "7", "x7", "h07", "h+7", "h99999999999999999999", "-7", "h-7", "h7-", "h7-4"})
  void aHoldHasOnlyOneName(String id) {
    assertThat(find(id, "")).isEmpty();
    assertThat(find("h7", "")).contains("h7");
  }

  @Test
  void theIdOfALostHoldDoesNotNameTheHoldThatHasItsVersionNow() {
    assertThat(find("h7", "4")).isEmpty();
    assertThat(find("h7-3", "4")).isEmpty();
    assertThat(find("h7-4", "4")).contains("h7-4");
  }

  private static Optional<String> find(String id, String timeline) {
    var hold = new Hold("ann", new int[] {1}, null, Hold.State.HELD, 7, null, null, timeline);
    return Hold.find(id, heldAt -> Optional.of(hold).filter(_ -> heldAt == 7)).map(Hold::id);
  }
}
