package dev.holdfast.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.wire.HoldState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The show makes a version each millisecond, and buyers see each one within a millisecond. */
class ExpiryAuditTest {
  private static final int HELD_AT = 1000;
  private static final int HOLD_MILLIS = 2000;

  @Test
  void anExpiryWithinASecondOfItsTimeIsRight() {
    assertThat(audit(expiredAfter(HOLD_MILLIS), 0)).isEmpty();
    assertThat(audit(expiredAfter(HOLD_MILLIS + 999), 0)).isEmpty();
  }

  @Test
  void anEarlyExpiryIsWrong() {
    assertThat(audit(expiredAfter(HOLD_MILLIS - 50), 0))
        .singleElement()
        .asString()
        .startsWith("early expiry");
  }

  @Test
  void aLateExpiryIsWrong() {
    assertThat(audit(expiredAfter(HOLD_MILLIS + 1050), 0))
        .singleElement()
        .asString()
        .startsWith("late expiry");
  }

  @Test
  void aHoldThatIsPaidLongAfterItsTimeShouldHaveExpired() {
    var paid = hold(HoldState.PAID, HELD_AT + HOLD_MILLIS + 1050, 0);
    assertThat(audit(paid, 0)).singleElement().asString().startsWith("late expiry");
  }

  @Test
  void timeWithoutAnOwnerDoesNotMakeAnExpiryLate() {
    assertThat(audit(expiredAfter(HOLD_MILLIS + 500), 5000)).isEmpty();
    assertThat(audit(expiredAfter(HOLD_MILLIS + 1500), 5000)).hasSize(1);
  }

  private static ListedHold expiredAfter(int versions) {
    return hold(HoldState.EXPIRED, 0, HELD_AT + versions);
  }

  private static ListedHold hold(HoldState state, long paidAt, long endedAt) {
    return new ListedHold(
        1,
        Buyer.of(HELD_AT * 1000 - 500, 0, false),
        Block.of(0, 1),
        state,
        HELD_AT,
        paidAt,
        endedAt);
  }

  /** The show stalls for {@code stallMillis} just as the hold's time is up. */
  private static List<String> audit(ListedHold hold, int stallMillis) {
    var moments = new ArrayList<Fact.Moment>();
    for (long version = 1; version < 10_000; version++) {
      long micros = (version + (version > HELD_AT + HOLD_MILLIS ? stallMillis : 0)) * 1000;
      moments.add(new Fact.Moment(version, micros - 500, micros + 500));
    }
    var findings = new Findings();
    new ExpiryAudit(new Chronology(moments), HOLD_MILLIS * 1000L, new Complaints(findings, "show"))
        .check(hold);
    return findings.wrongExamples();
  }
}
