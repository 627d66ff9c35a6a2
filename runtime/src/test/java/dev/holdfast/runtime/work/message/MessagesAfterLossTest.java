package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss (D4) takes one of two objects back in time, and leaves the other as it was. */
class MessagesAfterLossTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");
  private static final ObjectAddress Y = new ObjectAddress("thing", "y");
  private static final Key STATE_OF_X = Layout.qualify(X, Layout.STATE);
  private static final Key[] ROWS_OF_X = rowsOf(X);
  private static final Key[] ROWS_OF_Y = rowsOf(Y);

  private final Rig rig = new Rig();

  @Test
  void theNewMessagesOfASenderThatWentBackAreNotTakenForRepeats() {
    send("kept");
    Runnable savepoint = rig.store.savepoint(ROWS_OF_X);
    send("forgotten 1", "forgotten 2");

    loseWritesSince(savepoint);
    send("a", "b", "c");

    assertThat(rig.diary("y")).containsExactly("kept", "forgotten 1", "forgotten 2", "a", "b", "c");
  }

  @Test
  void aReceiverThatWentBackDoesNotWaitForTheMessagesThatItLost() {
    send("kept");
    Runnable savepoint = rig.store.savepoint(ROWS_OF_Y);
    send("lost 1", "lost 2");

    loseWritesSince(savepoint);
    send("a", "b", "c");

    assertThat(rig.diary("y")).containsExactly("kept", "a", "b", "c");
    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void messagesThatComeBackIntoTheOutboxAreNotHandledAgain() {
    rig.log.syncs = false;
    send("first", "second");
    rig.log.syncThrough(rig.log.length());
    rig.settle();
    assertThat(rig.store.countMessages()).isEqualTo(2);
    Runnable savepoint = rig.store.savepoint(ROWS_OF_X);
    rig.log.syncs = true;
    send("third");

    loseWritesSince(savepoint);
    send("fourth");

    assertThat(rig.diary("y")).containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void revivedMessagesThatNeverArrivedAreParkedAndHandledOnce() {
    send("arrived");
    revive(2);

    assertThat(rig.diary("y")).containsExactly("arrived", "later", "later");
    assertThat(rig.parked()).extracting(ParkedEvent::waiting).containsExactly(2L);
    assertThat(rig.parked().toString()).contains("has never been handled");
    rig.retry("y");
    send("new");
    assertThat(rig.diary("y"))
        .containsExactly("arrived", "later", "later", "revived 1", "revived 2", "new");
    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void theyAreParkedHoweverManyOwnersHaveFollowed() {
    revive(64);

    assertThat(rig.parked()).extracting(ParkedEvent::waiting).containsExactly(2L);
    assertThat(rig.parked().toString()).contains("has never been handled");
  }

  @Test
  void aRepeatIsKnownHoweverManyOwnersHaveFollowed() {
    rig.owner().shards.cut();
    send("first");
    Runnable unsent = rig.store.savepoint(ROWS_OF_X);
    for (int owner = 0; owner < 64; owner++) {
      loseWritesSince(() -> {});
      rig.passMillis(3000);
      send("later");
    }

    loseWritesSince(unsent);
    rig.passMillis(3000);

    assertThat(rig.parked()).isEmpty();
    assertThat(rig.diary("y")).hasSize(65).containsOnlyOnce("first");
    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void aSendersVeryFirstMessageIsParkedTooIfItIsRevived() {
    revive(1);

    assertThat(rig.diary("y")).containsExactly("later");
    assertThat(rig.parked()).extracting(ParkedEvent::waiting).containsExactly(2L);
  }

  @Test
  void noGapIsStoredWhileANodeMayGoBackToTheLastRelease() {
    rig.format = 6;
    send("first");

    loseWritesSince(() -> {});
    send("second");

    assertThat(rig.diary("y")).containsExactly("first", "second");
    assertThat(rig.store.get(0, Layout.qualify(Y, Layout.GAPS.address(X)).bytes())).isNull();
  }

  @Test
  void questionsAreAnsweredAfterTheAskerWentBack() {
    Runnable savepoint = rig.store.savepoint(ROWS_OF_X);
    ask("lost");

    loseWritesSince(savepoint);
    ask("a", "bb");

    assertThat(rig.diary("x")).containsExactly("a=1", "bb=2");
  }

  @Test
  void questionsAreAnsweredAfterTheAnswererWentBack() {
    Runnable savepoint = rig.store.savepoint(ROWS_OF_Y);
    ask("kept");

    loseWritesSince(savepoint);
    ask("a", "bb");

    assertThat(rig.diary("x")).containsExactly("kept=4", "a=1", "bb=2");
  }

  /** The questions are still in the outbox here, which stands for their being under way. */
  @Test
  void onlyTheQuestionsThatTheAskerRemembersAreAnswered() {
    askWithoutSending("kept");
    Runnable savepoint = rig.store.savepoint(STATE_OF_X);
    askWithoutSending("lost");
    loseWritesSince(savepoint);
    askWithoutSending("kept too");
    savepoint = rig.store.savepoint(STATE_OF_X);
    askWithoutSending("lost too");

    loseWritesSince(savepoint);
    ask("new");

    assertThat(rig.diary("x")).containsExactly("kept=4", "kept too=8", "new=3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerToALifeThatWasLostDoesNotHoldUpLaterAnswers(boolean syncsAgain) {
    Runnable savepoint = rig.store.savepoint(ROWS_OF_X);
    rig.turn("x", thing -> thing.self.delete());
    rig.log.syncs = false;
    ask("from the second life");
    rig.log.syncThrough(rig.log.length());
    if (syncsAgain) {
      rig.settle();
      rig.log.syncThrough(rig.log.length());
    }

    loseWritesSince(savepoint);
    ask("a");
    rig.passMillis(3000);

    assertThat(rig.diary("x")).containsExactly("a=1");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void newMessagesQueueBehindThoseThatWereParkedBeforeTheLoss() {
    rig.poison.add("bad");
    send("bad", "behind");
    rig.passMillis(3000);
    Runnable savepoint = rig.store.savepoint(ROWS_OF_Y);
    send("lost");

    loseWritesSince(savepoint);
    send("a", "b");
    assertThat(rig.parked()).extracting(ParkedEvent::waiting).containsExactly(4L);

    rig.poison.clear();
    rig.retry("y");
    rig.passMillis(100);
    assertThat(rig.diary("y")).containsExactly("bad", "behind", "a", "b");
    assertThat(rig.parked()).isEmpty();
  }

  /** Two messages are lost before they leave, and a later loss brings them back. */
  private void revive(int owners) {
    Runnable without = rig.store.savepoint(ROWS_OF_X);
    rig.owner().shards.cut();
    send("revived 1", "revived 2");
    Runnable with = rig.store.savepoint(ROWS_OF_X);
    for (int owner = 0; owner < owners; owner++) {
      loseWritesSince(without);
      send("later");
    }
    loseWritesSince(with);
    rig.passMillis(3000);
  }

  private static Key[] rowsOf(ObjectAddress object) {
    return Stream.of(Layout.STATE, Layout.WORK, Layout.WAKE, Layout.ATTENTION)
        .map(kind -> Layout.qualify(object, kind))
        .toArray(Key[]::new);
  }

  private void loseWritesSince(Runnable savepoint) {
    rig.log.fence();
    savepoint.run();
    rig.acceptLoss(rig.b);
  }

  private void send(String... notes) {
    rig.turn("x", thing -> Arrays.stream(notes).forEach(note -> thing.notes.send("y", note)));
    rig.passMillis(100);
  }

  private void ask(String... texts) {
    rig.turn("x", thing -> Arrays.stream(texts).forEach(text -> thing.lengths.send("y", text)));
    rig.passMillis(100);
  }

  /** Outboxes are held as for a backup, until the ownership ends. */
  private void askWithoutSending(String text) {
    rig.owner().shards.cut();
    ask(text);
  }
}
