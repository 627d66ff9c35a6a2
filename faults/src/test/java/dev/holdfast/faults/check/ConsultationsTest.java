package dev.holdfast.faults.check;

import static dev.holdfast.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Consultation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Leak;
import dev.holdfast.faults.history.Event.NewToken;
import dev.holdfast.forum.ForumAudit;
import dev.holdfast.forum.Words;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The judging of the tokens and forms that reach the oracle. The token changes at 10 s. */
class ConsultationsTest {
  private final List<Fault> faults = new ArrayList<>();
  private final List<Event> record =
      new ArrayList<>(
          List.of(new NewToken(0, 0, "old"), new NewToken(10 * SECOND, 10 * SECOND, "new")));

  @ParameterizedTest
  @CsvSource({
    "14, Bearer old, false",
    "16, Bearer old, true",
    "16, Bearer new, false",
    "1, '', true",
    "1, Bearer other, true",
    "11, 'Bearer old,Bearer new', true"
  })
  void aCallNeedsOneTokenThatWasLatelyInTheFile(int askedAt, String header, boolean isBroken) {
    ask(askedAt, header);

    assertThat(isBroken()).isEqualTo(isBroken);
  }

  @ParameterizedTest
  @CsvSource({"long pause, 19, false", "pause, 14, true", "kill, 19, true"})
  void onlyARecentPauseExcusesAnOldToken(String kind, int endedAt, boolean isBroken) {
    faults.add(new Fault(SECOND, endedAt * SECOND, kind, "n1", ""));
    ask(20, "Bearer old");

    assertThat(isBroken()).isEqualTo(isBroken);
  }

  @Test
  void aTokenInAnyOtherPlaceBreaksThePromise() {
    record.add(new Leak(0, "n1.log"));

    assertThat(isBroken()).isTrue();
  }

  @Test
  void aFormMayBeEncodedAnotherWayButMustKeepEveryValue() {
    String form = Words.bodyOf("q1");

    assertThat(ForumAudit.faultInCall("q1", Words.FORM_TYPE, form.replace("+", "%20"))).isEmpty();
    assertThat(ForumAudit.faultInCall("q1", Words.FORM_TYPE, form.replace("%2B", "+"))).isPresent();
    assertThat(ForumAudit.faultInCall("q1", Words.FORM_TYPE, form.replace("%26", "&"))).isPresent();
    assertThat(ForumAudit.faultInCall("q1", "application/json", form)).isPresent();
  }

  private void ask(int atSeconds, String authorization) {
    long at = atSeconds * SECOND;
    record.add(new Exchange(at, at, "n1", "POST", "/", "q", 1, "", 200, "", "", "", false));
    record.add(new Consultation(at + 3 * SECOND, "f", "q", authorization, "", "", 200));
  }

  private boolean isBroken() {
    var findings = new Findings();
    new CredentialCheck(faults, findings).judge(record);
    return findings.counts().containsKey(Promise.CREDENTIALS);
  }
}
