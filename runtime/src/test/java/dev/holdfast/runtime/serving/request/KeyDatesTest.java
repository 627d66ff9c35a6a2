package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDatesTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  private final Rig rig = new Rig();
  private final ObjectRequest increment = rig.post("x", thing -> thing.count.next());
  private int keysMade;

  @Test
  void aRepeatIsRefusedThoughTheNextOwnersClockIsBackAtItsDate() {
    ObjectRequest change = datedAheadBy(0);
    rig.a.send(change);
    pass(180);
    rig.wallOffsetMillis -= 3 * HOUR;
    rig.takeOver(rig.b);

    assertThat(rig.outsider.send(change).body).contains("key_expired");
    assertThat(rig.b.send(increment).body).isEqualTo("2");
  }

  @Test
  void soIsOneUnderACallersOwnKeyThatNamesItsTime() {
    ObjectRequest change = KeyDates.dated(increment.withKey("order-7", true), rig.wallMillis());
    rig.outsider.send(change);
    pass(59);
    assertThat(rig.outsider.send(change).body).isEqualTo("1");
    pass(121);
    rig.wallOffsetMillis -= 3 * HOUR;
    rig.takeOver(rig.b);

    assertThat(rig.outsider.send(change).body).contains("key_expired");
    assertThat(rig.b.send(increment).body).isEqualTo("2");
  }

  @Test
  void aFastClocksKeyRunsOnceAndSpoilsNoOtherDate() {
    ObjectRequest change = datedAheadBy(6 * HOUR);
    assertThat(rig.a.send(change).body).isEqualTo("1");
    for (int i = 0; i < 2; i++) {
      pass(180);

      assertThat(rig.a.send(change).body).contains("key_expired");
      assertThat(rig.a.send(datedAheadBy(1)).status).isEqualTo(200);
    }
  }

  @Test
  void noKeyThatRightClocksLetInIsRefused() {
    var random = new Random(1);
    for (int minute = 0; minute < 600; minute++) {
      for (long lead : new long[] {-50 * MINUTE, -random.nextLong(50 * MINUTE), 5 * MINUTE}) {
        assertThat(rig.a.send(datedAheadBy(lead)).status).isEqualTo(200);
      }
      pass(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noKeyHasTwoSuccessesHoweverTheClockJumps(int seed) {
    var random = new Random(seed);
    var changes = new ArrayList<ObjectRequest>();
    var successes = new HashMap<ObjectRequest, String>();
    for (int step = 0; step < 60; step++) {
      rig.wallOffsetMillis += random.nextLong(-HOUR, HOUR);
      changes.add(datedAheadBy(random.nextLong(-HOUR, HOUR)));
      for (ObjectRequest change : changes) {
        var answer = rig.outsider.send(change);
        if (answer.status == 200) {
          assertThat(successes.computeIfAbsent(change, _ -> answer.body)).isEqualTo(answer.body);
        }
      }
      rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      pass(random.nextInt(20));
    }

    assertThat(successes).hasSizeGreaterThan(20);
  }

  @Test
  void datesThatAreAheadHaveABoundThatRightOnesDoNotFeel() {
    for (int i = 0; i < 1024; i++) {
      assertThat(rig.a.send(datedAheadBy(HOUR + i * MINUTE)).status).isEqualTo(200);
    }

    assertThat(rig.a.send(datedAheadBy(HOUR / 2)).body).contains("clock_ahead");
    assertThat(rig.a.send(datedAheadBy(0)).status).isEqualTo(200);
  }

  @Test
  void aRepeatThatIsTooOldToRunGetsTheFirstAnswerAndNeverRuns() {
    ObjectRequest change = increment.withKey("own", true);
    assertThat(rig.outsider.send(LateRepeats.mark(change)).body).contains("key_expired");
    assertThat(rig.a.send(change).body).isEqualTo("1");
    pass(59);
    rig.takeOver(rig.b);

    assertThat(rig.outsider.send(LateRepeats.mark(change)).body).isEqualTo("1");
    rig.format = LateRepeats.FIRST_FORMAT - 1;
    assertThat(rig.outsider.send(LateRepeats.mark(change)).body).contains("key_expired");
    rig.format++;
    pass(180);
    assertThat(rig.outsider.send(LateRepeats.mark(change)).body).contains("key_expired");
    assertThat(rig.b.send(increment).body).isEqualTo("2");
  }

  @Test
  void datesAreStoredFromFormat8() {
    for (rig.format = 7; rig.format <= 8; rig.format++) {
      assertThat(rig.a.send(datedAheadBy(0)).status).isEqualTo(200);
      pass(1);

      assertThat(rig.store.count(Layout.KEY_DATES)).isEqualTo(rig.format - 7);
    }
  }

  /** Expected to fail. */
  @Test
  void aRepeatOfAKeyFromBeforeThatIsRefusedToo() {
    rig.format = 7;
    ObjectRequest change = datedAheadBy(0);
    rig.a.send(change);
    pass(180);
    rig.format = 8;
    rig.a.send(datedAheadBy(0));
    rig.wallOffsetMillis -= 3 * HOUR;

    assertThat(rig.a.send(change).body).as("the known bug is gone").isEqualTo("3");
    Assumptions.abort("known bug: journal/bugs/one-slow-clock-ran-a-repeat-twice.md");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aNewKeyRunsThoughTheClustersTimeHasGoneBackByHours() {
    rig.a.send(datedAheadBy(0));
    long firstPassMillis = rig.wallMillis();
    pass(180);
    rig.wallOffsetMillis -= rig.wallMillis() - firstPassMillis;

    assertThat(rig.a.send(datedAheadBy(0)).body)
        .as("the known bug is gone")
        .contains("key_expired");
    Assumptions.abort("known bug: journal/forgotten-keys-dates.md");
  }

  @Test
  void clocksThatAreFastAtAShardsFirstDatedKeySpoilNoEarlierDate() {
    rig.a.send(increment.withKey("plain", true));
    pass(180);
    rig.wallOffsetMillis += 24 * HOUR;
    rig.a.send(datedAheadBy(0));
    rig.wallOffsetMillis -= 24 * HOUR;

    assertThat(rig.a.send(datedAheadBy(0)).body).isEqualTo("3");
  }

  private ObjectRequest datedAheadBy(long millis) {
    return increment.withKey("hf-%d-%032x".formatted(rig.wallMillis() + millis, keysMade++), true);
  }

  private void pass(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      rig.leap(Duration.ofMinutes(1));
    }
  }
}
