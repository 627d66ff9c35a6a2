package dev.holdfast.runtime.serving.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** Whose a key is, while an upgrade adds, removes or changes the authenticator. */
class CallersKeysTest {
  private final Rig rig = new Rig();
  private final ObjectRequest anns = increment();
  private final ObjectRequest bobs = increment();

  @Test
  void aRepeatGetsItsAnswerAfterAnAuthenticatorIsAdded() {
    rig.a.send(anns);

    assertThat(as("ann", anns).body).isEqualTo("1");
    assertThat(as("ann", withToken(anns)).body).contains("key_reused");
  }

  @Test
  void aRepeatIsRefusedAfterTheAuthenticatorIsRemoved() {
    as("ann", anns);
    as("bob", bobs);

    assertThat(rig.a.send(anns).body).contains("key_reused");
    assertThat(rig.a.send(bobs).body).contains("key_reused");
  }

  @Test
  void aRepeatUnderAnotherNameNeitherRunsNorReadsTheAnswer() {
    as("ann", anns);
    as("bob", bobs);
    rig.takeOver(rig.b);

    assertThat(as("user:ann", anns).body).contains("key_reused");
    assertThat(as("user:bob", bobs).body).contains("key_reused");
    assertThat(as("user:ann", withToken(anns)).body).contains("key_reused");
    assertThat(as("user:bob", withToken(bobs)).body).contains("key_reused");
  }

  @Test
  void twoCallersCanUseOneKeyForDifferentRequests() {
    for (int round = 0; round < 2; round++) {
      assertThat(as("ann", anns).body).isEqualTo("1");
      assertThat(as("bob", bobs).body).isEqualTo("2");
    }
    assertThat(as("bob", increment()).body).contains("key_reused");
  }

  @Test
  void aCallersKeyOutlivesThatOfTheCallerWhoUsedItFirst() {
    as("ann", anns);
    passMinutes(100);
    as("bob", bobs);
    passMinutes(59);

    assertThat(as("bob", bobs).body).isEqualTo("2");
    assertThat(as("user:bob", bobs).body).contains("key_reused");
    assertThat(rig.a.send(bobs).body).contains("key_reused");
    assertThat(as("ann", anns).body).as("the first use has expired").isEqualTo("3");
  }

  /** Four attempts, each at either of two requests, by nobody or by any of three callers. */
  @Test
  void noRequestRunsTwiceWhateverItsCallerIsCalledAtEachAttempt() {
    for (int history = 0; history < 8 * 8 * 8 * 8; history++) {
      int[] runs = new int[2];
      List<ObjectRequest> requests = List.of(counted(runs, 0), counted(runs, 1));
      for (int attempt = 0; attempt < 4; attempt++) {
        int choice = (history >> (3 * attempt)) & 7;
        ObjectRequest request = requests.get(choice % 2).withKey("k" + history, true);
        var _ = choice < 2 ? rig.a.send(request) : as("caller" + choice / 2, request);
      }
      assertThat(Math.max(runs[0], runs[1])).as("history %o", history).isEqualTo(1);
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRenamedCallersRepeatGetsItsAnswer() {
    as("ann", anns);

    expectBug(as("user:ann", anns).status == 422);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void andItsOtherRequestUnderThatKeyIsRefused() {
    as("ann", anns);

    expectBug(as("user:ann", increment()).body.equals("2"));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aCallerWhoGuessesAKeyAndARequestCannotBlockThem() {
    as("eve", anns);

    expectBug(as("ann", anns).status == 422);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void norReadAReplyFromBeforeThereWasAnAuthenticator() {
    rig.a.send(anns);

    expectBug(as("eve", anns).body.equals("1"));
  }

  private static void expectBug(boolean shows) {
    assertThat(shows).as("the known bug still shows").isTrue();
    Assumptions.abort("known bug: journal/bugs/whose-key-it-is.md");
  }

  private ObjectRequest counted(int[] runs, int which) {
    return rig.post("x", thing -> thing.count.next() + runs[which]++);
  }

  /** Each is a different request, and all have the same key. */
  private ObjectRequest increment() {
    return rig.post("x", thing -> thing.count.next()).withKey("k", true);
  }

  private Rig.Answer as(String caller, ObjectRequest request) {
    Routed admitted =
        new CallerCheck(_ -> Optional.of(caller))
            .admit(new Routed.ToObject(request), request.method(), request.target(), _ -> null);
    return rig.outsider.send(((Routed.ToObject) admitted).request());
  }

  private static ObjectRequest withToken(ObjectRequest request) {
    return new ObjectRequest(
        request.object(), "POST", request.target() + "?token=new", request.body(), "k", true);
  }

  private void passMinutes(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      rig.leap(Duration.ofMinutes(1));
    }
  }
}
